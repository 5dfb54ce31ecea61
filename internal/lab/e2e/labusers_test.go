//go:build long || external

package e2e

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each user's gateway is one of three, and every node of the last site is hit in turn.
const watched = `
name = "watched"
site = [{ name = "north" }, { name = "south" }]
group = [{ name = "users", count = 2, profile = "tiny", site = "north" }]
profile.tiny = { memory_mib = 2, disk_mib = 16, overlay_mib = 0.5, dirty_mib_s = 1, hot_mib = 0.125, screen_kbit_s = 1000 }

[[phase]]
move = [{ group = "users", to = "south" }]
fault = [{ kind = "kill", target = "destination", when = "after-cutover", for = "0s" }]

[[phase]]
move = [{ group = "users", to = "north" }]

[[phase]]
fault = [
  { kind = "kill-daemon", target = "north/1", when = "0s", for = "0s" },
  { kind = "kill-daemon", target = "north/2", when = "0s", for = "0s" },
  { kind = "kill-daemon", target = "north/3", when = "0s", for = "0s" },
]
`

func TestTheLabChecksUsersThroughMovesARebootAndGatewaysCrashes(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	if holdToDeadlines {
		w.keepInMemory()
	}
	out := filepath.Join(w.dir, "report.json")
	said, _ := driftdesk(t.Context(), "", "lab", "run", w.write("watched.toml", []byte(watched)), "--dir", w.dir, "--report", out).CombinedOutput()
	require.FileExists(t, out, "%s", said) // the run is not valid without root, and the report tells the rest

	var result struct {
		Moves []struct {
			Outcome string
			Waits   []int `json:"user_waits_ms"`
		}
		Violations []struct{ Promise, Detail string }
		Checked    map[string]int
	}
	require.NoError(t, json.Unmarshal(w.read(out), &result))
	for _, v := range result.Violations {
		require.True(t, !holdToDeadlines && tooSlow.MatchString(v.Detail), "%s: %s", v.Promise, v.Detail)
	}
	require.Len(t, result.Moves, 4)
	for _, m := range result.Moves[2:] {
		require.Equal(t, "arrived", m.Outcome)
		require.NotEmpty(t, m.Waits)
	}
	require.Positive(t, result.Checked["reboots_told"])
	require.Positive(t, result.Checked["keys_answered"])
}
