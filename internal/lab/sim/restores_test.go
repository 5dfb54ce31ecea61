package sim

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A saga is a random history of one desktop whose whole sites are backed up and restored, and the judge of its checkpoints.
type saga struct {
	stage
	past    roots           // the checkpoints of the present disk's past
	known   roots           // all that there have been
	undone  map[*node]roots // those that a restore has left as the only copies of some writes
	backups []siteBackup    // of the desktop's site, since it came there
}

type roots map[page.Hash]bool

type siteBackup struct {
	restore, restoreUnseen func()
	disks                  map[*node]*memfs.FS
	past                   roots
}

// The world also fails a boot that lacks a write which was acknowledged, and which no restore has undone.
func TestRandomRestoresLoseNoLaterCheckpoint(t *testing.T) {
	playOn(t, withStandbys, 6**plays, func(s stage) {
		g := newSaga(s)
		s.doubtful = true
		g.play(12, g.backUp, g.refresh, g.refresh, g.refresh, g.restore, g.restore, g.restart, g.evict, g.undelete, g.move)
		s.d.remove()
	})
}

func newSaga(s stage) *saga {
	g := &saga{stage: s, past: roots{}, known: roots{}, undone: map[*node]roots{}}
	g.backUp()
	return g
}

// play takes so many steps at random.
func (g *saga) play(count int, steps ...func()) {
	for range count {
		g.stormy = true
		g.after(g.between(0, soon), g.hinderAnother)
		began := g.now
		pick(g.world, steps...)()
		g.run(max(began+2*soon-g.now, 0))
		g.rest()
		g.keepsWriting(time.Second)
		g.judge()
	}
}

// hinderAnother brings a short fault upon a site that does not have the desktop.
func (g *saga) hinderAnother() {
	g.hinder(slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n.site == g.d.record.Site || !n.serving() }))
}

// elsewhere picks another site than the desktop's, and may keep one of its daemons down for a while.
func (g *saga) elsewhere() cluster.Site {
	at := pick(g.world, slices.DeleteFunc([]cluster.Site{"a", "b", "c"}, func(at cluster.Site) bool { return at == g.d.record.Site })...)
	if g.stormy = true; g.chance(0.3) {
		g.after(g.between(0, 2*soon), pick(g.world, g.site(at)[1:]...).crashDaemon().heal)
	}
	return at
}

func (g *saga) backUp() {
	g.backups = append(g.backups, siteBackup{g.backsUp(), g.backsUpUnseen(), g.world.backups(), maps.Clone(g.past)})
}

func (g *saga) refresh() {
	at := g.elsewhere()
	for range 10 { // which leaves six after the witnesses have covered one
		g.d.copyAhead(at)
		g.run(300 * time.Millisecond)
	}
}

func (g *saga) restore() {
	b := pick(g.world, g.backups...)
	g.past = maps.Clone(b.past)
	for _, n := range g.nodes {
		if g.undone[n] == nil {
			g.undone[n] = roots{}
		}
		if c, ok := g.checkpointIn(n, n.daemon.agent.Copies().Dir(g.d.name, g.d.id)); ok {
			g.undone[n][c.Root] = true
		}
		maps.DeleteFunc(g.undone[n], func(root page.Hash, _ bool) bool { return g.past[root] })
	}
	clear(g.listings)
	if !g.chance(0.5) {
		b.restore()
		return
	}
	b.restoreUnseen() // so that it boots before the review has shown anything
}

// restart cuts the site's power, and may put one node back to any of its backups.
func (g *saga) restart() {
	stray, b := pick(g.world, g.site(g.d.record.Site)...), pick(g.world, g.backups...)
	g.reboots(func(n *node) {
		if n == stray && g.chance(0.7) {
			n.fs = b.disks[n].Clone()
		}
	})
}

func (g *saga) evict() {
	at := g.elsewhere()
	if keeper := g.byName[g.record(g.site(at)[0].name).Host.Node]; keeper != nil && keeper.serving() {
		g.evictsAt(at)
	}
}

func (g *saga) undelete() {
	g.elsewhere()
	g.command(g.d.record.Site, ledger.Trash{Name: g.d.name, For: time.Hour})
	g.d.last.doomed = true
	g.run(soon)
	g.command(g.d.record.Site, ledger.Undelete{Name: g.d.name})
	g.command(g.d.record.Site, ledger.SetPower{Name: g.d.name, On: true})
}

func (g *saga) move() {
	at := g.elsewhere()
	g.d.move(string(at))
	g.runsOn(string(at), restWithin)
	g.rest()
	g.judge()
	g.backups = nil
	g.backUp()
}

func (g *saga) checkpointIn(n *node, dir string) (ledger.Checkpoint, bool) {
	kept, err := copies.OpenCopy(n.fs.Clone(), dir, g.d.spec().DiskBytes)
	if err != nil || kept.Checkpoint == nil {
		return ledger.Checkpoint{}, false
	}
	return *kept.Checkpoint, true
}

func (g *saga) judge() {
	for _, n := range g.nodes {
		held := roots{}
		folders, _ := n.fs.List(path.Join(dataDir, "aside"))
		for _, folder := range folders {
			c, _ := g.checkpointIn(n, path.Join(dataDir, "aside", folder))
			held[c.Root] = true
		}
		if c, ok := g.checkpointIn(n, n.daemon.agent.Copies().Dir(g.d.name, g.d.id)); ok {
			held[c.Root], g.past[c.Root], g.known[c.Root] = true, g.past[c.Root] || !g.known[c.Root], true
		}
		for root := range g.undone[n] {
			require.True(g, held[root], "%s has lost a checkpoint whose writes a restore had undone", n)
		}
	}
}
