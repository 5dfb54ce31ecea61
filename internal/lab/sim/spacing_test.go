//go:build long || external

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
)

func manySites(count int) config {
	return config{sites: slices.Repeat([]int{3}, count), failoverAfter: shortFailover, siteLease: week}
}

func TestASiteRenewsAsManyLeasesInALargerCluster(t *testing.T) {
	const sites, length = 21, time.Minute
	playOn(t, manySites(sites), min(*plays, 1), func(s stage) {
		s.run(time.Minute)
		asked, shared := see[directory.AmILost](s), see[sitelease.Held](s)
		for range length / time.Second {
			s.run(time.Second)
			for _, n := range s.site("a") {
				silent, _ := n.daemon.agent.LeaseWanes()
				require.Empty(s, silent)
			}
		}
		renewals := int(sites * 8 * length / (5 * time.Second))
		require.Less(s, len(asked.packets), 2*renewals, "two of three go on to a leader")
		leases := 0
		for _, p := range shared.packets {
			leases += len(p.msg.(sitelease.Held).Left)
		}
		require.Less(s, leases, 10*len(shared.packets))
	})
}

func TestACutIsStillReportedAtBothEndsAmongManySites(t *testing.T) {
	playOn(t, manySites(21), min(*plays, 1), func(s stage) {
		s.run(time.Minute)
		s.cut("a", "", bothWays)
		s.until("the next site records the silence", 40*time.Second, func() bool { return slices.Contains(s.leader("b").daemon.agent.State().Silent, "a") })
		s.until("the site has its alarm", 15*time.Second, func() bool {
			silent, _ := s.node("a/2").daemon.agent.LeaseWanes()
			return len(silent) > 10
		})
	})
}
