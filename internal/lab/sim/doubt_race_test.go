package sim

import (
	"testing"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Site d answers before the desktop has come, and site c after it has left. So neither has it as it answers.
func TestADesktopInDoubtIsNotMissedBetweenTwoAnswers(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.movesOnUnheard()
		s.faults = nil // the site stays off
		unasked := lose[directory.Locate](s, to("c"))
		for _, at := range []cluster.Site{"a", "c", "d"} {
			s.command(at, ledger.LoseSite{Site: "b"})
		}
		s.keepsWriting(2 * soon)
		s.command("c", ledger.RequestMove{Name: s.d.name, ID: "further", To: "d"})
		s.runsOn("d", 2*soon)
		s.run(soon)
		unasked.stop()
		s.until("the source gives it up", 2*soon, func() bool { return s.record("a/1").Presence == ledger.Away })
		s.runsOn("d", 0)
		s.neverRebooted()
	})
}
