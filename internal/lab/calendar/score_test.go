package calendar

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// score plays two days of one person, who is at the office from 8 to 17 on Monday, and works at home on Tuesday.
func score(t *testing.T, events string, runs ...Run) *report.Report {
	timeline := draw(t, events+"\n"+text(1, "length = '48h'", "attend_percent = [100, 1e-9, 0, 0, 0, 0, 0]\narrive = '8h'\nleave = '17h'\njitter = '0s'"))
	r := &report.Report{TimeScale: 1}
	timeline.Score(r, [][]Run{runs, {{Site: "north-1", Until: Forever}}, {{Site: "north-2", Until: Forever}}})
	return r
}

func waits(r *report.Report) (waits string) {
	for _, trip := range r.Trips {
		if trip.Desktop != "staff-1" {
			continue
		}
		wait := "never"
		if trip.Wait != nil {
			wait = time.Duration(*trip.Wait).String()
		}
		waits += fmt.Sprint(trip.Kind, " ", wait, map[bool]string{true: " in failure"}[trip.InFailure], "; ")
	}
	return waits
}

func TestATripWaitsUntilItsDesktopRunsAtItsSite(t *testing.T) {
	const h, m = time.Hour, time.Minute
	for _, c := range []struct {
		name, events string
		runs         []Run
		want         string
		percent      float64
		moved        int
	}{
		{
			"fifteen minutes is on time", "", []Run{{"north-1", 0, 8*h + 15*m, false, 0}, {"town", 8*h + 15*m, 17*h + 16*m, true, 0}, {"north-1", 17*h + 16*m, Forever, true, 0}},
			"morning 15m0s; evening 16m0s; sitting 0s; ", 50, 0,
		},
		{
			"it comes once its user has gone", "", []Run{{"north-1", 0, 18 * h, false, 0}, {"town", 18 * h, 33 * h, true, 0}, {"north-1", 33 * h, Forever, true, 0}},
			"morning never; evening 0s; sitting 1h0m0s; ", 0, 0,
		},
		{
			"it goes ahead, and once under its user", "", []Run{{"north-1", 0, h, false, 0}, {"town", h, 16 * h, false, 0}, {"north-1", 16 * h, Forever, false, 0}},
			"morning 0s; evening 0s; sitting 0s; ", 100, 1,
		},
		{
			"a sleeper's waking counts", "", []Run{{"town", 0, 17*h + m, false, 0}, {"north-1", 17*h + m, Forever, true, m}},
			"morning 0s; evening 2m0s; sitting 1m0s; ", 100, 0,
		},
		{
			"it is there, but does not run", "event = [{kind = 'power-cut', target = 'north-1', day = 1, at = '7h', for = '2h'}]",
			[]Run{{"north-1", 0, 8 * h, false, 0}, {"town", 8 * h, 17 * h, true, 0}, {"north-1", 17 * h, 31 * h, true, 0}, {"north-1", 33 * h, Forever, false, 0}},
			"morning 0s; evening 0s; sitting 1h0m0s in failure; ", 50, 0,
		},
		{
			"only a fault at one of its sites counts", `event = [{kind = 'kill', target = 'north-1', at = '8h5m'}, {kind = 'kill', target = 'annex', at = '17h'},
				{kind = 'kill', target = 'town', at = '18h'}, {kind = 'patch', target = 'staff', mib = 1, at = '17h'}]`,
			[]Run{{"north-1", 0, 8*h + 9*m, false, 0}, {"town", 8*h + 9*m, 17*h + m, true, 0}, {"north-1", 17*h + m, Forever, true, 0}},
			"morning 9m0s in failure; evening 1m0s; sitting 0s; ", 100, 0,
		},
	} {
		r := score(t, c.events, c.runs...)
		require.Equal(t, c.want, waits(r), c.name)
		require.InDelta(t, c.percent, r.Punctuality(nil).Percent(), 0, c.name)
		require.Equal(t, c.moved, *r.MovedWhileConnected, c.name)
	}
}

func TestAUserWhoSitsDownBehindACutIsNotConnected(t *testing.T) {
	const h = time.Hour // and they sit down at north-1 at 32
	for cut, moved := range map[string]int{
		"target = 'north-1', at = '7h', for = '3h'":    0,
		"target = 'north-1', at = '8h50m', for = '3h'": 1,
		"target = 'north-1', at = '7h', for = '90m'":   1,
		"target = 'north-2', at = '7h', for = '3h'":    1,
	} {
		r := score(t, "event = [{kind = 'isolate-site', day = 1, "+cut+"}]", Run{Site: "town", Until: 33 * h}, Run{Site: "annex", From: 33 * h, Until: Forever})
		require.Equal(t, moved, *r.MovedWhileConnected, cut)
	}
}

func TestTheReportsNewFields(t *testing.T) {
	r := score(t, "", Run{Site: "north-1", Until: Forever})
	data, err := json.Marshal(r)
	require.NoError(t, err)
	require.Contains(t, string(data), `{"desktop":"staff-1","day":0,"kind":"morning","site":"town","first_visit":false,"wait_ms":null,"in_failure":false,`)
	require.Contains(t, string(data), `"moved_while_connected":0`)
	require.Contains(t, r.Summary(), "On time: 50.0% of 2 trips; the desktop never came for 1")
}

func TestTripsBeforeTheMeasureCountForNothing(t *testing.T) {
	timeline, r := draw(t, text(20, "length = '72h'\nmeasured_after = '48h'", "")), &report.Report{}
	timeline.Score(r, make([][]Run, len(timeline.People)))
	require.NotEmpty(t, r.Trips)
	for _, trip := range r.Trips {
		require.Equal(t, 2, trip.Day)
	}
}
