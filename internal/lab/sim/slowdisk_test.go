package sim

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// A slow disk excuses nothing, so in these scripts the world itself fails any stop or wait of over 500 ms.

const (
	dying = 5 * time.Second // for each sync

	noticedWithin = 15 * time.Second
)

func TestOneSlowDiskStallsNobody(t *testing.T) {
	for name, victim := range map[string]func(stage) *node{
		"host":   func(s stage) *node { return s.node("a/1") },
		"peer":   func(s stage) *node { return s.node("a/2") },
		"leader": func(s stage) *node { return s.leader("a") },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				victim(s).slowDisk(dying)
				s.keepsWriting(2 * dying)
				s.d.move("b")
				s.runsOn("b", soon)
				s.d.move("a")
				s.runsOn("a", 2*soon)
				s.keepsWriting(soon)
				s.neverRebooted()
			})
		})
	}
}

func TestADiskThatSlowsInACutoverCostsOneAttemptAtMost(t *testing.T) {
	for _, step := range []any{handoff.Prepared{}, handoff.Seal{}, handoff.Ready{}, handoff.Release{}, handoff.Open{}} {
		for _, victim := range []cluster.Node{"a/1", "b/1", "b/2"} {
			t.Run(fmt.Sprint(reflect.TypeOf(step).Name(), " ", victim), func(t *testing.T) {
				playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, 2, func(s stage) {
					s.when(step, func(packet) { s.node(victim).slowDisk(dying) })
					s.d.move("b")
					s.runsOn("b", dying)
					s.keepsWriting(time.Second)
					s.neverRebooted()
				})
			})
		}
	}
}

func TestAKeeperThatIsOnlySomewhatSlowerIsPassedOverOnceAnAttemptHasFailed(t *testing.T) {
	play(t, func(s stage) {
		s.slowSyncs = 0
		for name, ms := range map[cluster.Node]time.Duration{"b/1": 140, "b/2": 40, "b/3": 40} {
			s.node(name).diskDelay = ms * time.Millisecond
		}
		s.run(soon)
		require.False(s, s.node("b/2").daemon.agent.State().Ailing("b/1"))
		s.d.move("b")
		require.NotEqual(s, s.node("b/1"), s.runsOn("b", 2*soon))
		for _, n := range s.site("b") {
			n.diskDelay = 0
		}
	})
}

// aheadOfItsDisk has the host acknowledge writes that are on its peers' disks alone, and then write no more.
func (s stage) aheadOfItsDisk() (host *node, slow *fault) {
	host = s.node("a/1")
	slow = host.slowDisk(time.Minute)
	s.keepsWriting(soon)
	s.d.idle = true
	s.run(time.Second)
	return host, slow
}

func TestWritesThatOnlyThePeersHaveSyncedOutlive(t *testing.T) {
	t.Run("the host's daemon", func(t *testing.T) {
		play(t, func(s stage) {
			host, slow := s.aheadOfItsDisk()
			slow.heal()
			host.crashDaemon().heal()
			s.rest()
			s.neverRebooted()
		})
	})
	t.Run("the host's machine and one peer's disk", func(t *testing.T) {
		play(t, func(s stage) {
			s.stormy = true
			host, _ := s.aheadOfItsDisk()
			host.crash()
			s.node("a/2").crashOnto(memfs.New())
		})
	})
}

func TestAWriteWaitsWhileOnlyOnePeerCanSyncIt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/1").slowDisk(dying)
		s.node("a/2").slowDisk(dying)
		s.run(time.Second)
		writes := s.d.writes
		s.run(time.Second)
		require.Equal(s, writes, s.d.writes)
	})
}

func TestOnePeersOpenPassesNoOwnership(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		lose[handoff.Open](s, to("b/3"))
		lose[handoff.Poll](s)
		s.when(handoff.Ready{}, func(packet) { s.node("b/1").slowDisk(dying) })
		s.d.move("b/1")
		next[handoff.Opened](s)
		s.run(maxSync)
		s.staysStopped(time.Second)
	})
}

// loseDatagrams loses three in ten of the node's, but for heartbeats, so that the site never takes it for silent.
func (n *node) loseDatagrams() *fault {
	return n.w.begin("a port loses datagrams", n.w.net.listen(func(p packet) bool {
		_, heartbeat := p.msg.(site.Heartbeat)
		return p.from.Node == n.name && laneOf(p.msg) == datagram && !heartbeat && n.w.chance(0.3)
	}))
}

func (s stage) ailment(name cluster.Node) ledger.Ailment {
	return s.node("a/3").daemon.agent.State().Nodes[name].Ailment
}

func TestAnAilingNodeIsGivenNothingNewUntilItRecovers(t *testing.T) {
	for cause, begin := range map[ledger.Cause]func(*node) *fault{
		ledger.SlowDisk: func(n *node) *fault { return n.slowDisk(300 * time.Millisecond) },
		ledger.Lossy:    (*node).loseDatagrams,
	} {
		t.Run(string(cause), func(t *testing.T) {
			playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
				sick := s.node("a/4") // which has least
				fault := begin(sick)
				s.until("the site notices", noticedWithin, func() bool { return s.ailment(sick.name).Cause == cause })
				require.False(s, s.ailment(sick.name).Shared)
				bob := s.create("bob", "a")
				s.until("bob runs", soon, func() bool { return bob.running() != nil })
				require.NotContains(s, bob.record.Copies(), sick.name)
				require.Zero(s, s.ailment("a/2"))

				fault.heal()
				s.until("its standing returns", 2*noticedWithin, func() bool { return s.ailment(sick.name).Cause == "" })
				cy := s.create("cy", "a")
				s.rest()
				require.Contains(s, cy.record.Copies(), sick.name)
			})
		})
	}
}

func TestALeaderWithALossyPortHandsOver(t *testing.T) {
	play(t, func(s stage) {
		leader := s.leader("a")
		leader.loseDatagrams()
		s.until("another node leads", noticedWithin, func() bool { return s.leader("a") != leader })
		s.keepsWriting(soon)
	})
}

func TestADiskThatStaysSlowIsDrainedAndItsCopiesGoElsewhere(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		slow := s.node("a/1").slowDisk(dying)
		s.until("its copy is replaced", time.Minute, func() bool { return !slices.Contains(s.d.record.Copies(), "a/1") })
		s.neverRebooted()
		slow.heal()
		s.until("the drain ends", noticedWithin, func() bool { return len(s.node("a/3").daemon.agent.State().Drains) == 0 })
	})
}

func TestSlowDisksEverywhereRaiseAnAlarmAndMoveNothing(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.stormy = true
		was := s.d.record
		for _, n := range s.site("a") {
			n.slowDisk(300 * time.Millisecond)
			s.run(time.Second) // so the first stands out for a while
		}
		s.keepsWriting(time.Minute)
		for _, n := range s.site("a") {
			require.Equal(s, ledger.SlowDisk, s.ailment(n.name).Cause)
			require.True(s, s.ailment(n.name).Shared)
		}
		require.Equal(s, was.Replicas, s.d.record.Replicas)
		require.Empty(s, s.d.record.Moves)
	})
}
