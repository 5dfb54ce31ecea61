//go:build long || external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAPowerCutWaitsForNoSilentSiteThatHasACheckpointAndIsAskedFor(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: append(threeSites(), testbed.Site{Name: "east", Nodes: 3}), Loopback: true})
	d := w.idle(newName())
	disk := d.open(baseImage(baseKey))
	disk.scribble()
	written := time.Now()
	w.must("prepare", d.name, string(south))
	disk.checkpointed(south, written)
	w.whole()

	comeBack := w.hit(w.Kill, w.Nodes(south)...)
	w.must("move", d.name, string(south), "--detach")
	w.hit(w.Kill, w.Nodes(north)...)()
	w.listed("running")
	d.open(disk.want).compare()
	comeBack()
}

func TestTheHelpdeskEndsEveryWaitAfterAPowerCutInOneStep(t *testing.T) {
	w := twoSites(t)
	d := w.idle(newName())
	disk := d.open(baseImage(baseKey))
	disk.scribble()
	file := filepath.Join(w.dir, "helpdesk.toml")
	w.must("operator", "issue", "hal", "--role", "helpdesk", "--out", file)
	settings, err := os.ReadFile(file)
	require.NoError(t, err)
	elsewhere := regexp.MustCompile(`(?s)api = \[.*?\]`).ReplaceAllString(string(settings), fmt.Sprintf("api = [%q]", w.nodes[desk].APIListen))
	require.NotEqual(t, string(settings), elsewhere)
	require.NoError(t, os.WriteFile(file, []byte(elsewhere), 0o600))
	w.whole()

	nodes := w.Nodes(north)
	otherSite, thirdNode := w.hit(w.Kill, w.Nodes(west)...), w.hit(w.Kill, nodes[2])
	w.hit(w.Kill, nodes[:2]...)()
	order := []string{"site", "recover", string(nodes[0]), "--client", file, "--through", w.nodes[nodes[0]].APIListen}
	w.eventually(func(c *assert.CollectT) {
		plan := w.on(nodes[0]).run(append(order, "--not-restored", "--others-wait")...)
		assert.Contains(c, plan.stdout, "goes on without "+string(nodes[2]), plan.stderr)
	})
	require.Contains(t, w.on(nodes[0]).run(append(order, "--yes", "--any-plan")...).stderr, "needs the role admin")
	done := w.on(nodes[0]).run(append(order, "--not-restored", "--others-wait", "--yes")...)
	require.Zero(t, done.code, done.stderr)
	w.listed("running")

	otherSite()
	thirdNode()
	w.whole()
	d.open(disk.want).compare()
}
