package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// The traps are faults that a simpler protocol than that of docs/dev/ownership.md would get wrong. In each, a move to b/1 has b/2 and b/3 as its peers.

// READY is lost, the source resumes and then dies. It boots at the source. The verified image never runs.
func TestTrap01StaleImage(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle = true
		ready := lose[handoff.Ready](s)
		lose[handoff.Inquiry](s, from("a/1"))
		s.d.move("b/1")
		s.first(ready)
		s.runsOn("a/1", handoff.MaxFreeze)
		require.Len(s, s.node("b/1").guests, 1, "the destination holds a verified image")
		s.node("a/1").crash()
		s.failsOver("a")
	})
}

// The move succeeds, and the new host dies. It boots at the destination. The source's image never runs.
func TestTrap02StaleStandby(t *testing.T) {
	play(t, func(s stage) {
		lose[handoff.Verdict](s)
		s.d.move("b/1")
		s.runsOn("b/1", soon)
		s.run(200 * time.Millisecond)
		s.node("b/1").crash()
		s.failsOver("b")
		require.Len(s, s.node("a/1").guests, 1, "the source still holds its image")
	})
}

// sayNo gives the source a NO for the desktop's present epoch from the node's present incarnation.
func (s stage) sayNo(node cluster.Node) {
	s.net.deliver(packet{s.node(node).daemon.self, s.node("a/1"), handoff.No{ID: handoff.ID{Desktop: s.d.name, Epoch: s.d.epoch}}})
}

// The new host restarts on an empty disk and says NO. The source stays paused.
func TestTrap03ForgetfulHost(t *testing.T) {
	play(t, func(s stage) {
		lose[handoff.Verdict](s)
		s.d.move("b/1")
		s.runsOn("b/1", soon)
		s.sayNo("b/1")
		s.node("b/1").crashOnto(memfs.New()).heal()
		s.sayNo("b/1")
		s.failsOver("b")
		require.True(s, s.node("a/1").guests[0].Paused())
	})
}

// A peer logs OPEN, restarts on an old disk and says NO, as does the other. The source stays paused.
func TestTrap04ForgetfulPeer(t *testing.T) {
	play(t, func(s stage) {
		lose[handoff.Verdict](s)
		lose[handoff.Open](s, to("b/3"))
		s.d.move("b/1")
		next[handoff.Ready](s)
		old := s.node("b/2").backup()
		s.runsOn("b/1", soon)
		s.stormy = true // the desktop's writes wait for its peers
		s.sayNo("b/3")
		s.node("b/2").crashOnto(old).heal()
		s.sayNo("b/2")
		s.run(soon)
		s.runsOn("b/1", 0)
		require.True(s, s.node("a/1").guests[0].Paused())
	})
}

// OPEN arrives after both peers have said NO. No replica logs it, and the verdict is STAYED.
func TestTrap05LateOpen(t *testing.T) {
	play(t, func(s stage) {
		open, opened := lose[handoff.Open](s), see[handoff.Opened](s)
		lose[handoff.Inquiry](s)
		s.d.move("b/1")
		epoch := s.first(open).msg.(handoff.Open).Epoch
		pause := s.node("b/1").pause()
		s.runsOn("a/1", handoff.MaxFreeze)
		lose[round](s)

		open.stop()
		pause.heal()
		s.replay(open)
		s.run(2 * maxSync)
		for _, n := range s.site("b") {
			require.Less(s, n.daemon.agent.Replica(s.d.name).Stamp().Opened, epoch)
		}
		s.node("b/1").crash()
		s.until("the verdict", soon, func() bool { return s.record("b/2").Closed(epoch) })
		require.Equal(s, ledger.Away, s.record("b/2").Presence)
		require.Empty(s, opened.packets)
	})
}

// The destination runs and is cut off, and the source waits or dies. The source's site starts nothing.
func TestTrap06LostAnswer(t *testing.T) {
	for name, sourceDies := range map[string]bool{"source waits": false, "source dies": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.d.move("b/1")
				s.runsOn("b/1", soon)
				if s.cut("b", "", bothWays); sourceDies {
					s.node("a/1").crash()
				}
				s.keepsWriting(3 * s.failoverAfter)
				require.NotNil(s, s.record("a/2").Attempt)
				s.runsOn("b/1", 0)
				s.neverRebooted()
			})
		})
	}
}

// The request for a verdict overtakes M2's. M2 refuses.
func TestTrap07OvertakenPrepare(t *testing.T) {
	play(t, func(s stage) {
		prepare := lose[handoff.Prepare](s)
		s.d.move("b/1")
		late := s.first(prepare)
		epoch := late.msg.(handoff.Prepare).Epoch
		s.until("the destination hears the inquiry", soon, func() bool { return s.record("b/1").Highest >= epoch })

		prepared, declined := see[handoff.Prepared](s), see[handoff.Decline](s)
		s.net.deliver(late)
		s.run(time.Second)
		require.Len(s, declined.packets, 1)
		require.Empty(s, prepared.packets)
	})
}

