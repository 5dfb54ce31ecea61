//go:build long || external

package e2e

import (
	"bufio"
	"encoding/json"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALabRunThatIsInterruptedStillWritesItsReport(t *testing.T) {
	t.Parallel()
	for _, stage := range []string{"starting 1 sites", "phase long"} {
		t.Run(stage, func(t *testing.T) {
			takeTurn(t)
			w := emptyWorld(t)
			out, file := filepath.Join(w.dir, "report.json"), w.write("long.toml", []byte(`name = "long"
site = [{ name = "north" }]
group = [{ name = "users", profile = "tiny", site = "north" }]
profile.tiny = { memory_mib = 2, disk_mib = 16, overlay_mib = 0.5, dirty_mib_s = 1, hot_mib = 0.125 }
phase = [{ name = "long", length = "1h" }]`))
			lab := driftdesk(t.Context(), "", "lab", "run", file, "--dir", w.dir, "--report", out)
			progress, err := lab.StderrPipe()
			require.NoError(t, err)
			require.NoError(t, lab.Start())
			for lines := bufio.NewScanner(progress); lines.Scan(); {
				if strings.Contains(lines.Text(), stage) {
					require.NoError(t, lab.Process.Signal(syscall.SIGTERM))
				}
			}
			require.EqualError(t, lab.Wait(), "exit status 130")

			var result struct {
				Scenario string
				Valid    bool
				Invalid  []string
			}
			require.NoError(t, json.Unmarshal(w.read(out), &result))
			require.Equal(t, "long", result.Scenario)
			require.False(t, result.Valid)
			require.Contains(t, result.Invalid[0], "it broke off")
		})
	}
}
