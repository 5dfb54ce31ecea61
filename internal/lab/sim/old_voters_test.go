package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// unmark stops a daemon, and leaves its machine up without the marks that would show its files to be old.
func unmark(n *node) *fault {
	f := n.crashDaemon()
	n.w.must(n.ram.RemoveAll("marks"))
	return f
}

func TestTwoVotersThatForgetADepartureRunNoStaleCopy(t *testing.T) {
	reboot := (*node).crash
	for name, c := range map[string]struct {
		third cluster.Node
		stop  func(*node) *fault
	}{
		"the third is a peer":             {"a/3", reboot},
		"the third has its process":       {"a/1", reboot},
		"their machines stay up":          {"a/3", unmark},
		"they stay up beside its process": {"a/1", unmark},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
				s.stormy = true
				s.cut(string(c.third), "", bothWays)
				s.run(soon)
				old := s.snapshots()
				s.run(s.failoverAfter + failoverWithin)
				s.node("a/2").daemon.agent.Propose(ledger.RequestMove{Name: s.d.name, ID: "away", To: "b"}, nil)
				s.runsOn("b", 2*soon)
				s.keepsWriting(soon)
				for _, n := range s.site("a") {
					if n.name != c.third {
						c.stop(n)
						n.fs = old[n]
					}
				}
				s.run(soon) // which the restore takes
				s.heal()
				heal := s.silence("b")
				s.run(2 * soon) // the world fails if it runs twice
				heal()
				s.until("the stale copy is given up", restWithin, func() bool { return s.record(c.third).Presence == ledger.Away })
				s.doubtful = true // it stays aside
			})
		})
	}
}

func TestANonVoterThatReturnsDuringAReviewRunsNoStaleCopy(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: 20 * time.Second}, *plays, func(s stage) {
		s.tour("a/4")
		s.stormy = true
		away := s.cut("a/4", "", bothWays)
		s.run(soon)
		old := s.snapshots()
		s.failsOver("a")
		s.d.move("b")
		s.runsOn("b", 2*soon)
		heal := s.silence("b")
		var faults []*fault
		for _, n := range s.site("a")[:3] {
			faults = append(faults, n.crashOnto(old[n]))
		}
		for _, f := range faults {
			f.heal()
		}
		s.run(soon)
		away.heal()
		s.run(2 * soon) // the world fails if it runs twice
		heal()
		s.until("the stale copy is given up", restWithin, func() bool { return s.record("a/4").Presence == ledger.Away })
		s.doubtful = true // it stays aside
	})
}

// It returns too late for their census, and before they have joined.
func TestANonVoterThatReturnsAsOldVotersElectALeaderRunsNoStaleCopy(t *testing.T) {
	for name, c := range map[string]struct {
		putReviewOff func(stage) (heal func())
		sync         time.Duration
	}{
		"a write that was in flight": {func(s stage) func() { return s.silence("b") }, 0},
		"its process":                {func(s stage) func() { return lose[directory.NameList](s).stop }, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{4, 3}, failoverAfter: 20 * time.Second}, 3**plays, func(s stage) {
				s.tour("a/4")
				s.stormy = true
				away := s.cut("a/4", "", bothWays)
				s.run(soon)
				old := s.snapshots()
				s.failsOver("a")
				s.d.move("b")
				s.runsOn("b", 2*soon)
				heal := c.putReviewOff(s)
				voters := s.site("a")[:3]
				var faults []*fault
				for _, n := range voters {
					faults, n.fs = append(faults, unmark(n)), old[n]
				}
				for _, f := range faults {
					f.heal()
				}
				for _, n := range voters {
					n.slowDisk(c.sync) // which puts their joins off
				}
				s.until("they have a leader", 2*soon, func() bool { return voters[0].daemon != nil && voters[0].daemon.agent.Leader() != "" })
				away.heal()
				s.run(2 * soon) // the world fails if it runs twice
				heal()
				s.until("the stale copy is given up", restWithin, func() bool { return s.record("a/4").Presence == ledger.Away })
				s.doubtful = true // it stays aside
			})
		})
	}
}

func TestADesktopKeepsItsMemoryWhileTheOtherVotersRebootTogether(t *testing.T) {
	for name, release := range map[string]func(s stage, heal func()){
		"the other site answers": func(_ stage, heal func()) { heal() },
		"an operator's word":     func(s stage, _ func()) { s.saysNotRestored("a") },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withListeners, *plays, func(s stage) {
				s.stormy = true
				s.node("a/2").crash()
				s.node("a/3").crash()
				s.heal()
				heal := s.silence("b")
				defer heal()
				s.run(2 * soon)
				require.ErrorContains(s, s.state("a").ErrIfMayBeStale(s.record("a/1")), "waits for b")
				require.False(s, s.node("a/1").daemon.agent.Hosting(s.d.name).Running)
				release(s, heal)
				s.runsOn("a/1", restWithin)
				s.keepsWriting(soon)
				s.neverRebooted()
			})
		})
	}
}

func TestAWaitForAReviewIsOneStallThoughItsDaemonRestarts(t *testing.T) {
	playOn(t, withListeners, *plays, func(s stage) {
		s.stormy = true
		s.node("a/2").crash()
		s.node("a/3").crash()
		s.heal()
		heal := s.silence("b")
		defer heal()
		s.run(2 * soon)
		s.node("a/1").crashDaemon().heal()
		s.run(soon)
		agent, before := s.node("a/1").daemon.agent, len(s.record("a/1").Stalls)
		agent.Stalled(2*soon, "the daemon was down") // as a node does, by the age of its guests' leases
		agent.Write(s.d.name, agent.Hosting(s.d.name).Epoch, nil, false, func(error) {})
		s.run(soon)
		heal()
		s.runsOn("a/1", restWithin)
		s.keepsWriting(soon)
		stalls := s.record("a/1").Stalls[before:]
		require.Len(s, stalls, 1)
		require.Contains(s, stalls[0].Cause, "waited for other sites to confirm it")
		require.Greater(s, stalls[0].Length, 3*soon)
	})
}

func TestAVoterWhoseMarksWereRemovedEarlierRestartsBesideOneThatIsDown(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.must(s.node("a/2").ram.RemoveAll("marks"))
		s.keepsWriting(2 * soon)
		s.node("a/3").crash()
		s.node("a/2").crashDaemon().heal()
		s.run(soon)
		s.runsOn("a/1", soon)
		s.keepsWriting(soon)
	})
}