// READY, RELEASE and NO are replayed in the next attempt. All are ignored.
func TestTrap08Retry(t *testing.T) {
	play(t, func(s stage) {
		ready, release, no := see[handoff.Ready](s), see[handoff.Release](s), see[handoff.No](s)
		open := lose[handoff.Open](s)
		s.d.move("b/1")
		s.first(no)
		s.runsOn("a/1", handoff.MaxFreeze)
		next[handoff.Prepared](s)
		for _, w := range []*watch{ready, release, no, open} {
			w.stop()
		}

		// The old READY releases nothing, and the old RELEASE opens nothing.
		newReady, newRelease, newOpen := lose[handoff.Ready](s), lose[handoff.Release](s), see[handoff.Open](s)
		s.first(newReady)
		s.replay(ready, release)
		s.run(maxSync)
		require.Empty(s, newRelease.packets)
		require.Empty(s, newOpen.packets)

		// Once the source has released, the old NOs do not resume it.
		newReady.stop()
		s.first(newRelease)
		s.stormy = true
		s.replay(no)
		s.staysStopped(time.Second)
	})
}

// A moves to B, and B to C or back, before A has the verdict. B answers MOVED. A takes the desktop back only after that.
func TestTrap09MovingOn(t *testing.T) {
	moveUnheard := func(s stage) *watch {
		verdicts := lose[handoff.Verdict](s, to("a"))
		s.d.move("b")
		s.runsOn("b", soon)
		return verdicts
	}
	onward := func(s stage, site cluster.Site) {
		s.order(&order{site: "b", command: ledger.RequestMove{Name: s.d.name, ID: "onward", To: site}})
	}
	t.Run("to a third site", func(t *testing.T) {
		play(t, func(s stage) {
			verdicts := moveUnheard(s)
			onward(s, "c")
			s.runsOn("c", soon)
			s.run(time.Second)
			verdicts.stop()
			require.True(s, next[handoff.Verdict](s, to("a")).Moved)
		})
	})
	t.Run("back again", func(t *testing.T) {
		play(t, func(s stage) {
			verdicts := moveUnheard(s)
			onward(s, "a")
			s.run(2 * soon)
			s.runsOn("b", 0)
			verdicts.stop()
			s.runsOn("a", 2*soon)
			s.neverRebooted()
		})
	})
}

// A host sleeps past its lease, is replaced, and wakes. Its process ends, and its writes are refused.
func TestTrap10Sleeper(t *testing.T) {
	play(t, func(s stage) {
		sleeper, old := s.node("a/1"), s.d.last
		pause := sleeper.pause()
		s.failsOver("a")

		var answer error
		sleeper.daemon.post(func() {
			sleeper.daemon.agent.Write(s.d.name, old.epoch, []store.Block{{Hash: page.Zero}}, false, func(err error) { answer = err })
		})
		s.run(time.Second)
		pause.heal()
		s.run(soon)
		require.ErrorIs(s, answer, replica.ErrFenced)
		require.True(s, old.Exited())
	})
}

// A failover follows an abandoned attempt, or a move. No epoch runs twice.
func TestTrap11EpochClash(t *testing.T) {
	play(t, func(s stage) {
		ready := lose[handoff.Ready](s)
		s.d.move("b/1")
		abandoned := s.first(ready).msg.(handoff.Ready).Epoch
		s.runsOn("a/1", handoff.MaxFreeze).crash()
		s.failsOver("a")
		require.Greater(s, s.d.epoch, abandoned)

		ready.stop()
		s.runsOn("b/1", soon).crash()
		moved := s.d.epoch
		s.failsOver("b")
		require.Greater(s, s.d.epoch, moved)
	})
}

// failoverWaitsForTheHost unplugs a/1, whose disk alone has every write, and ends all other loss of messages.
func (s stage) failoverWaitsForTheHost() {
	unplugged := s.node("a/1").unplug()
	s.net.taps = nil
	s.run(soon)
	s.staysStopped(3 * s.failoverAfter)
	require.True(s, s.record("a/3").Recovering())
	unplugged.heal()
	s.failsOver("a/1")
}

// One peer lags, the other is wiped, and the host is unreachable. The failover waits for the host's disk.
func TestTrap12LaggingPeer(t *testing.T) {
	t.Run("failover waits for the host's disk", func(t *testing.T) {
		play(t, func(s stage) {
			s.stormy = true
			lose[replica.Message](s, to("a/3"))
			s.keepsWriting(time.Second)
			lose[replica.Message](s, to("a/2"))
			s.node("a/2").crashOnto(memfs.New()).heal()
			s.until("the wiped peer joins", soon, s.node("a/2").serving)
			s.failoverWaitsForTheHost()
		})
	})
	t.Run("a peer with a gap acknowledges nothing after it", func(t *testing.T) {
		play(t, func(s stage) {
			lost := lose[replica.Append](s, to("a/3"))
			gap := s.first(lost).msg.(replica.Append)
			lost.stop()
			acks := see[replica.Appended](s, from("a/3"))
			s.keepsWriting(time.Second)
			require.NotEmpty(s, acks.packets)
			for _, p := range acks.packets {
				ack := p.msg.(replica.Appended)
				require.False(s, ack.Session == gap.Session && ack.Seq >= gap.Seq)
			}
		})
	})
	t.Run("a lagging destination peer holds back READY", func(t *testing.T) {
		play(t, func(s stage) {
			s.d.move("b/1")
			next[handoff.Prepared](s)
			ready := see[handoff.Ready](s)
			lose[replica.Append](s, to("b/3"))
			s.until("the pause", soon, func() bool { return s.d.running() == nil })
			s.runsOn("a/1", handoff.MaxFreeze)
			require.Empty(s, ready.packets)
		})
	})
}

