//go:build external

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// With nine sites, nodes poll the others before they call them.
func TestAmongManySitesAUsersDesktopsAreFoundAndAPausedSiteIsNamed(t *testing.T) {
	sites := threeSites()
	for len(sites) < 9 {
		sites = append(sites, testbed.Site{Name: cluster.Site(fmt.Sprint("site", len(sites))), Nodes: 3})
	}
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	create := func(name string, site cluster.Site) {
		w.must("desktop", "create", name, "--site", string(site), "--user", "ada", "--image", "base", "--memory", "1MiB", "--workload", "off")
	}
	w.must("image", "push", "base")
	create("first", south)
	w.eventually(func(c *assert.CollectT) { // since a starved site may be named as unreachable
		assert.NotEmpty(c, w.on(desk).run("token", "issue", "ada", "--out", "-").stdout)
	})
	create("second", west)
	w.must("desktop", "delete", "second", "--keep", "0")
	create("second", west) // which is bound to the name's last epoch

	w.hit(w.Pause, w.Nodes("site8")...)
	w.eventually(func(c *assert.CollectT) {
		listed := w.on(desk).run("token", "list", "--user", "ada")
		assert.Contains(c, listed.stdout, "first second")
		assert.Contains(c, listed.stderr, "site8")
	})
	require.Contains(t, w.on(desk).run("status").stdout, "no node of site site8")
}
