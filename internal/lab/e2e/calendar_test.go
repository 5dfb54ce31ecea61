//go:build long || external

package e2e

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// An hour takes a second. Two regulars and a first visitor go to work and back.
const workday = `
name = "workday"
time_scale = 3600
calendar = { begins = "Mon 19:00", length = "33h", standbys = true }
site = [{ name = "north" }, { name = "south", downlink_mbit = 60 }]
group = [{ name = "staff", count = 2, profile = "tiny", site = "north", habit = "daily" }]
habit.daily = { office = "south", attend_percent = [0, 100, 0, 0, 0, 0, 0], sheet_percent = 100, first_visit_percent = 50 }
event = [
  { kind = "patch", target = ["staff"], day = 1, at = "1h", mib = 1, published = "3h" },
  { kind = "slow-link", target = "south", day = 1, at = "7h", for = "1h", mbit = 50 },
]

[profile.tiny]
memory_mib = 2
disk_mib = 16
overlay_mib = 0.5
dirty_mib_s = 0.1
hot_mib = 0.125
screen_kbit_s = 0
churn_in_use = { memory_percent = 2, overlay_percent = 1 }
`

// playedWorkday checks the report of a run.
func (w *world) playedWorkday(report string, said []byte) {
	var result struct {
		Trips []struct {
			Kind string
			Wait *int `json:"wait_ms"`
		}
		Faults     []struct{ Kind string }
		Violations []struct{ Promise, Detail string }
		Checked    map[string]int
	}
	t := w.t
	require.NoError(t, json.Unmarshal(w.read(report), &result), "%s", said)
	require.Len(t, result.Trips, 6, "%s", said)
	for _, trip := range result.Trips {
		require.NotNil(t, trip.Wait, "%s", said)
	}
	for _, v := range result.Violations {
		require.True(t, !holdToDeadlines && tooSlow.MatchString(v.Detail), "%s: %s", v.Promise, v.Detail)
	}
	require.Len(t, result.Faults, 1)
	require.Positive(t, result.Checked["keys_answered"])
	require.Contains(t, string(said), "published patch-1")
}

func TestTheLabDrivesACalendar(t *testing.T) {
	spare, err := net.Listen("tcp", "127.0.0.3:0")
	require.NoError(t, err)
	listen := spare.Addr().String()
	require.NoError(t, spare.Close())
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Env: []string{probe.SocketVariable + "=" + listen}})
	inject, out := w.write("inject", []byte("#!/bin/sh\necho \"$@\" >> \"$0.told\"\n")), filepath.Join(w.dir, "report.json")
	require.NoError(t, os.Chmod(inject, 0o700))

	said, _ := w.on(desk).command(t.Context(), "lab", "drive", w.write("workday.toml", []byte(workday)),
		"--dir", w.dir, "--listen", listen, "--inject", inject, "--report", out).CombinedOutput() // the report tells
	w.playedWorkday(out, said)
	require.Equal(t, "begin slow-link south 50\nend slow-link south 50\n", string(w.read(inject+".told")))
}
