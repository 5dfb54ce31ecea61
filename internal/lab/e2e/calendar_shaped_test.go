//go:build external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLabRunsACalendar(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.keepInMemory()
	out := filepath.Join(w.dir, "report.json")
	said, _ := driftdesk(t.Context(), "", "lab", "run", w.write("workday.toml", []byte(workday)), "--dir", w.dir, "--report", out).CombinedOutput()
	require.NotContains(t, string(said), "broke off") // a busy machine can make the run invalid in other ways
	w.playedWorkday(out, said)
}
