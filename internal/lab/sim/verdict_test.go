package sim

import (
	"testing"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

func TestAVerdictIsFetchedThoughTheSourcesLeaderIsOffTheWAN(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: 2 * restWithin}, *plays, func(s stage) {
		leader := s.leader("a")
		if s.d.last.node != leader {
			s.tour(string(leader.name))
		}
		s.stormy = true
		ready := see[handoff.Ready](s)
		s.d.move("b")
		s.until("READY is on its way", soon, func() bool { return len(ready.packets) > 0 })
		defer s.net.sever(func(from, to *node) bool { return from == leader && to.site != "a" })()
		s.runsOn("a", 2*handoff.SettleAfter)
	})
}
