package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// outvote reboots two of a site's three machines, and restarts the first node's daemon, which then holds its desktops still for a lease (N5).
func (s stage) outvote(site cluster.Site) {
	s.stormy = true
	nodes := s.site(site)
	stopped := nodes[0].crashDaemon()
	nodes[1].crash().heal()
	nodes[2].crash().heal()
	s.run(time.Second)
	stopped.heal()
	s.until("the first node has joined", 2*soon, nodes[0].serving)
}

func TestANodeThatHoldsItsDesktopsStillTakesNoMove(t *testing.T) {
	play(t, func(s stage) {
		s.tour("b/1", "a/1")
		s.outvote("b")
		s.d.move("b/1")
		s.until("it arrives", 4*soon, func() bool { return s.record("b/1").Presence == ledger.Resident })
		s.runsOn("b/1", handoff.MaxFreeze)
		s.run(soon)
		require.Empty(s, s.record("b/1").Stalls)
		s.neverRebooted()
	})
}
