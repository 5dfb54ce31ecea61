package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAHostPutBackWithItsMarksLosesNoWriteWhileItsCurrentPeerIsSilent(t *testing.T) {
	restored := false
	err := simulate(1, io.Discard, func(w *world) {
		w.build(config{sites: []int{3, 3}, failoverAfter: shortFailover, think: 60 * time.Millisecond, snapshotEvery: 1 << 20})
		w.rest()
		s := stage{w, w.create("ann", "a")}
		s.rest()
		host := s.runsOn("a/1", 0)
		s.stormy = true
		old, ram := host.backup(), host.ram.Clone()
		lose[replica.Append](s, to("a/2"))
		s.keepsWriting(300 * time.Millisecond)
		s.d.idle = true
		s.run(100 * time.Millisecond)
		silence, down := s.node("a/3").pause(), host.putBack(old, desktopsDir)
		host.ram, s.net.taps, restored = ram, nil, true
		down.heal()
		s.run(soon)
		s.d.idle = false
		s.run(soon)
		silence.heal()
		s.finish()
	})
	require.True(t, restored, err)
	openbug.Shows(t, "marks-go-back-too", func(t openbug.T) { require.NoError(t, err) })
}

func TestASiteThatIsRestoredWithinOneEpochSaysThatItsDesktopWentBack(t *testing.T) {
	marked := false
	require.NoError(t, simulate(1, io.Discard, func(w *world) {
		w.build(config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, think: 60 * time.Millisecond, snapshotEvery: 64})
		w.rest()
		s := stage{w, w.create("ann", "a")}
		s.rest()
		s.doubtful = true
		backups := s.backups()
		s.goesOn()
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.until("the desktop boots", restWithin, func() bool {
			return s.d.boots > 1 && s.node("a/1").serving() && len(s.node("a/1").daemon.agent.State().Directory.Awaited) == 0
		})
		marked = s.record("a/1").Rewound != 0
	}))
	openbug.Shows(t, "restore-within-an-epoch", func(t openbug.T) { require.True(t, marked, "so that other sites keep their later checkpoints") })
}
