package day

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// In monday, three people with desktops that never change are in town from 8 to 17. Each is on a node of its own.
const monday = `
[calendar]
length = "24h"
standbys = true
[[site]]
name = "town"
[[site]]
name = "home"
[[site]]
name = "far"
[profile.p]
memory_mib = 1024
disk_mib = 8192
overlay_mib = 1024
dirty_mib_s = 0
disk_write_kib_s = 0
[[group]]
name = "staff"
count = 3
site = "home"
profile = "p"
habit = "h"
[habit.h]
office = "town"
attend_percent = [100, 0, 0, 0, 0, 0, 0]
arrive = "8h"
leave = "17h"
jitter = "0s"
`

// What the codec makes of a gibibyte of each.
const (
	bootedBytes  = 262144 * (0.41*1034 + 0.01*4097 + 0.32*3)
	overlayBytes = 262144 * (0.45*1034 + 0.50*4097 + 0.05*3)
)

// parse takes monday with some events, and pairs of old and new text.
func parse(t require.TestingT, events string, changes ...string) *scenario.Scenario {
	s, err := scenario.Parse([]byte("event = [" + events + "]\n" + strings.NewReplacer(changes...).Replace(monday)))
	require.NoError(t, err)
	return s
}

// playMonday leaves desktops where their users are and makes no off-site copies, so that each direction of a link has only its own bytes.
func playMonday(t *testing.T, events string, changes ...string) *report.Report {
	return simulate(t, parse(t, events, changes...), Options{NoMovingAhead: true, NoOffsiteCopies: true})
}

// playCopiedMonday has off-site copies, as clusters do by default.
func playCopiedMonday(t *testing.T, events string, changes ...string) *report.Report {
	return simulate(t, parse(t, events, changes...), Options{NoMovingAhead: true})
}

// waits returns those of a kind of trip, ascending. One that never ended is infinite.
func waits(r *report.Report, kind report.TripKind) (seconds []float64) {
	for _, trip := range r.Trips {
		if trip.Kind == kind && trip.Wait != nil {
			seconds = append(seconds, time.Duration(*trip.Wait).Seconds())
		} else if trip.Kind == kind {
			seconds = append(seconds, math.Inf(1))
		}
	}
	slices.Sort(seconds)
	return seconds
}

// inbound returns the bytes that entered town, without headers.
func inbound(r *report.Report) (bytes float64) {
	for _, day := range r.Phases {
		bytes += float64(day.Links["town"].DownBytes) * payloadShare
	}
	return bytes
}

func reboots(r *report.Report) int {
	return len(slices.DeleteFunc(slices.Clone(r.Outages), func(o report.Outage) bool { return !o.Rebooted }))
}

func TestFreshStandbysMakeEveryTripQuickAndTheSheetMakesThem(t *testing.T) {
	for standbys, bytes := range map[string]float64{"true": 0, "false": 3 * (bootedBytes + overlayBytes)} {
		r := playMonday(t, "", "standbys = true", "standbys = "+standbys)
		require.InDelta(t, bytes, inbound(r), mib)
		require.Len(t, r.Trips, 6)
		require.Less(t, slices.Max(slices.Concat(waits(r, report.Morning), waits(r, report.Evening))), 2.0)
		require.Zero(t, *r.MovedWhileConnected)
	}
}

func TestNodesTakeTheSheetsTimesOnTheCalendarsClock(t *testing.T) {
	for _, scale := range []float64{1, 7, 128} {
		s := parse(t, "", "[calendar]", fmt.Sprint("time_scale = ", scale, "\n[calendar]\nbegins = 'Sun 19:00'"), "jitter", "sheet_percent = 100\njitter")
		start, p := startOf(s), calendar.Draw(s).People[0]
		routine := policy.Routine{Site: p.Home, Commute: commuteOf(p.Sheet)}
		require.InDelta(t, 13*3600, routine.Prospects(start, policy.Scale(scale), time.Minute)[0].Leaves.Sub(start).Seconds()*scale, 0.001)
		require.True(t, scale != 1 || start.Weekday() == time.Sunday)
	}
}

