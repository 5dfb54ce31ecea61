package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// showsWhenTriggered plays a script that must pass without its bug's trigger, and that breaks only the claim with it.
func showsWhenTriggered(t *testing.T, bug, claim string, script func(s stage, trigger bool)) {
	t.Helper()
	cfg := config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}
	require.NoError(t, staged(cfg, func(s stage) { script(s, false) })(0, nil))
	err := staged(cfg, func(s stage) { script(s, true) })(0, nil)
	breaksOnly(t, err, claim)
	openbug.Shows(t, bug, func(t openbug.T) { require.NoError(t, err) })
}

func TestASiteTakesAMoveWhileOneOfItsNodesGetsNoDatagrams(t *testing.T) {
	showsWhenTriggered(t, "udp-blocked-node-shuts-site", "the desktop runs on b", func(s stage, getsStreams bool) {
		s.stormy = true
		deaf := s.node("b/3")
		if deaf == s.leader("b") {
			deaf = s.node("b/2")
		}
		s.net.listen(func(p packet) bool { return p.to == deaf && (laneOf(p.msg) < control || !getsStreams) })
		s.run(2 * s.failoverAfter)
		s.d.move("b/1")
		s.runsOn("b", 4*soon)
		s.d.remove()
	})
}
