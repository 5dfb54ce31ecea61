package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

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
