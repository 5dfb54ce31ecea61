package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// betweenDaemons is ample for a service manager to start the next.
const betweenDaemons = 100 * time.Millisecond

// restarts stops a node's daemon by the given means, starts the next, and returns the longest wait for a write.
func (s stage) restarts(n *node, stop func(then func() *fault) *fault) time.Duration {
	var stopped *fault
	stopped = stop(func() *fault {
		s.after(betweenDaemons, func() { stopped.heal() })
		return n.crashDaemon()
	})
	return s.longestWait(soon)
}

// The host leads in some of these turns, and has a vote in all.
func TestAPlannedRestartOfADaemonHoldsNoWrite(t *testing.T) {
	for _, first := range []cluster.Node{"a/1", "a/2", "a/3"} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			play(t, func(s stage) {
				s.stormy = true
				for _, name := range []cluster.Node{first, "a/1", "a/2", "a/1"} {
					n := s.node(name)
					require.LessOrEqual(s, s.restarts(n, n.shutDown), handoff.MaxFreeze, name)
				}
				s.neverRebooted()
			})
		})
	}
}

func TestALeaderThatIsToldToStopLeavesAnother(t *testing.T) {
	play(t, func(s stage) {
		old := s.leader("a")
		old.shutDown(old.crashDaemon)
		s.until("it has stopped", soon, func() bool { return old.daemon == nil })
		for _, n := range s.site("a") {
			require.True(s, n == old || n.daemon.agent.Leader() != old.name)
		}
	})
}

// That is how a daemon of the last release stops.
func TestALeadersNextDaemonWaitsForNoElectionTimer(t *testing.T) {
	play(t, func(s stage) {
		n := s.leader("a")
		n.crashDaemon().heal()
		s.until("it is back", 400*time.Millisecond, n.serving)
	})
}

func TestANewDaemonOpensItsOwnDesktopsDiskBeforeAnothersCopy(t *testing.T) {
	play(t, func(s stage) {
		other := s.create("abe", "a") // which comes first by name
		s.settle()
		n := s.d.last.node
		require.NotEqual(s, n, other.last.node)
		n.crashDaemon().heal()
		has := func(d *desktop) bool { return n.serving() && n.daemon.agent.Replica(d.name) != nil }
		s.until("it has the copy", soon, func() bool { return has(other) })
		require.True(s, has(s.d))
	})
}
