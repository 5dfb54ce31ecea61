package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// week takes up lines 1 to 13.
const week = world + "[profile.p]\n[calendar]\nlength = '168h'\n"

func TestACalendarsDefaults(t *testing.T) {
	p := plan(t, week+`[habit.h]
office = ["town", "home"]
[[group]]
name = "movers"
site = "north"
habit = "h"
[[event]]
kind = "patch"
target = "users"
mib = 1
[[event]]
kind = "kill"
target = "town/2"
`)
	require.Equal(t, &Calendar{Length: 168 * time.Hour, Events: []*Event{
		{Fault: Fault{Kind: Patch}, Rollout: &Rollout{Groups: p.Groups[:1], Days: 1, MiB: 1, PrivatePercent: 20}},
		{Fault: Fault{Kind: Kill, Nodes: []cluster.Node{"town/2"}, Sites: []cluster.Site{"town"}, For: 5 * time.Second, Mbit: 10, Sync: 300 * time.Millisecond}},
	}}, p.Calendar)
	require.Nil(t, p.Groups[0].Habit)
	require.Equal(t, &Habit{
		Office: []cluster.Site{"town", Home}, AttendPercent: [7]float64{45, 60, 60, 55, 33}, UsualPercent: 80, WrongBookingPercent: 15,
		Arrive: Span{7 * time.Hour, 9 * time.Hour}, Leave: Span{990 * time.Minute, 1110 * time.Minute}, Jitter: 20 * time.Minute, BreakLength: Span{10 * time.Minute, 70 * time.Minute},
	}, p.Groups[1].Habit)
}

func TestTheDocumentedCalendarShowsTheDefaults(t *testing.T) {
	bare := plan(t, `calendar.length = "168h"
site = [{name = "downtown"}, {name = "suburb"}]
profile.office.disk_mib = 4096
habit.hybrid.office = "downtown"
group = [{name = "staff", site = "suburb", profile = "office", habit = "hybrid"}]
event = [{kind = "slow-link", target = "downtown"}, {kind = "patch", target = "staff"}]`)
	require.Equal(t, bare.Scenario, plan(t, example(t, "calendars")).Scenario)
}

func TestACalendarBeginsOnAnyWeekday(t *testing.T) {
	for begins, want := range map[string]Calendar{
		"Sun 23:59":      {Weekday: 6, Begins: Day - time.Minute},
		"wednesday 7:05": {Weekday: 2, Begins: 425 * time.Minute},
	} {
		want.Length = 168 * time.Hour
		require.Equal(t, &want, plan(t, week+"begins = '"+begins+"'").Calendar)
	}
}

func TestChurnByUseMayBeAPair(t *testing.T) {
	p := plan(t, strings.Replace(week, "[calendar]", "churn_in_use = {memory_percent = [2, 4], overlay_percent = 1}\nchurn_idle.memory_percent = [1, 2]\n[calendar]", 1))
	drawn := map[float64]bool{}
	for _, d := range p.Desktops {
		drawn[d.Churn.InUse.MemoryPercent] = true
		require.InDelta(t, 3, d.Churn.InUse.MemoryPercent, 1)
		require.InDelta(t, d.Churn.InUse.MemoryPercent/2, d.Churn.Idle.MemoryPercent, 1e-9)
		require.Equal(t, []float64{1, 0}, []float64{d.Churn.InUse.OverlayPercent, d.Churn.Idle.OverlayPercent})
	}
	require.Len(t, drawn, 100)
}