func TestEachDirectionHasTheRateThatNodesWouldUse(t *testing.T) {
	const patch = "{kind = 'patch', target = 'staff', at = '%s', mib = 1024}"
	bytes := 3 * (bootedBytes + overlayBytes)
	for link, mbit := range map[string][2]float64{"downlink_mbit = 20": {20, 100}, "uplink_mbit = 20\ndownlink_mbit = 300": {100, 20}} {
		r := playCopiedMonday(t, fmt.Sprintf(patch+","+patch, "8h", "17h"), `name = "town"`, "name = 'town'\n"+link)
		for i, kind := range []report.TripKind{report.Morning, report.Evening} {
			require.InEpsilon(t, bytes/(0.945*mbit[i]*policy.Mbit), slices.Max(waits(r, kind)), 0.02, link)
		}
	}
}

func TestAPatchCostsTheMemoryAndWhatHasNotBeenPublished(t *testing.T) {
	for published, share := range map[string]float64{"never": 1, "1h": 0.2} {
		r := playMonday(t, "{kind = 'patch', target = 'staff', at = '2h', mib = 2048, published = '"+published+"'}")
		require.InEpsilon(t, 3*(bootedBytes+2*share*overlayBytes+2*(1-share)*262144*referenceBytes), inbound(r), 0.001)
		require.InDelta(t, 2*2*(1-share)*overlayBytes, float64(r.Phases[0].Links["town"].UpBytes)*payloadShare, mib, "the layer goes once to each other site")
	}
}

func TestARebootDiscardsWhatAStandbyLackedOfTheMemory(t *testing.T) {
	const reboot = "{kind = 'patch', target = 'staff', at = '%dh', mib = 0},"
	r := playCopiedMonday(t, fmt.Sprintf(reboot+reboot, 1, 7)+"{kind = 'isolate-site', target = 'town', for = '7h'}",
		"[[group]]", "churn_idle.memory_percent = 10\n[[group]]", `length = "24h"`, `length = "7h30m"`)
	require.InEpsilon(t, 3*(bootedBytes+0.05*262144*1034), inbound(r), 0.05)
}

func TestADesktopChurnsByItsUse(t *testing.T) {
	r := playMonday(t, "", "[[group]]", "churn_in_use.overlay_percent = 1\nchurn_idle.overlay_percent = 0.1\n[[group]]", `length = "24h"`, `length = "17h1m"`)
	require.InEpsilon(t, 3*8*0.001*overlayBytes, inbound(r), 0.05)
	require.InEpsilon(t, 3*9*0.01*overlayBytes, float64(r.Phases[0].Links["town"].UpBytes)*payloadShare, 0.05)
}

func TestOnlyAConnectedUserWhoWaitsIsSentAScreen(t *testing.T) {
	const patch = "{kind = 'patch', target = 'staff', at = '%s', mib = 1024}"
	r := playCopiedMonday(t, fmt.Sprintf(patch+","+patch, "8h", "17h"), "[[group]]", "screen_kbit_s = 4000\n[[group]]")
	desktops := 3 * (bootedBytes + overlayBytes)
	require.InEpsilon(t, desktops+sum(waits(r, report.Morning))*4e6/8, inbound(r), 0.005)
	require.InEpsilon(t, desktops, float64(r.Phases[0].Links["town"].UpBytes)*payloadShare, 0.005)
}

