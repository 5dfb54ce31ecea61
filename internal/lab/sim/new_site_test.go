package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestANewSiteWaitsForNoLossThatWasFencedBeforeItWasAdded(t *testing.T) {
	for _, off := range []bool{true, false} {
		playGrowingOn(t, weekly(3), []cluster.Site{"a", "b"}, func(s stage) {
			absent := s.cut("c", "", bothWays)
			s.maroon("b")
			if s.command("a", ledger.LoseSite{Site: "b"}); off {
				s.command("a", ledger.SwitchedOff{Site: "b"})
			} else {
				s.skips(8 * day)
			}
			s.until("it is fenced", soon, func() bool { return !s.state("a").LostMayRun() })
			s.roster.Set(s.signed("b"))
			s.giveRoster("c", nil, 0) // a site that had been up for a lease would not wait
			s.run(soon)
			absent.heal()
			s.giveRoster("a", nil, soon)
			s.until("the new site takes a desktop that has been at the lost one", 4*soon, func() bool {
				return s.hasLost("c/1", "b") && !s.state("c").LostMayRun() && s.node("c/1").daemon.agent.ErrIfCutOff("a", s.record("a/1").Standbys) == nil
			})
		})
	}
}

func TestANewSiteWaitsOutALeaseThatItGrantedBeforeItHeardOfTheLoss(t *testing.T) {
	playGrowingOn(t, weekly(3), []cluster.Site{"a", "b"}, func(s stage) {
		apart := s.cut("a", "", bothWays)
		s.giveRoster("b", nil, soon)
		s.run(2 * soon)
		s.maroon("b")
		s.command("a", ledger.LoseSite{Site: "b"})
		apart.heal()
		s.giveRoster("a", nil, soon)
		s.command("c", ledger.LoseSite{Site: "b"})
		s.run(soon)
		require.Greater(s, s.node("c/1").daemon.agent.LeaseLeft(), week)
	})
}
