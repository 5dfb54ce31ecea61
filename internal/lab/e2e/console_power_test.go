//go:build external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestTheHelpdeskRestartsAFrozenDesktopInTheConsole(t *testing.T) {
	w, file := onLoopback(t), filepath.Join(t.TempDir(), "hana.toml")
	w.must("operator", "issue", "hana", "--role", "helpdesk", "--out", file)
	b, d := w.openConsole(startChromium(t), w.relay(driftdesk(t.Context(), file, "console"))()), w.idle("alice")
	b.visit("#desktop?name=alice")
	testbed.StopProcesses(w.guestsAt(cluster.Node(d.show().GetHost()))[0])
	b.has("#trouble", "its process does not answer")
	for _, step := range [][3]string{{"#restart", "Restarted", "running"}, {"#stop", "Stopped", "stopped"}, {"#start", "Started", "running"}} {
		b.press(step[0], kb.Enter)
		b.press("#confirm", kb.Enter)
		b.has("#toast", step[1]+" alice")
		require.Regexp(t, "state +"+step[2], w.must("desktop", "show", "alice"))
	}
	b.screenshot("power")
}
