package day

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/report"
)

var writing = []string{"disk_write_kib_s = 0", "disk_write_kib_s = 50"}

func TestEveryDiskHasAYoungCopyOnIdleLinks(t *testing.T) {
	for name, changes := range map[string][]string{"commuters": nil, "residents": {`habit = "h"`, ""}} {
		r := simulate(t, parse(t, "", append(changes, writing...)...), Options{})
		require.InDelta(t, 18, r.CopyAges.P50, 6, name)
		require.LessOrEqual(t, r.CopyAges.Max, 60, name)
	}
}

func TestCopiesGoRoundASwampedOffice(t *testing.T) {
	slow := []string{"standbys = true", "", `name = "town"`, "name = 'town'\ndownlink_mbit = 1", "count = 3", "count = 30", "[100, 0,", "[0, 100,"}
	r := simulate(t, parse(t, "", append(slow, writing...)...), Options{})
	require.LessOrEqual(t, r.CopyAges.Max, 240)
	require.Greater(t, float64(r.Phases[0].Links["far"].DownBytes), 20*overlayBytes)
}

func TestWrongGuessesLeaveRoomForThoseWhoAsk(t *testing.T) {
	// Nearly all book and stay at home, and the few who come have said that they will not.
	liars := []string{"count = 3", "count = 60", `"24h"`, `"48h"`, "[100, 0,", "[0, 10,", "jitter", "books_percent = 100\nwrong_booking_percent = 100\njitter", `arrive = "8h"`, `arrive = ["7h", "9h"]`}
	for gib, most := range map[int64]int{10: 16, 100: 60} {
		r := simulate(t, parse(t, "", liars...), Options{NodeGiB: map[string]int64{"town": gib}})
		require.Positive(t, r.Punctuality(nil).Trips)
		require.Zero(t, r.Punctuality(nil).Late)
		overnight := slices.DeleteFunc(r.Moves, func(m report.Move) bool { return m.Outcome != report.Arrived || m.At >= r.Trips[0].At })
		require.LessOrEqual(t, len(overnight), most)
		require.Greater(t, len(overnight), most*3/4)
	}
}
