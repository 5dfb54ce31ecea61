package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// withSpares is withStandbys, with the given number of nodes at site a.
func withSpares(nodes int) config {
	cfg := withStandbys
	cfg.sites = []int{nodes, 3, 3, 3}
	return cfg
}

// checkpointed returns the nodes of site a that have a checkpoint of the desktop.
func (s stage) checkpointed() []*node {
	return slices.DeleteFunc(s.site("a"), func(n *node) bool {
		if !n.serving() {
			return true
		}
		_, kept := n.daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
		return !kept
	})
}

// whole waits until three nodes of site a are listed for the standby, and have a checkpoint.
func (d *disaster) whole() {
	d.until("the standby has three whole copies", restWithin, func() bool {
		kept := d.checkpointed()
		return len(kept) == ledger.Replication && !slices.ContainsFunc(kept, func(n *node) bool {
			rec := d.record(n.name)
			return rec.Joining != "" || !slices.Contains(rec.Replicas, n.daemon.self)
		})
	})
}

// recovers recovers the desktop at site a, which checks its disk.
func (d *disaster) recovers() {
	d.recoverAt("a")
	require.EqualValues(d, "a", d.recovered())
	d.end()
}

func TestACheckpointOutlivesEveryNodeThatHeldIt(t *testing.T) {
	for name, leave := range map[string]func(*node) *fault{
		"away for long": (*node).crash,
		"a new disk":    func(n *node) *fault { return n.crashOnto(newNode(n.w, n.name).fs) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withSpares(4), *plays, func(s stage) {
				d := newDisaster(s)
				d.writeOff("b/1", "b/2", "b/3")
				d.faults = nil
				if s.chance(0.5) {
					d.declare()
				}
				for _, n := range s.checkpointed() {
					away := leave(n)
					s.run(pick(s.world, time.Second, s.failoverAfter+soon))
					away.heal()
					s.until("the node is back", restWithin, n.serving)
					d.whole()
				}
				d.declare()
				d.recovers()
			})
		})
	}
}

func TestRemovingEveryNodeOfAStandbyKeepsItsCheckpoint(t *testing.T) {
	playOn(t, withSpares(6), *plays, func(s stage) {
		d := newDisaster(s)
		d.writeOff("b/1", "b/2", "b/3")
		d.faults = nil
		holders := s.checkpointed()
		for _, n := range holders {
			s.command("a", ledger.StartDrain{Node: n.name, Removing: true})
			s.run(s.between(0, time.Second))
		}
		s.until("the nodes are empty", restWithin, func() bool {
			return !slices.ContainsFunc(holders, func(n *node) bool { return n.holds(s.d) })
		})
		d.whole()
		d.declare()
		d.recovers()
	})
}

// resize tells site a that the desktop's disk has another size, as the start of a transfer does.
func (d *disaster) resize(bytes int64) {
	spec := d.d.spec()
	spec.DiskBytes = bytes
	d.command("a", ledger.Keep{Sighting: d.last, Spec: spec})
	d.run(soon)
}

func TestACheckpointOutlivesTheGrowthOfItsDisk(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		d.resize(s.d.spec().DiskBytes * pick[int64](s.world, 2, 16, 4096))
		d.strike()
		d.recovers()
	})
}

func TestAStandbyWhoseDiskShrinksKeepsItsNodesUpAndItsCheckpoint(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		size := s.d.spec().DiskBytes
		d.resize(2 * size)
		keeper, beyond := s.node(s.record("a/1").Host.Node).daemon, []store.Block{{Number: page.Number(page.Count(size)), Hash: page.Zero}}
		keeper.post(func() { keeper.agent.Feed(s.d.name, s.record("a/1").Term, beyond, s.must) })
		s.run(time.Second)
		d.resize(size / 2) // which is less than the checkpoint needs, too
		for _, n := range s.site("a") {
			require.NoError(s, n.daemon.agent.DiskError())
		}
		d.strike()
		d.recovers()
	})
}

func TestAStaleTwinsDeletionIsNoVerdict(t *testing.T) {
	for name, at := range map[string]any{"before the pause": handoff.Prepared{}, "in the pause": handoff.Ready{}, "after the release": handoff.Release{}} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, 2**plays, func(s stage) {
				twin, purge := s.node("c/1").daemon, copies.Purge{Sighting: s.d.record.Sighting()}
				purge.Site, purge.Epoch = "c", purge.Epoch+1<<20
				repeat := func() {
					for range 40 {
						twin.post(func() {
							for _, n := range s.site("a") {
								twin.agent.Send(n.name, purge)
							}
						})
						s.run(100 * time.Millisecond)
					}
				}
				if s.chance(0.5) {
					repeat()
				}
				s.stormy = true
				s.atStep(at, "b")
				cut := s.cut("b", "", bothWays)
				repeat()
				cut.heal()
				s.rest()
				s.keepsWriting(time.Second)
				s.neverRebooted()
			})
		})
	}
}

