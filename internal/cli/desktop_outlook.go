package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
)

// outlookFacts has only the rows that say something.
func outlookFacts(d *apiv1.Desktop) [][]string {
	var goes string
	if o := d.GetOutlook(); o.GetStaysBecause() != "" {
		goes = "not now: " + o.GetStaysBecause()
	} else if o.GetGoesAheadTo() != "" {
		goes = fmt.Sprintf("to %s from %s, once its standby is fresh", o.GetGoesAheadTo(), show.Time(o.GetGoesAhead()))
	}
	return slices.DeleteFunc([][]string{
		{"days", describeDays(localDays(d, time.Now()))},
		{"reboots", describeSpan(d.GetExpectedReboot())},
		{"sleeps", portable.DescribeSleepAfter(d)},
		{"saved", either(d.GetAsleepSince() == nil, "", fmt.Sprintf("at %s, on %s", show.Time(d.GetAsleepSince()), strings.Join(d.GetSavedOn(), " and ")))},
		{"awaits", either(d.GetCameAhead() == nil, "", "its user, since it came ahead of them at "+show.Time(d.GetCameAhead()))},
		{"ahead", goes},
	}, func(row []string) bool { return row[1] == "" })
}

func expectedRows(trips []*apiv1.ExpectedTrip) [][]string {
	rows := [][]string{{"USER EXPECTED", "AT", "CHANCE"}}
	for _, t := range trips {
		rows = append(rows, []string{expectedTime(t), t.GetTo(), expectedChance(t)})
	}
	return rows
}

func expectedTime(t *apiv1.ExpectedTrip) string {
	return either(t == nil, "", t.GetTime().AsTime().Local().Round(time.Minute).Format("Mon 15:04"))
}

func expectedChance(t *apiv1.ExpectedTrip) string {
	return either(t == nil, "", fmt.Sprintf("%.0f%%", 100*t.GetChance()))
}
