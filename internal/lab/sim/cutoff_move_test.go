package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADesktopThatWaitsForItsSiteLeaseMovesInsideTheSite(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		s.tour("b", "a/1")
		s.stormy = true
		heal := s.silence("b")
		s.run(shortSiteLease + soon)
		memory := s.d.memory
		s.command("a", ledger.RequestMove{Name: s.d.name, ID: "aside", To: "a", ToNode: "a/2"})
		s.until("it has moved", 2*soon, func() bool { return s.record("a/1").Host.Node == "a/2" })
		s.staysStopped(soon)
		require.Equal(s, memory, s.d.memory)
		heal()
		s.runsOn("a/2", soon)
		s.keepsWriting(soon)
		s.neverRebooted()
		stalls := s.record("a/1").Stalls
		require.Len(s, stalls, 1)
		require.Contains(s, stalls[0].Cause, "cut off")
		require.Greater(s, stalls[0].Length, 2*soon)
		s.dropsStandbys()
	})
}