// A standby gives way only to a desktop that a host has.
func TestASearchSaysWhenADesktopHasNoHost(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		hostless := func() bool {
			var answer *directory.Located
			seeker := s.node("b/1").daemon
			seeker.post(func() {
				seeker.agent.Directory().Vouch(s.d.name, pki.TokenID{}, func(l directory.Located, err error) {
					s.must(err)
					answer = &l
				})
			})
			s.until("the search ends", soon, func() bool { return answer != nil })
			return answer.Hostless
		}
		require.False(s, hostless())
		s.stormy = true
		s.node("a/1").crash()
		s.run(soon)
		require.True(s, hostless())
	})
}

func TestAStandbyIsWholeAgainAfterFaultsInItsRepair(t *testing.T) {
	playOn(t, withSpares(5), 6**plays, func(s stage) {
		d := newDisaster(s)
		d.writeOff("b/1", "b/2", "b/3")
		d.faults = nil
		for range 3 {
			cancel := s.when(pick[any](s.world, copies.Kept{}, copies.Borrow{}, copies.AskPart{}, copies.Part{}), func(p packet) {
				n := pick(s.world, s.byName[p.from.Node], p.to)
				f := pick(s.world, (*node).crash, (*node).crashDaemon, (*node).pause, (*node).unplug, (*node).fillDisk)(n)
				s.after(s.between(0, 2*s.failoverAfter), f.heal)
			})
			n := pick(s.world, s.checkpointed()...)
			away := n.crash()
			s.run(s.failoverAfter + soon)
			cancel()
			away.heal()
			s.until("the faults end", restWithin, func() bool {
				return len(s.faults) == 0 && !slices.ContainsFunc(s.site("a"), func(n *node) bool { return !n.serving() })
			})
			require.NotEmpty(s, s.checkpointed())
			d.whole()
		}
		d.declare()
		d.recovers()
	})
}

func TestASilentReplicaThatMayHaveTheOnlyCheckpointKeepsItsPlaceUntilTheDesktopComes(t *testing.T) {
	playOn(t, config{sites: []int{3, 4}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
		s.stormy = true
		s.command("b", ledger.Keep{Sighting: s.d.record.Sighting(), Spec: s.d.spec()})
		s.run(time.Second)
		keeper, silent := s.record("b/1").Host.Node, s.record("b/1").Replicas[2]
		s.node(silent.Node).crash()
		s.run(s.failoverAfter + soon)
		require.Contains(s, s.record(keeper).Replicas, silent)

		host := s.node("a/1").daemon
		host.post(func() {
			host.agent.Send(keeper, handoff.Prepare{ID: handoff.ID{Desktop: s.d.name, Epoch: s.d.record.Epoch + 1}, DesktopID: s.d.id})
		})
		s.until("the spare has its place", soon, func() bool { return !slices.Contains(s.record(keeper).Replicas, silent) })
		s.command("b", ledger.Discard{Name: s.d.name, Term: s.record(keeper).Term})
	})
}

func TestALaterCheckpointOnANodeThatMissedTheRecoveryIsSetAside(t *testing.T) {
	for _, nodes := range []int{3, 4} {
		playOn(t, withSpares(nodes), *plays, func(s stage) {
			d := newDisaster(s)
			rec, missed := s.record("a/1"), lose[copies.Checkpoint](s)
			keeper := s.node(rec.Host.Node)
			agent := keeper.daemon.agent
			keeper.daemon.post(func() {
				agent.KeepCheckpoint(rec.Name, rec.Term, s.d.record.Checkpoint(agent.Replica(rec.Name).Tree().Root(), wall(s.now)))
			})
			s.run(time.Second)
			missed.stop()
			d.strike()
			away := keeper.crash()
			s.run(soon)
			d.recoverAt("a")
			d.recovered()
			away.heal()
			s.until("the node has set its checkpoint aside", restWithin, func() bool { return keeper.serving() && len(keeper.daemon.agent.Copies().Aside()) == 1 })
			s.d.remove()
		})
	}
}

func TestALaterCheckpointAtAnotherSiteIsSetAside(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		d.strike()
		d.recoverAt("a")
		d.recovered()
		s.tour("c")
		for _, n := range s.site("c") {
			require.Equal(s, []ledger.Aside{{Name: s.d.name, ID: s.d.id, Doubt: ledger.Later}}, n.daemon.agent.Copies().Aside())
		}
		s.d.remove()
	})
}
