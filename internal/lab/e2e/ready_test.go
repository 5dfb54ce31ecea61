//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// standby returns what the desktop's host says of its standby at a site.
func (d *desktop) standby(site cluster.Site) *apiv1.Standby {
	answer, _ := d.api.ListStandbys(d.soon(), &apiv1.ListStandbysRequest{Name: d.name})
	for _, s := range answer.GetStandbys() {
		if s.GetSite() == string(site) {
			return s
		}
	}
	return nil
}

func TestReadySaysOnlyWhatTheKeeperConfirmsAndAMoveWouldFind(t *testing.T) {
	sites := threeSites()
	sites[1].Memory = 2 * mib
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true, FailoverAfter: failoverAfter})
	w.importBase(south)
	w.must("desktop", "bulk-create", w.write("list.csv", []byte("name,home,work\npat,north,south\n")), "--image", "base", "--memory", "2MiB", "--workload", "off")
	pat := w.desktop("pat")
	ready := func() {
		t.Helper()
		w.eventually(func(c *assert.CollectT) {
			result := w.on(desk).run("desktop", "ready")
			assert.Zero(c, result.code, result.stdout)
		})
	}
	unready := func(reason string) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) {
			result := w.on(desk).run("desktop", "ready")
			assert.Equal(c, failed, result.code)
			assert.Regexp(c, `pat +north +south +no .*`+reason, result.stdout)
		})
	}
	ready()
	require.True(t, pat.standby(south).GetRefreshed())

	for _, site := range []cluster.Site{north, south} {
		w.must("moves", "pause", "--site", string(site))
		unready("moves are paused at site " + string(site))
		require.False(t, pat.standby(south).GetRefreshed())
		w.must("moves", "resume", "--site", string(site))
		w.copyAhead(false, site)
		w.eventually(func(c *assert.CollectT) { assert.False(c, pat.standby(south).GetRefreshed()) })
		w.copyAhead(true, site)
	}
	w.must("desktop", "pin", "pat")
	unready("pinned")
	w.must("desktop", "unpin", "pat")

	others := []string{"a", "b"}
	for _, name := range others {
		w.must("desktop", "create", name, "--image", "base", "--memory", "2MiB", "--workload", "off", "--site", string(south))
	}
	unready("site south is full")
	for _, name := range others {
		w.must("desktop", "delete", name)
	}
	ready()

	w.copyAhead(false, north)
	restart := w.hit(w.KillDaemon, w.Nodes(south)...)
	for _, node := range w.Nodes(south) {
		require.NoError(t, os.RemoveAll(filepath.Join(w.nodes[node].DataDir, "standbys")))
	}
	restart()
	w.whole()
	unready("not compared lately")
	w.copyAhead(true, north)
	w.hit(w.KillDaemon, cluster.Node(pat.show().GetHost()))() // or it would check only after a minute
	w.whole()
	ready()
}
