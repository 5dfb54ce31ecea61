package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestACutOffSiteKeepsItsLeaseWhenAllItsDaemonsRestart(t *testing.T) {
	worksAfter := func(daemons int) (works bool) {
		require.NoError(t, staged(weekly(3), func(s stage) {
			token := s.issueAtA()
			s.tour("b", "a")
			s.rest()
			s.stormy = true
			cut := s.cut("a", "", bothWays)
			s.keepsWriting(soon)
			var crashes []*fault
			for _, n := range s.site("a")[:daemons] {
				crashes = append(crashes, n.crashDaemon())
			}
			for _, crash := range crashes {
				crash.heal()
			}
			s.run(time.Minute)
			works = s.checkToken(token) == nil
			cut.heal()
			s.runsOn("a", restWithin)
			s.dropsStandbys()
		})(0, nil))
		return works
	}
	require.True(t, worksAfter(2))
	works := worksAfter(3)
	openbug.Shows(t, "restarted-daemons-lose-site-lease", func(t openbug.T) { require.True(t, works) })
}
