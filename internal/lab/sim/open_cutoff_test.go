package sim

import (
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADeletionAtASiteThatIsCutOffOutlivesThatSite(t *testing.T) {
	const claim = "a recovery boots the deleted desktop"
	showsWhenTriggered(t, "erased-desktop-comes-back", claim, func(s stage, cutOff bool) {
		s.tour("b", "a")
		s.run(soon)
		if s.stormy = true; cutOff {
			s.cut("a", "", bothWays)
		}
		s.command("a", ledger.Trash{Name: s.d.name, For: time.Hour})
		s.run(soon)
		if s.record("b/1").Trashed == 0 {
			s.failf(claim)
		}
		s.d.remove()
	})
}