func TestACalendarsErrorsNameKeyAndLine(t *testing.T) {
	const habit, event = week + "[habit.h]\noffice = 'town'\n", week + "[[event]]\n"
	const patch, bare = event + "kind = 'patch'\n", world + "[profile.p]\n"
	for text, want := range map[string]string{
		bare + "[calendar]":                                                  "line 12: calendar.length: a calendar needs one",
		bare + "[calendar]\nlength = '9000h'":                                "line 13: calendar.length: must be a duration from 1s to 8784h",
		bare + "[habit.h]\noffice = 'town'":                                  "line 12: habit: needs a [calendar]",
		bare + "[[event]]\nkind = 'kill'":                                    "line 12: event: needs a [calendar]",
		bare + "churn_idle = {memory_percent = 1}":                           "line 12: profile.p.churn_idle: needs a [calendar]",
		bare + "churn_idle = {memory = 1}":                                   "line 12: profile.p.churn_idle.memory: unknown key",
		bare + "churn_idle.memory_percent = 101":                             "line 12: profile.p.churn_idle.memory_percent: must be a number from 0 to 100",
		bare + "[[site]]\nname = 'x'\ndownlink_mbit = 5\nother_mbit = 6":     "line 15: site.other_mbit: must be less",
		week + "begins = 'Mon'":                                              "line 14: calendar.begins: must be a weekday and a time",
		week + "begins = 'Mun 10:00'":                                        "line 14: calendar.begins",
		week + "measured_after = '168h'":                                     "line 14: calendar.measured_after: must be less than length",
		week + "[[phase]]":                                                   "line 14: phase: a scenario has either phases or a calendar",
		week + "[[group]]\nname = 'g'\nsite = 'town'\nhabit = 'h'":           `line 17: group.habit: there is no habit named "h"`,
		week + "[habit.h]":                                                   "line 14: habit.h.office: must name a site",
		habit + "attend_percent = [1, 2, 3, 4, 5]":                           "line 16: habit.h.attend_percent: must be seven numbers",
		habit + "attend_percent = [1, 2, 3, 4, 5, 6, 101]":                   "line 16: habit.h.attend_percent: must be a number from 0 to 100",
		habit + "travel = ['45m', '15m']":                                    "line 16: habit.h.travel: a pair must have its earlier time first",
		habit + "breaks = 25":                                                "line 16: habit.h.breaks: must be",
		habit + "break_length = '13h'":                                       "line 16: habit.h.break_length: must be a duration from 0s to 12h",
		bare + "churn_on_waking.memory_percent = 1":                          "line 12: profile.p.churn_on_waking: needs a [calendar]",
		bare + "[[group]]\nname = 'g'\nsite = 'town'\nsleep_after = '1h'":    "line 15: group.sleep_after: needs a [calendar]",
		week + "[[group]]\nname = 'g'\nsite = 'town'\nsleep_after = '0s'":    "line 17: group.sleep_after: must be a duration from 1s",
		habit + "second_percent = 5":                                         "line 16: habit.h.second_percent: needs second_office",
		habit + "arrive = ['9h', '7h']":                                      "line 16: habit.h.arrive: a pair must have its earlier time first",
		habit + "arrive = ['07:00', '09:00']":                                `line 16: habit.h.arrive: must be a duration from 0s to 24h, such as "5s" or "7h30m", not "07:00"`,
		habit + "arrive = []":                                                "line 16: habit.h.arrive: must be a time or a pair",
		habit + "arrive = '22h'\nleave = '6h'":                               "line 17: habit.h.leave: must end after arrive",
		habit + "leave = '40h'":                                              "line 16: habit.h.leave: must come less than 24h after",
		event + "target = 'town'":                                            "line 14: event.kind: an event needs one",
		event + "kind = 'cut'\ntarget = 'town'":                              "line 15: event.kind: cut needs a move",
		event + "kind = 'pach'\nmib = 3":                                     "line 15: event.kind: must be one of",
		event + "kind = 'kill'\ntarget = 'source'":                           "line 16: event.target: must be any, or a site or a node",
		event + "kind = 'kill'\ntarget = 'town'\nmib = 3":                    "line 17: event.mib: unknown key",
		event + "kind = 'kill'\ntarget = 'town'\nday = 7":                    "line 17: event.day: the event lies outside the calendar",
		patch + "target = 'town'":                                            `line 16: event.target: there is no group named "town"`,
		patch + "mib = 1":                                                    "line 14: event.target: must name the groups",
		patch + "target = 'users'\nmib = 2000":                               "line 17: event.mib: 2000 is more than the disk_mib of group users",
		patch + "target = 'users'\nmib = 1\npublished = 'soon'":              "line 18: event.published: must be a duration",
		strings.NewReplacer("100", "1000000", "168h", "1000h").Replace(week): "line 12: calendar: has 1000000 desktops for 42 days",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, want)
	}
}
