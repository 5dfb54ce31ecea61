package client

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
)

// maxSubjects bounds the names in one alarm, since a console asks for them every second.
const maxSubjects = 100

// DescribeAlarm returns an alarm as the API has it.
func DescribeAlarm(a alarm.Alarm) *apiv1.Alarm {
	return &apiv1.Alarm{
		Code: a.Code, Text: a.Text, About: string(a.About), Subjects: a.Subjects[:min(len(a.Subjects), maxSubjects)], SubjectCount: uint32(len(a.Subjects)),
		Severity: string(a.Severity), Meaning: a.Meaning, Advice: a.Advice, Runbook: "docs/" + a.Runbook,
	}
}

// AddAlarms adds alarms to a site's status, in both of their forms.
func AddAlarms(site *apiv1.Site, alarms ...alarm.Alarm) {
	for _, a := range alarms {
		site.Alarms, site.AlarmDetails = append(site.Alarms, a.Text), append(site.AlarmDetails, DescribeAlarm(a))
	}
}

// CodeAlarms gives details to a site's error, and to each of its alarms that a node of an earlier release has sent without.
func CodeAlarms(site *apiv1.Site) {
	code := func(k *alarm.Kind, text string) {
		if !slices.ContainsFunc(site.GetAlarmDetails(), func(a *apiv1.Alarm) bool { return a.GetText() == text }) {
			site.AlarmDetails = append(site.AlarmDetails, DescribeAlarm(alarm.Alarm{Kind: k, Subjects: []string{site.GetName()}, Text: text}))
		}
	}
	if site.GetError() != "" {
		code(alarm.SiteSilent, site.GetError())
	}
	for _, text := range site.GetAlarms() {
		code(alarm.Uncoded, text)
	}
}
