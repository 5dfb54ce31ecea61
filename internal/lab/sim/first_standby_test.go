package sim

import "testing"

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
