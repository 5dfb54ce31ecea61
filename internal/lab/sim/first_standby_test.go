package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/sitelease"
)

func TestAMoveToASiteThatGrantsNoLeaseLeavesTheDesktopRunning(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		s.powerCut("b", func(*node) {})
		heal := s.cut("c", "", bothWays).heal
		s.run(shortSiteLease / 3) // so that b's last lease has yet to end
		s.asks("b")
		s.run(shortSiteLease)
		s.runsOn("a", 0)
		s.keepsWriting(soon)
		heal()
		s.runsOn("b", restWithin)
		s.dropsStandbys()
	})
}

// Its neighbours each pass on what is left of the old lease, and their figures differ.
func TestANewDaemonTakesNoOldLeaseForARenewal(t *testing.T) {
	cfg := leasing(3)
	cfg.siteLease = time.Minute
	playOn(t, cfg, *plays, func(s stage) {
		s.run(soon)
		require.NoError(s, s.wait(s.d.move(string(others(s.site("a"), s.leader("a"), s.node("a/1"))[0].name))))
		s.run(soon)
		s.powerCut("b", func(*node) {})
		heal := s.cut("c", "", bothWays).heal
		s.run(cfg.siteLease / 6)
		s.stormy = true
		host := s.d.last.node
		hidden := lose[sitelease.Held](s, from(s.leader("a").name))
		host.crashDaemon().heal()
		s.run(soon)
		hidden.stop()
		s.run(soon)
		var refusal error
		host.daemon.agent.Spread(s.d.name, "b", func(err error) { refusal = err })
		s.run(soon)
		require.ErrorContains(s, refusal, "would pause the desktop")
		heal()
	})
}
