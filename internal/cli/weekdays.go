package cli

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// Nodes name a user's usual days by the date in UTC as the user leaves home, and people by the date in their own zone.

// dayInUTC returns the nodes' name for a day in now's zone.
func dayInUTC(local time.Weekday, leavesHome *durationpb.Duration, now time.Time) time.Weekday {
	if leavesHome == nil {
		return local
	}
	leaves := now.Truncate(24 * time.Hour).Add(leavesHome.AsDuration())
	return (local + leaves.UTC().Weekday() - leaves.Weekday() + 7) % 7
}

func daysInUTC(local travel.Weekdays, leavesHome *durationpb.Duration, now time.Time) *apiv1.Weekdays {
	if local == 0 {
		return nil
	}
	set := new(apiv1.Weekdays)
	for day := time.Sunday; day <= time.Saturday; day++ {
		if local.Has(day) {
			set.Days = append(set.Days, uint32(dayInUTC(day, leavesHome, now)))
		}
	}
	slices.Sort(set.Days)
	return set
}

func localDays(d *apiv1.Desktop, now time.Time) travel.Weekdays {
	if d.GetUsualDays() == nil {
		return 0
	}
	var days []time.Weekday
	for day := time.Sunday; day <= time.Saturday; day++ {
		if slices.Contains(d.GetUsualDays().GetDays(), uint32(dayInUTC(day, d.GetLeavesHome(), now))) {
			days = append(days, day)
		}
	}
	return travel.WeekdaysOf(days...)
}

// describeDays is empty for a set that is not known.
func describeDays(set travel.Weekdays) string {
	var names []string
	for i := range time.Weekday(7) {
		if day := (time.Monday + i) % 7; set.Has(day) {
			names = append(names, day.String()[:3])
		}
	}
	return either(set == 0, "", cmp.Or(strings.Join(names, " "), "none"))
}
