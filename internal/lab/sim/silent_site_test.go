package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestOneSiteRecordsThatAnotherIsSilent(t *testing.T) {
	playOn(t, weekly(3), *plays, func(s stage) {
		recorded := func(site cluster.Site) (events []string) {
			for _, e := range s.state(site).Events.Others {
				if e.Action == ledger.ActionSiteSilent || e.Action == ledger.ActionSiteAnswers {
					events = append(events, e.Action+" "+e.Subject)
				}
			}
			return events
		}
		s.rest()
		s.skips(time.Minute) // in which no site could have been answered
		cut := s.cut("b", "", bothWays)
		s.run(40 * time.Second)
		require.Equal(s, []string{"site.silent b"}, recorded("c"))
		cut.heal()
		s.run(10 * time.Second)
		require.Equal(s, []string{"site.silent b", "site.answers b"}, recorded("c"))
		require.Empty(s, recorded("a"))
		require.ElementsMatch(s, []string{"site.silent a", "site.silent c", "site.answers a", "site.answers c"}, recorded("b"))
	})
}
