//go:build external

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestNoSilentSiteHoldsUpAnother(t *testing.T) {
	const fourth cluster.Site = "fourth"
	w := newWorld(t, testbed.Options{Sites: append(threeSites(), testbed.Site{Name: fourth, Nodes: 3}), Loopback: true})
	first, second := w.idle(newName()), w.idle(newName())
	w.must("desktop", "import", "imported", w.write("own.raw", noise(mib)), "--site", "north", "--memory", "1MiB", "--guest", "standin", "--workload", "off")
	w.whole()
	w.hit(w.Kill, w.Nodes(south)...)

	near, sites := newName(), ledger.State{Directory: ledger.Directory{Sites: []cluster.Site{north, south, west, fourth}}}
	for sites.Registrar(near) == south {
		near = newName()
	}
	ungranted := newName()
	for sites.Registrar(ungranted) != south {
		ungranted = newName()
	}
	require.Contains(t, w.must("desktop", "bulk-create", w.write("later.csv", []byte("name,home,work\n"+ungranted+",north,west\n")), "--image", "base", "--dry-run"), "left for another run")
	sheet := w.write("staff.csv", []byte("name,home,work,user\n"+near+",north,south,ada\nfar,south,north,grace\n"))
	require.Contains(t, w.fails(unreachable, "desktop", "bulk-create", sheet, "--image", "base", "--memory", "1MiB", "--workload", "off"), "1 of 2 rows are left")
	require.Contains(t, w.fails(unreachable, "token", "bulk-issue", sheet, "--out", filepath.Join(w.dir, "tokens")), "1 of 2 rows are left")
	require.FileExists(t, filepath.Join(w.dir, "tokens", "ada.toml"))

	w.must("desktop", "delete", "imported", "--keep", "0")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("events", "--site", "north").stdout, "desktop.erased")
	})

	w.hit(w.Kill, w.Nodes(north)...)()
	w.must("move", first.name, string(west))

	w.hit(w.Kill, w.Nodes(fourth)...)
	w.must("move", second.name, string(west), "--detach")
	w.alarm(north, "waits for 2 of its witnesses.*"+second.name)
	w.eventually(func(c *assert.CollectT) { // and so it sends nothing
		assert.Regexp(c, "waiting .* waits for 2 of its witnesses", w.on(desk).run("desktop", "show", second.name).stdout)
	})
	require.Contains(t, w.must("site", "recover", "north"), "though its witnesses do not answer")
	w.must("site", "recover", "north", "--yes", "--any-plan")
	w.must("move", "watch", second.name)
}
