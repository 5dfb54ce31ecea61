package lab

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const world = `site = [{name = "a"}, {name = "b"}, {name = "c", count = 2}, {name = "refuses"}, {name = "lies"}, {name = "hangs"}]
group = [{name = "user", site = "a"}]
profile.night.dirty_mib_s = 1
`

func TestArrivalRunsFromTheScheduledRequestToTheDesktopsOwnStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, _ := playFake(t, world+`[[phase]]
name = "rush"
length = "9s"
move = [{group = "user", to = "b", at = "1s"}]`, 3*time.Second)
		require.NoError(t, result.Err())
		require.Len(t, result.Moves[0].UserWaits, 1)
		require.InDelta(t, int64(fakeFreeze-fakeTrip), int64(result.Moves[0].UserWaits[0]), float64(fineKeys))
		require.Equal(t, report.Millis(fakeTrip), result.Waiting.P99, "the user is at the destination from the request on")
		require.Positive(t, result.Waiting.KbitS)
		require.Equal(t, []report.Move{{
			Desktop: "user-1", Group: "user", Phase: "rush", Measured: true, From: "a", To: "b", Expect: "arrive",
			Outcome: report.Arrived, At: report.Millis(time.Second), Took: report.Millis(2*time.Second + fakeMove),
			Pauses: []report.Millis{report.Millis(fakeFreeze)}, SpeedPercent: 90, WireBytes: rounds * 1000,
			UserWaits: result.Moves[0].UserWaits, Waiting: result.Waiting,
		}}, result.Moves)
		require.Equal(t, 1, result.Checked.CutoversCompared)
		require.Equal(t, report.Millis(9*time.Second), result.Phases[0].Length)
		require.Equal(t, report.Traffic{UpBytes: 9000}, result.Phases[0].Links["a"])
		require.Equal(t, report.Usage{CPU: report.Millis(9 * time.Second), BusiestSecond: report.Millis(time.Second), PeakAnonBytes: 1 << 20, MedianAnonBytes: 1 << 20},
			result.Phases[0].Nodes["a/1"])
	})
}

func TestOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, f := playFake(t, world+`phase = [
{move = [{group = "user", to = "previous"}]},
{move = [{group = "user", to = "refuses"}]},
{move = [{group = "user", to = "lies"}]},
{move = [{group = "user", to = "hangs"}], deadline = "5s"},
{move = [{group = "user", to = "c-1"}, {group = "user", to = "b", at = "1s"}]},
{move = [{group = "user", to = "previous"}], repeat = 2},
{move = [{group = "user", to = "home"}], deadline = "2050ms"},
]`, 0)
		var got []string
		for i, m := range result.Moves {
			got = append(got, m.To+" "+string(m.Outcome))
			require.Equal(t, m.Outcome == report.Arrived || i == 8, len(m.Pauses) == 1)
		}
		require.Equal(t, []string{
			"a skipped", "refuses refused", "lies failed", "hangs late", "c-1 superseded", "b arrived", "a arrived", "b arrived", "a late",
		}, got)
		require.Equal(t, "cannot converge", result.Moves[1].Reason)
		require.Contains(t, f.orders, "cancel m4")
	})
}

func TestPreparationIsOffThePhasesClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, f := playFake(t, world+`[[phase]]
length = "1s"
profiles.user = "night"
churn = [{group = "user", memory_percent = 10}]
fault = [{kind = "rollback", target = "b/2", when = "0s", for = "0s"}]`, 0)
		require.Equal(t, []string{"shaped false", "shaped true", "snapshot b/2", "dirty 1", "churn 10"}, f.orders)
		require.Equal(t, report.Millis(time.Second), result.Phases[0].Length)
	})
}

func TestSpreadChurnAndHintsComeOnThePhasesClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, f := playFake(t, `time_scale = 30
site = [{name = "a"}, {name = "b"}, {name = "c"}]
group = [{name = "user", site = "a"}]
[[phase]]
churn = [{group = "user", memory_percent = 10, over = "9s", recurring_percent = 5}]
move = [{group = "user", to = "b", at = "5s", notice = "3s", wrong_hints = 1}]`, 0)
		require.Equal(t, []string{"shaped false", "shaped true", "spread 10 over 9s, recurring every 2m0s", "hint b at 2s", "hint c at 4s"}, f.orders)
	})
}

