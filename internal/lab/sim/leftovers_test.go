package sim

import (
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// The world itself fails a folder that is left.
func TestADamagedReplicaOfAStandbyThatIsGivenUpIsRemoved(t *testing.T) {
	play(t, func(s stage) {
		s.tour("b")
		s.stormy = true
		n, emptying := s.node("a/3"), false
		n.failDisk("nothing can be removed", func(op memfs.Op, name string) error {
			if op == memfs.OpRemove && path.Ext(name) == ".seg" {
				emptying = true
				return syscall.EIO
			}
			return nil
		})
		n.damageStore(s.d).heal()
		s.until("the standby is being emptied", soon, func() bool { return emptying })
		s.until("it is given up", 2*soon, func() bool { return len(s.record("a/3").Replicas) == 0 })
	})
}

func TestASourceWhoseReplicaIsWipedInDoubtKeepsNoCheckpointOfThat(t *testing.T) {
	play(t, func(s stage) {
		s.keepsWriting(soon)
		s.stormy = true
		s.atStep(handoff.Release{}, "b/1")
		unheard, spread := lose[handoff.Verdict](s), see[copies.Checkpoint](s, from("a/1"))
		s.runsOn("b/1", soon)
		source := s.node("a/1")
		left := source.daemon.agent.Replica(s.d.name).Tree().Root()
		source.damageStore(s.d).heal()
		s.run(soon)
		unheard.stop()
		s.rest()
		for _, p := range spread.packets {
			require.Equal(s, left, p.msg.(copies.Checkpoint).Checkpoint.Root)
		}
	})
}

func TestAnErasedFolderThatIsPutBackUnderARunningDaemonIsRemoved(t *testing.T) {
	play(t, func(s stage) {
		n := s.node("a/2")
		old := n.backup()
		s.d.remove()
		s.rest()
		n.putBackLive(old)
	})
}