// All three nodes restart, one on an old disk. Every acknowledged write is back.
func TestTrap13PowerCut(t *testing.T) {
	for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
		t.Run("old disk on "+string(name), func(t *testing.T) {
			play(t, func(s stage) {
				old := s.node(name).backup()
				s.create("bob", "a")
				s.keepsWriting(time.Second)
				for _, n := range s.site("a") {
					n.crash()
				}
				s.node(name).crashOnto(old)
				s.heal()
				s.failsOver("a")
			})
		})
	}
}

// The poll races RELEASE. Memory survives either verdict. RELEASE wins one play in ten, so it takes many to be sure of both.
func TestTrap14PollMeetsRelease(t *testing.T) {
	var moved, stayed atomic.Bool
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, max(*plays, 120), func(s stage) {
		s.stormy = true
		release, poll := lose[handoff.Release](s), lose[handoff.Poll](s)
		s.d.move("b/1")
		s.first(poll)
		s.net.taps = nil
		s.after(s.between(0, 5*time.Millisecond), func() { s.replay(release) })
		s.after(s.between(0, 5*time.Millisecond), func() { s.replay(poll) })
		if s.runsOn("", soon).site == "b" {
			moved.Store(true)
		} else {
			stayed.Store(true)
		}
		s.neverRebooted()
	})
	require.True(t, *replay || moved.Load() && stayed.Load(), "each verdict must win in some run")
}

// A ledger's leader dies in the freeze. No lease lapses, and the freeze is within 500 ms.
func TestTrap15LeaderDiesInTheFreeze(t *testing.T) {
	for _, site := range []cluster.Site{"a", "b"} {
		t.Run("at "+string(site), func(t *testing.T) {
			play(t, func(s stage) {
				follower := func(site cluster.Site) string {
					if s.leader(site) == s.site(site)[0] {
						return string(site) + "/2"
					}
					return string(site) + "/1"
				}
				s.d.move(follower("a"))
				s.rest()
				leader := s.leader(site)
				s.d.move(follower("b"))
				s.arrivesDespiteTheDeathOf(leader)
			})
		})
	}
}

// With a node to spare, the move must arrive though the leader stays dead, whether or not that was to be a replica.
func TestTrap15LeaderOfALargerSiteDiesInTheFreeze(t *testing.T) {
	playOn(t, config{sites: []int{3, 4}, failoverAfter: shortFailover}, 4**plays, func(s stage) {
		leader := s.leader("b")
		host := pick(s.world, slices.DeleteFunc(slices.Clone(s.site("b")), func(n *node) bool { return n == leader })...)
		s.d.move(string(host.name))
		s.arrivesDespiteTheDeathOf(leader)
	})
}

// arrivesDespiteTheDeathOf crashes a leader in the freeze of the move to b that is under way.
func (s stage) arrivesDespiteTheDeathOf(leader *node) {
	s.until("the pause", soon, func() bool { return s.d.running() == nil })
	s.run(s.between(0, 2*maxRoundTrip))
	leader.crash()
	s.keepsWriting(2 * soon)
	s.runsOn("b", 0)
	require.Zero(s, s.d.lapses)
	require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze)
}

// The host's copies of RELEASE are lost, and a peer dies. The freeze is within 500 ms.
func TestTrap16LostRelease(t *testing.T) {
	play(t, func(s stage) {
		s.net.wanLoss = 0.02
		lose[handoff.Release](s, from("a/1"), to("b/1"))
		s.d.move("b/1")
		epoch := next[handoff.Ready](s).Epoch
		s.node("b/2").crash()
		s.runsOn("b/1", handoff.MaxFreeze)
		require.Equal(s, epoch, s.d.epoch)
		require.LessOrEqual(s, s.d.longest, handoff.MaxFreeze)
	})
}

// The source's site is cut off in pre-copy, and its host dies. The site fails over alone.
func TestTrap17LongPrecopy(t *testing.T) {
	play(t, func(s stage) {
		rounds := lose[converged](s)
		s.d.move("b")
		s.first(rounds)
		s.cut("a", "", bothWays)
		s.node("a/1").crash()
		s.failsOver("a")
		s.keepsWriting(time.Second)

		rounds.stop()
		s.heal()
		s.runsOn("b", soon)
	})
}