func TestAFirstVisitorIsCopiedWholeAndThenDeleted(t *testing.T) {
	r := playMonday(t, "", "jitter", "first_visit_percent = 100\njitter", `length = "24h"`, `length = "96h"`, "[[group]]", "churn_idle.overlay_percent = 1\n[[group]]")
	require.Len(t, r.Trips, 12)
	for _, m := range r.Moves {
		require.Equal(t, strings.Contains(m.Desktop, "-v") && m.To == "town", float64(m.WireBytes) > overlayBytes, m.Desktop)
	}
	regulars := playMonday(t, "", `length = "24h"`, `length = "96h"`, "[[group]]", "churn_idle.overlay_percent = 1\n[[group]]")
	require.InEpsilon(t, regulars.Phases[3].Links["town"].DownBytes, r.Phases[3].Links["town"].DownBytes, 0.05)
}

func TestWhatEachFaultOfANodeCosts(t *testing.T) {
	for _, c := range []struct {
		kinds, lasts   string
		stops, reboots int
	}{
		{"kill power-loss wipe rollback", "1s", 1, 1},
		{"kill pause kill-daemon pause-daemon isolate-node", "4h", 1, 1},
		{"pause kill-daemon pause-daemon isolate-node", "2s", 1, 0},
		{"disk-full slow-disk", "4h", 0, 0},
	} {
		for kind := range strings.FieldsSeq(c.kinds) {
			fault := fmt.Sprintf("{kind = '%s', target = 'home', at = '6h', for = '%s'}", kind, c.lasts)
			bare := playMonday(t, fault)
			require.InDelta(t, float64(c.reboots)*bootedBytes, inbound(bare), mib, kind)
			for _, r := range []*report.Report{bare, playCopiedMonday(t, fault)} {
				require.Len(t, r.Outages, c.stops, kind)
				require.Equal(t, c.reboots, reboots(r), kind)
				require.Less(t, slices.Max(waits(r, report.Morning)), 2.0, kind)
			}
			require.Less(t, slices.Max(waits(simulate(t, parse(t, fault), Options{}), report.Morning)), 2.0, "%s, with all the defaults", kind)
		}
	}
}

func TestFaultsOverlap(t *testing.T) {
	const cut, powerCut = "{kind = 'isolate-site', target = '%s', at = '%s', for = '%s'},", "{kind = 'power-cut', target = 'home', at = '7h', for = '%s'},"
	for name, c := range map[string]struct {
		events  string
		minutes float64 // of the longest morning
		reboots int
	}{
		"a cut ends with the last":               {fmt.Sprintf(cut+cut, "town", "7h", "90m", "home", "8h10m", "30m"), 40, 0},
		"a power cut reboots all":                {fmt.Sprintf(powerCut, "90m"), 30.5, 3},
		"a site that restarts waits for all":     {fmt.Sprintf(powerCut+cut, "1m", "far", "7h30s", "3h"), 121, 3},
		"but not for one that was silent before": {fmt.Sprintf(powerCut+cut, "1m", "far", "6h", "4h"), 0, 3},
		"but not for one that has answered once": {fmt.Sprintf(powerCut+cut, "1m", "far", "7h30m", "4h"), 0, 3},
		"one node of three runs nothing":         {"{kind = 'kill', target = 'home/1', at = '7h', for = '2h'}, {kind = 'kill', target = 'home/2', at = '7h', for = '80m'}", 20.3, 2},
		"the slower of two slow links holds": {
			"{kind = 'slow-link', target = 'town', at = '7h', for = '9h', mbit = 10}, {kind = 'slow-link', target = 'town', at = '7h30m', for = '40m', mbit = 50}," +
				"{kind = 'patch', target = 'staff', at = '8h', mib = 1024}", 3 * (bootedBytes + overlayBytes) / (0.945 * 10 * policy.Mbit) / 60, 0,
		},
	} {
		r := playCopiedMonday(t, c.events)
		require.InDelta(t, c.minutes, slices.Max(waits(r, report.Morning))/60, 0.3, name)
		require.Equal(t, c.reboots, reboots(r), name)
		require.Less(t, slices.Max(waits(r, report.Evening)), 2.0, name)
	}
}

