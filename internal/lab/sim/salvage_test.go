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

func TestASalvageTakesEachBlockFromAnyDamagedCopyThatHasIt(t *testing.T) {
	showsOn(t, amongThree, "live-backup-restores-blank-disk", "and not the acknowledged", func(s stage, differently bool) {
		s.keepsWriting(soon)
		s.d.idle, s.doubtful = true, true
		s.run(soon)
		block := 0
		s.powerCut("a", func(n *node) {
			for differently && !n.rot(s.d, block) {
				block++
			}
			block++
			name, _ := n.segment(s.d)
			s.must(n.fs.Flip(name, 13))
		})
		s.staysStopped(2 * soon)
		s.command("a", ledger.Salvage{})
		s.rest()
	})
}
