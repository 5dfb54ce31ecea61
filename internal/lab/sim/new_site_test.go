package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestANewSiteWaitsForNoLossThatWasFencedBeforeItWasAdded(t *testing.T) {
	var refusal error
	playGrowing(t, 3, []cluster.Site{"a", "b"}, func(s stage) {
		absent := s.cut("c", "", bothWays)
		s.maroon("b")
		s.command("a", ledger.LoseSite{Site: "b"})
		s.command("a", ledger.SwitchedOff{Site: "b"})
		s.run(2 * shortSiteLease)
		require.False(s, s.state("a").LostMayRun())
		s.roster.Set(s.signed("b"))
		s.giveRoster("c", nil, 0) // a site that had been up for a lease would not wait
		s.run(soon)
		absent.heal()
		s.giveRoster("a", nil, soon)
		s.until("the new site knows of the loss, and hears the old one", 4*soon, func() bool {
			return s.hasLost("c/1", "b") && s.node("c/1").daemon.agent.ErrIfCutOff("a", nil) == nil
		})
		refusal = s.node("c/1").daemon.agent.ErrIfCutOff("a", s.record("a/1").Standbys)
	})
	openbug.Shows(t, "new-site-refuses-moves", func(t openbug.T) { require.NoError(t, refusal) })
}