func TestAMoveThatACutOutlastsIsAskedForAgain(t *testing.T) {
	r := playCopiedMonday(t, "{kind = 'patch', target = 'staff', at = '8h', mib = 8000}, {kind = 'isolate-site', target = 'town', at = '8h1m', for = '11m'}")
	outcomes := map[report.Outcome]int{}
	for _, m := range r.Moves {
		outcomes[m.Outcome]++
	}
	require.Equal(t, map[report.Outcome]int{report.Failed: 3, report.Arrived: 6}, outcomes)
	require.Contains(t, r.Summary(), "Why they were late: outage 3")
}

func TestTheRunGoesOnUntilTheLastMoveHasEnded(t *testing.T) {
	r := playCopiedMonday(t, "{kind = 'isolate-site', target = 'town', at = '16h', for = '400h'}")
	require.InDelta(t, 399*3600, waits(r, report.Evening)[2], 2)
}

func TestADesktopThatCanNeverMoveEndsTheRunToo(t *testing.T) {
	r := playCopiedMonday(t, "", "dirty_mib_s = 0", "dirty_mib_s = 200\nrewrite_percent = 100", `length = "24h"`, `length = "9h"`, "count = 3", "count = 1", "[calendar]", "time_scale = 100\n[calendar]")
	require.Equal(t, []float64{math.Inf(1)}, waits(r, report.Morning))
	require.Equal(t, report.Refused, r.Moves[0].Outcome)
}

func TestASeedDecidesAllOfACalendar(t *testing.T) {
	first := simulate(t, load(t, "month-day"), Options{})
	require.Equal(t, first, simulate(t, load(t, "month-day"), Options{}))
	require.GreaterOrEqual(t, first.Punctuality(nil).Percent(), 78.0)
}

func TestAfterAnyEventsEveryDesktopEndsUpWithItsUser(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	kinds := strings.Fields("kill power-loss wipe rollback pause kill-daemon pause-daemon disk-full slow-disk isolate-node isolate-site slow-link power-cut patch")
	event := rapid.Custom(func(t *rapid.T) string {
		kind, at := rapid.SampledFrom(kinds).Draw(t, "kind"), 7*3600+rapid.IntRange(0, 36).Draw(t, "at")*299
		if kind == "patch" {
			return fmt.Sprintf("{kind = 'patch', target = 'staff', at = '%ds', mib = 4000}", at)
		}
		return fmt.Sprintf("{kind = '%s', target = '%s', at = '%ds', for = '%s'}", kind, rapid.SampledFrom([]string{"town", "home", "far", "any"}).Draw(t, "target"),
			at, rapid.SampledFrom([]string{"0s", "2s", "6s", "20m", "3h"}).Draw(t, "for"))
	})
	rapid.Check(t, func(rt *rapid.T) {
		s := parse(rt, strings.Join(rapid.SliceOfN(event, 0, 12).Draw(rt, "events"), ","), `length = "24h"`, "begins = 'Mon 7:00'\nlength = '3h'",
			`leave = "17h"`, "leave = ['8h1s', '9h30m']\nfirst_visit_percent = 50\nearly_percent = 50\nsecond_office = 'far'\nsecond_percent = 50",
			"dirty_mib_s = 0", "dirty_mib_s = 1\nscreen_kbit_s = 500")
		s.Seed = rapid.Int64().Draw(rt, "seed")
		r := simulate(t, s, Options{Step: rapid.SampledFrom([]*time.Duration{nil, new(time.Duration(0)), new(2 * time.Second)}).Draw(rt, "step")})
		for _, trip := range r.Trips {
			require.True(rt, trip.Kind != report.Evening || trip.Wait != nil, trip.Desktop)
			require.Equal(rt, r.IsLate(trip), trip.Why != "", "%+v", trip)
		}
		require.LessOrEqual(rt, inbound(r), 100*policy.Mbit*time.Duration(r.Phases[0].Length).Seconds())
	})
}
