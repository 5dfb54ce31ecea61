package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// losesTwoDisks has a/3 miss all writes from some time before a backup, and then restores the other two nodes in a power cut.
func losesTwoDisks(lag time.Duration, restore func(n *node, old *memfs.FS)) (alarmed bool, err error) {
	var s stage
	err = simulate(1, nil, func(w *world) {
		w.build(config{sites: []int{3, 3}, failoverAfter: time.Minute, think: 60 * time.Millisecond})
		w.rest()
		s = stage{w, w.create("ann", "a")}
		s.rest()
		s.stormy = true
		s.keepsWriting(soon)
		s.node("a/3").crash()
		s.run(lag)
		old := map[*node]*memfs.FS{}
		for _, n := range s.site("a")[:2] {
			old[n] = n.fs.Snapshot()
			old[n].Crash(s.rand)
		}
		s.keepsWriting(2 * soon)
		s.powerCut("a", func(n *node) {
			if old[n] != nil {
				restore(n, old[n])
			}
		})
		s.rest()
		s.keepsWriting(soon)
	})
	return !s.d.record.Doubted.IsZero(), err
}

func fromSnapshot(n *node, old *memfs.FS) { n.fs = old }

func TestABootFromTwoRestoredDisksAfterAPowerCutRaisesAnAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		lag     time.Duration
		restore func(*node, *memfs.FS)
	}{
		"data folders":          {0, func(n *node, old *memfs.FS) { n.w.copyBack(n.fs, old, dataDir) }},
		"only the desktops":     {0, func(n *node, old *memfs.FS) { n.w.copyBack(n.fs, old, desktopsDir) }},
		"snapshots of the disk": {30 * time.Second, fromSnapshot},
	} {
		t.Run(name, func(t *testing.T) {
			alarmed, err := losesTwoDisks(c.lag, c.restore)
			require.ErrorContains(t, err, "C3")
			require.True(t, alarmed)
		})
	}
}

func TestTwoDisksThatArePutBackWhileTheThirdLagsAreNoticed(t *testing.T) {
	alarmed, err := losesTwoDisks(0, fromSnapshot)
	breaksOnly(t, err, "C3")
	openbug.Shows(t, "two-old-disks-boot-unnoticed", func(t openbug.T) { require.True(t, err == nil || alarmed, "with no alarm: %v", err) })
}

func TestAPowerCutThatOneNodeOutlastsRaisesNoAlarm(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.run(soon)
		s.node("a/1").crash()
		s.node("a/2").crash()
		s.run(time.Minute)
		s.powerCut("a", func(*node) {})
		s.rest()
		require.Zero(s, s.d.record.Doubted)
	})
}

func TestAnOperatorsWordFreesNoDesktopOfASiteThatIsBackOnCopies(t *testing.T) {
	play(t, func(s stage) {
		s.command("a", ledger.SetPower{Name: s.d.name}) // so that the restore loses no write
		s.rest()
		s.powerCut("a", func(n *node) { n.w.copyBack(n.fs, n.fs.Snapshot(), dataDir) })
		s.cut("c", "", bothWays)
		s.run(2 * soon)
		agent := s.node("a/1").daemon.agent
		var refusal error
		agent.Propose(ledger.Vouch{Round: agent.State().Directory.Review.Round}, func(err error) { refusal = err })
		s.run(soon)
		require.ErrorIs(s, refusal, ledger.ErrOvertaken)
		require.True(s, s.record("a/1").Held)
	})
}
