package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// playWithStandbys leaves the desktop at c, with standbys at a and b. Site a has a spare node.
func playWithStandbys(t *testing.T, script func(stage)) {
	t.Helper()
	playOn(t, config{sites: []int{4, 3, 5}, failoverAfter: shortFailover, keepStandbys: true}, *plays, func(s stage) {
		for _, site := range []string{"b", "c"} {
			s.d.move(site)
			s.runsOn(site, soon)
			s.rest()
			s.keepsWriting(time.Second)
		}
		script(s)
	})
}

// copies returns the nodes of a site, or of all, that have the desktop's folder.
func (s stage) copies(site string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !within(site)(n) || !n.holds(s.d) })
}

func (s stage) waitsOnlyOn(nodes []cluster.Node, sites ...cluster.Site) {
	s.until("the ledgers list the right copies", 2*soon, func() bool {
		gotNodes, gotSites := s.d.waitingOn()
		return slices.Equal(gotNodes, nodes) && slices.Equal(gotSites, sites)
	})
	s.checkErasures()
}

// comesBack restores the desktop and boots it, which checks its disk.
func (s stage) comesBack() {
	require.NoError(s, s.wait(s.d.restore()))
	s.d.power(true)
	s.runsOn("", soon)
	s.rest()
}

func TestStandbysGoAtOnceAndTheDiskWhenItsTimeIsUp(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		const keep = 20 * time.Second
		require.NoError(s, s.wait(s.d.trash(keep)))
		require.ErrorIs(s, s.wait(s.d.move("a")), ledger.ErrDeleted)
		twin := s.create("ann", "b")
		s.waitsOnlyOn(nil)
		require.Zero(s, len(s.copies("a"))) //nolint:testifylint // a node takes too long to print
		s.staysStopped(keep / 2)
		require.Len(s, s.copies("b"), ledger.Replication, "it has the off-site copy")
		require.Len(s, s.copies("c"), ledger.Replication)
		require.False(s, twin.exists())
		s.until("the disk is gone", keep, func() bool { return len(s.copies("")) == 0 })
		s.rest()
		twin = s.create("ann", "b")
		s.until("the name is free", soon, twin.exists)
	})
}

func TestADeletedDiskOutlivesEveryNodeThatHeldIt(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		s.stormy = true
		require.NoError(s, s.wait(s.d.trash(week)))
		for _, n := range s.copies("c") {
			down := n.crashOnto(newNode(s.world, n.name).fs)
			s.run(s.failoverAfter + failoverWithin)
			down.heal()
			s.rest()
			s.stormy = true
		}
		s.comesBack()
	})
}

func TestADrainTakesADeletedDesktopAlongAndLeavesNoCopy(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		require.NoError(s, s.wait(s.d.trash(week)))
		s.command("c", ledger.StartDrain{To: []cluster.Site{"b"}})
		s.until("only b has it", 2*soon, func() bool { return s.d.record.Site == "b" && len(s.copies("b")) == len(s.copies("")) })
		require.NotNil(s, s.d.record.Deletion)
		s.comesBack()
	})
}

func TestCopiesThatWereOutOfReachAreListedUntilTheyAreErased(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		s.stormy = true
		peer := s.node(slices.DeleteFunc(s.d.record.Copies(), func(n cluster.Node) bool { return n == s.d.record.Host.Node })[0])
		keeper := s.copies("a")[0]
		peerDown, keeperDown, cut := peer.crash(), keeper.crash(), s.cut("b", "", bothWays)
		s.until("the peer is replaced", s.failoverAfter+failoverWithin, func() bool { return !slices.Contains(s.d.record.Copies(), peer.name) })
		s.command("c", ledger.Delete{Name: "ann"})
		s.waitsOnlyOn([]cluster.Node{keeper.name, peer.name}, "a", "b")
		peerDown.heal()
		s.waitsOnlyOn([]cluster.Node{keeper.name}, "a", "b")
		cut.heal()
		s.waitsOnlyOn([]cluster.Node{keeper.name}, "a")
		require.Equal(s, []*node{keeper}, s.copies(""))
		stuck := keeper.failDisk("nothing can be removed", func(op memfs.Op, path string) error {
			if op == memfs.OpRemove && strings.Contains(path, s.d.name) {
				return syscall.EIO
			}
			return nil
		})
		keeperDown.heal()
		s.until("the node is back", 2*soon, keeper.serving)
		s.run(soon)
		s.waitsOnlyOn([]cluster.Node{keeper.name}, "a")
		stuck.heal()
		s.waitsOnlyOn(nil)
		require.Empty(s, s.copies(""))
	})
}

