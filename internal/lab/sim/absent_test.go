package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// staysDown lets a failover's time pass, in which the desktop must not boot. It must once the faults have ended.
func (s stage) staysDown() {
	s.stormy = true
	s.run(2*s.failoverAfter + failoverWithin)
	s.neverRebooted()
}

func TestAVoterThatCrashesWhileAnotherIsDownWaitsForThatOne(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/3").crash()
		s.keepsWriting(time.Second)
		s.node("a/1").crash().heal()
		s.staysDown()
		require.Equal(s, []cluster.Node{"a/3"}, s.node("a/1").daemon.agent.Awaited())
	})
}

func TestADesktopWaitsForAReplicaThatDoesNotReturnFromAPowerCut(t *testing.T) {
	playOn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.tour("a/4")
		s.run(soon)
		s.node("a/4").crash()
		for _, n := range s.site("a")[:3] {
			n.crash().heal()
		}
		s.staysDown()
		require.True(s, s.record("a/1").Recovering())
	})
}

// leaves stops a/2 cleanly while a/3 is down, so that a/1 has its note. The desktop's host is a/1.
func (s stage) leaves(then func(*node) *fault) (n *node, stopped, absent *fault) {
	s.stormy = true
	n, absent = s.node("a/2"), s.node("a/3").crashDaemon()
	s.keepsWriting(soon)
	stopped = n.shutDown(func() *fault { return then(n) })
	s.until("it has stopped", soon, func() bool { return n.daemon == nil })
	return n, stopped, absent
}

func TestASiteGoesOnAfterAPlannedRebootWhileAVoterIsDown(t *testing.T) {
	play(t, func(s stage) {
		n, stopped, _ := s.leaves((*node).crash)
		for range 2 {
			s.run(soon)
			stopped.heal()
			s.until("it is back", soon, n.serving)
			s.keepsWriting(soon)
			stopped = n.shutDown(n.crash)
		}
		s.neverRebooted()
	})
}

func TestBothDaemonsThatAreUpMayRestartAtOnce(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.node("a/3").crash()
		s.keepsWriting(soon)
		a, b := s.node("a/1"), s.node("a/2")
		first, second := a.shutDown(a.crashDaemon), b.shutDown(b.crashDaemon)
		s.run(2 * time.Second)
		first.heal()
		second.heal()
		s.keepsWriting(soon)
		s.neverRebooted()
	})
}

func TestANoteDoesNotVouchForAnOlderDisk(t *testing.T) {
	play(t, func(s stage) {
		old := s.node("a/2").backup()
		n, stopped, _ := s.leaves(func(n *node) *fault { return n.crashOnto(old) })
		stopped.heal()
		s.run(soon)
		require.False(s, n.serving())
	})
}

// The disk goes back to a snapshot from while the node was off, and has promised more since.
func TestANoteIsVoidOnceItsWriterHasStartedAgain(t *testing.T) {
	for name, then := range map[string]func(*node) *fault{"a reboot": (*node).crash, "a daemon's restart": (*node).crashDaemon} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				notes := see[consensus.Leaving](s)
				n, stopped, absent := s.leaves(then)
				snapshot := n.backup()
				away := s.node("a/1").unplug()
				stopped.heal()
				absent.heal()
				s.run(time.Second)
				require.False(s, n.serving(), "its note has not been taken back")
				away.heal()
				s.until("it is back", soon, n.serving)
				s.replay(notes)
				away = s.node("a/1").unplug()
				s.until("the other two go on", 2*soon, func() bool { return n.daemon.agent.State().Nodes["a/1"].Health == ledger.Down })
				s.node("a/3").crashDaemon()
				n.crashOnto(snapshot).heal()
				away.heal()
				s.run(soon)
				require.False(s, n.serving())
			})
		})
	}
}
