//go:build external

package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromtoolAcceptsTheAlertsAndTheMetrics(t *testing.T) {
	promtool := func(input string, args ...string) {
		cmd := exec.CommandContext(t.Context(), "promtool", args...)
		cmd.Stdin = strings.NewReader(input)
		said, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	promtool("", "check", "rules", alertsFile)
	promtool("", "test", "rules", strings.TrimSuffix(alertsFile, ".yml")+"_test.yml")
	w := onLoopback(t)
	w.whole()
	for _, node := range w.Nodes(north) {
		_, served := w.get(node, "/metrics", w.admin.Token)
		require.Contains(t, served, "driftdesk_moves_total")
		promtool(served, "check", "metrics")
	}
}