func TestASiteThatWasCutOffErasesItsStandbyAfterTheNameIsUsedAgain(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		away := cluster.Site("a")
		if s.node("c/1").daemon.agent.State().Registrar("ann") == away {
			away = "b"
		}
		s.cut(string(away), "", bothWays)
		s.command("c", ledger.Delete{Name: "ann"})
		s.run(soon)
		s.until("the name is used again", soon, s.create("ann", "c").exists)
		require.NotEmpty(s, s.copies(string(away)))
	})
}

func TestDeletionsInAStormLoseNoDiskAndLeaveNoCopy(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		for range 6 {
			give := pick(s.world, s.d.restore, s.d.restore, s.d.erase,
				func() *order { return s.d.trash(week) },
				func() *order { return s.d.trash(s.between(0, soon)) },
				func() *order {
					return s.order(&order{site: "c", command: ledger.StartDrain{To: []cluster.Site{"a", "b"}}})
				},
			)
			s.after(s.between(0, soon), func() { give() })
		}
		fair := s.net.weather
		s.storm()
		s.net.weather = fair
		s.heal()
		s.until("the drain's order is answered", restWithin, func() bool {
			return !slices.ContainsFunc(s.orders, func(o *order) bool { return o.site != "" && !o.done })
		})
		s.command("c", ledger.EndDrain{})
		s.rest()
		for _, d := range s.desktops {
			if d.exists() && d.record.Deletion != nil {
				d.restore()
				s.rest()
				d.power(true)
			}
		}
		s.rest()
		for _, name := range names {
			if d := s.named(name); d != nil {
				d.remove()
			}
		}
	})
}

func TestADeletionByAClockThatIsBehindKeepsItsTime(t *testing.T) {
	play(t, func(s stage) {
		const keep = 20 * time.Second
		s.node("a/1").skew = -4 * week
		require.NoError(s, s.wait(s.d.trash(keep)))
		s.run(keep - time.Second)
		require.True(s, s.d.exists())
		s.until("the disk is gone", 2*soon, func() bool { return len(s.copies("")) == 0 })
	})
}

func TestClocksThatAreAheadOneAfterAnotherEraseNothing(t *testing.T) {
	play(t, func(s stage) {
		require.NoError(s, s.wait(s.d.trash(week)))
		for _, n := range s.site("a") {
			s.run(soon)
			n.skew = 4 * week
			s.run(soon)
			n.skew = 0
		}
		s.comesBack()
	})
}

func TestADeletionInACutoverAndARestoreInARepairLoseNoDisk(t *testing.T) {
	playWithStandbys(t, func(s stage) {
		s.stormy = true
		var deletion *order
		backups := s.backups()
		strike := func(n *node) {
			if f := s.strike(n, backups); f != nil {
				s.after(s.between(0, 2*s.failoverAfter), f.heal)
			}
		}
		s.aim(steps, func(n *node) {
			deletion = s.d.trash(week)
			strike(n)
		})
		s.d.move(pick(s.world, "a", "b"))
		s.until("it is deleted", restWithin, func() bool { return deletion != nil && deletion.done })
		require.NoError(s, deletion.err)
		strike(s.node(pick(s.world, s.d.record.Copies()...)))
		s.run(s.between(0, 2*s.failoverAfter))
		s.d.restore()
		s.run(s.between(0, soon))
		for _, n := range s.site(s.d.record.Site) {
			n.crash()
		}
		s.rest()
		s.comesBack()
	})
}

func TestNoStepOfAllOfASitesClocksErasesEarly(t *testing.T) {
	for name, skews := range map[string][2]time.Duration{"they go ahead": {0, 4 * week}, "they are put right": {-4 * week, 0}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				const keep = 40 * time.Second
				setClocks := func(skew time.Duration) {
					for _, n := range s.site("a") {
						n.skew = skew
					}
				}
				setClocks(skews[0])
				require.NoError(s, s.wait(s.d.trash(keep)))
				s.run(soon)
				setClocks(skews[1])
				s.run(keep / 4)
				s.stormy = true
				s.leader("a").crashDaemon().heal()
				s.run(keep / 2)
				require.True(s, s.d.exists())
				s.until("the disk is gone", keep, func() bool { return len(s.copies("")) == 0 })
				setClocks(0)
			})
		})
	}
}
