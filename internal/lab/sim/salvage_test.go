package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASalvageBootsFromWhatADamagedCopyHolds(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle, s.doubtful = true, true
		s.run(soon)
		s.powerCut("a", func(n *node) {
			name, _ := n.segment(s.d)
			s.must(n.fs.Flip(name, 13))
		})
		s.staysStopped(2 * soon)
		s.command("a", ledger.Salvage{})
		s.rest() // which reads every acknowledged write back from all three replicas
		for _, n := range s.site("a") {
			require.Len(s, n.aside(s.d), 1)
		}
	})
}
