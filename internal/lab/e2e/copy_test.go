//go:build long || external

package e2e

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const threeWays = "--switched-off.*--as NEW.*wait for its lease"

// copyOf runs 'desktop recover --as', with another name if only the silent site could grant the first. It returns the name.
func (w *world) copyOf(name, as string) string {
	w.t.Helper()
	if plan := w.on(desk).run("desktop", "recover", name, "--as", as); plan.code != 0 {
		suggested := regexp.MustCompile(`sites that answer grant (\S+)`).FindStringSubmatch(plan.stderr)
		require.NotNil(w.t, suggested, plan.stderr)
		as = suggested[1]
	}
	require.Contains(w.t, w.must("desktop", "recover", name, "--as", as, "--yes"), "No token opens it")
	return as
}

func TestASilentSitesDesktopIsCopiedAndStaysWhole(t *testing.T) {
	w := onLoopback(t)
	disk := baseImage(baseKey)
	disk[0]++
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--user", "ann")
	alice := w.desktop("alice").open(disk)
	user, _ := w.issue("ann", desk)
	alice.scribble()
	left, began := slices.Clone(alice.want), time.Now()
	w.must("site", "uplink", "north", "--copy-ahead=false")
	move(alice.desktop, south)
	alice.checkpointed(north, began)
	alice.scribble()
	require.Contains(t, w.fails(refused, "desktop", "recover", "alice", "--as", "spare"), "south, which answers")

	wake := w.hit(w.Pause, w.Nodes(south)...)
	require.Regexp(t, threeWays, w.fails(refused, "desktop", "recover", "alice", "--yes"))
	copied := w.desktop(w.copyOf("alice", "spare"))
	copied.open(left).compare()
	require.Empty(t, copied.show().GetUser())
	wake()

	w.whole()
	user.fails(refused, "desktop", "show", copied.name)
	alice.compare()
	alice.checkpointed(north, began)
	require.NotContains(t, w.must("image", "list"), "copy-")
	w.must("desktop", "delete", "alice", "--keep", "0")
	move(copied, west)
	copied.open(left).compare()
}

func TestAFalseWordLeavesTheOldCopysWritesForExport(t *testing.T) {
	w := onLoopback(t)
	alice := w.idle("alice").open(baseImage(baseKey))
	left, began := slices.Clone(alice.want), time.Now()
	w.must("site", "uplink", "north", "--copy-ahead=false")
	move(alice.desktop, south)
	alice.checkpointed(north, began)
	alice.scribble()
	host := cluster.Node(alice.show().GetHost())
	w.whole()

	wake := w.hit(w.Pause, w.Nodes(south)...)
	w.must("site", "declare-lost", "south")
	require.Regexp(t, threeWays, w.must("site", "declare-lost", "south", "--yes"))
	w.alarm(north, threeWays+" to run out, which takes up to 7d")
	w.must("desktop", "recover")
	refusal := w.on(desk).run("desktop", "recover", "--yes")
	require.Equal(t, refused, refusal.code)
	require.Regexp(t, threeWays, refusal.stderr)
	w.must("site", "declare-lost", "south", "--switched-off")
	w.must("site", "declare-lost", "south", "--switched-off", "--yes")
	w.must("desktop", "recover")
	require.Regexp(t, "alice +running +north/", w.must("desktop", "recover", "--yes"))
	alice.desktop.open(left).compare()

	wake()
	w.threeQuit("declared this node's site lost")
	file := filepath.Join(w.dir, "alice.raw")
	w.must("node", "export", w.list(host, "desktops")[0], file)
	require.Equal(t, alice.want, w.read(file))
}

func TestALostSitesDesktopIsCopiedWhileAnotherSiteIsSilent(t *testing.T) {
	const east = "east"
	w := newWorld(t, testbed.Options{Sites: append(threeSites(), testbed.Site{Name: east, Nodes: 3}), Loopback: true})
	alice, began := w.idle("alice"), time.Now()
	move(alice, south)
	alice.checkpointed(north, began)
	w.hit(w.Kill, slices.Concat(w.Nodes(south), w.Nodes(east))...)
	w.fails(unreachable, "site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")

	name := "spare"
	registrar := func(sites ...cluster.Site) cluster.Site {
		return (&ledger.State{Directory: ledger.Directory{Sites: sites}}).Registrar(name)
	}
	for registrar(north, south, west, east) != south || registrar(north, west, east) == east {
		name += "x"
	}
	require.NotEqual(t, name, w.copyOf("alice", name), "the lost site's names wait for the silent one")
}