func TestFaultsFindTheirTargetsAndStages(t *testing.T) {
	const copied = rounds * roundTime
	for fault, want := range map[string]struct {
		target      string
		from, until time.Duration
	}{
		`{}`: {"a/1", copied, fakeMove},
		`{target = "destination", when = "after-cutover"}`:        {"b/1", fakeMove, fakeMove + time.Second},
		`{target = "source-peer", when = "precopy"}`:              {"a/2", 0, copied},
		`{target = "destination-peer", when = "1s"}`:              {"b/3", time.Second, time.Second + roundTime},
		`{target = "c-2/3", when = "9s"}`:                         {"c-2/3", 9 * time.Second, 9 * time.Second},
		`{kind = "cut"}`:                                          {"a,b", copied, fakeMove},
		`{kind = "cut-one-way", target = "b", when = "0s"}`:       {"b,a", 0, roundTime},
		`{kind = "isolate-site", target = "destination"}`:         {"b", copied, fakeMove},
		`{kind = "slow-link", target = "c", when = "0s"}`:         {"c-1,c-2", 0, 0},
		`{kind = "cut", target = "c"}, {when = "5s"}, {for="1s"}`: {"a/1", copied, fakeMove}, // the first two find no move
	} {
		synctest.Test(t, func(t *testing.T) {
			result, _ := playFake(t, world+"[[phase]]\nmove = [{group = 'user', to = 'b'}]\nfault = ["+fault+"]", 0)
			require.Len(t, result.Faults, 1, fault)
			got := result.Faults[0]
			require.Equal(t, want.target, got.Target, fault)
			require.True(t, want.from <= time.Duration(got.At) && time.Duration(got.At) <= want.until, "%s at %v", fault, time.Duration(got.At))
			require.GreaterOrEqual(t, result.Phases[0].Length, got.At+got.For, fault)
		})
	}
}

func TestFaultsWaitForRepairAndRepeatUntilThePhaseIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, _ := playFake(t, world+`[[phase]]
length = "25s"
fault = [{target = "any", when = "0s", for = "1s", every = "10s"}, {kind = "pause", target = "b", when = "500ms", for = "1s"}]`, 0)
		var got []time.Duration
		for _, f := range result.Faults {
			got = append(got, time.Duration(f.At))
		}
		require.Equal(t, []time.Duration{0, time.Second + fakeRepair, 10 * time.Second, 20 * time.Second}, got)
	})
}

func TestAPhasesEventsOverlapAndEndWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result, _ := playFake(t, world+`[[phase]]
name = "rush"
length = "25s"
event = [{kind = "isolate-site", target = "c-1", for = "1h"}, {kind = "power-cut", target = "b", at = "10s"}, {kind = "kill", target = "c-2/3", at = "12s", for = "1h"}]`, 0)
		var got []string
		for _, f := range result.Faults {
			got = append(got, fmt.Sprint(f.Phase, " ", f.Kind, " ", f.Target, " ", time.Duration(f.At), " ", time.Duration(f.For)))
		}
		require.ElementsMatch(t, []string{
			"rush isolate-site c-1 0s 25s", "rush power-loss b/1 10s 5s", "rush power-loss b/2 10s 5s", "rush power-loss b/3 10s 5s", "rush kill c-2/3 12s 13s",
		}, got)
	})
}

func TestNodesShareTheLayersThatTheirSiteIsSaidToHave(t *testing.T) {
	s, err := scenario.Parse([]byte(`site = [{name = "a"}, {name = "b", images = "stale"}, {name = "c", images = "corrupt"}, {name = "d", images = "none"}]
group = [{name = "user", site = "a", profile = "p"}]
profile.p = {disk_mib = 4, base_data_mib = 1.5}`))
	require.NoError(t, err)
	plan := s.Plan()
	built, err := buildImages(t.Context(), plan, nil, t.TempDir())
	require.NoError(t, err)
	current := recordings{}.baseOf(plan, s.Sites[0], plan.Desktops[0].Profile)
	old := recordings{}.baseOf(plan, s.Sites[1], plan.Desktops[0].Profile)
	require.Equal(t, current.name(), old.name())

	open := func(kind scenario.Images) *image.Library {
		library, err := image.OpenLibrary(t.TempDir(), built.folders[kind]...)
		require.NoError(t, err)
		return library
	}
	layer := built.layers[current]
	require.NoError(t, open(scenario.StaleImages).Verify(t.Context(), built.layers[old]))
	require.ErrorAs(t, open(scenario.StaleImages).Verify(t.Context(), layer), new(*image.MissingError))
	require.ErrorAs(t, open(scenario.NoImages).Verify(t.Context(), layer), new(*image.MissingError))
	require.ErrorAs(t, open(scenario.CorruptImages).Verify(t.Context(), layer), new(*image.CorruptError))

	disk, err := open(scenario.AllImages).Open([]page.Hash{layer})
	require.NoError(t, err)
	block := make([]byte, page.Size)
	for n := range page.Number(page.Count(disk.Size())) {
		require.NoError(t, disk.Read(n, block))
		require.Equal(t, current.print(n), probe.Fingerprint(block))
	}
}

func TestTheCanaryTimesSyncsAndLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now clock.Time
		r := &run{log: slog.New(slog.DiscardHandler), now: func() clock.Time { now = now.Add(time.Second); return now }}
		ctx, cancel := context.WithTimeout(t.Context(), 3*canaryInterval/2)
		defer cancel()
		dir := t.TempDir()
		longest, err := r.watchDisk(ctx, dir)
		require.NoError(t, err)
		require.Equal(t, time.Second, longest)
		require.NoError(t, os.Remove(dir))
	})
}
