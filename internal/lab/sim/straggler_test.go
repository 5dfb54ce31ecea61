package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// restartWithStraggler has the host's daemon restart without the desktop's process, and with a guest that does not answer.
func (s stage) restartWithStraggler(desktop string) *node {
	s.stormy = true
	host := s.node("a/1")
	down := host.crashDaemon()
	s.d.last.crash()
	host.stragglers = []string{desktop}
	down.heal()
	return host
}

func TestACrashedDesktopRebootsWhileAnothersGuestHangs(t *testing.T) {
	play(t, func(s stage) {
		s.restartWithStraggler("another")
		s.until("the desktop boots", soon, func() bool { return s.d.boots == 2 })
	})
}

func TestADesktopWaitsForItsHungGuestUntilItIsStopped(t *testing.T) {
	play(t, func(s stage) {
		host := s.restartWithStraggler(s.d.name)
		s.run(2*s.failoverAfter + soon)
		require.EqualValues(s, 1, s.d.boots)
		require.NotEmpty(s, s.d.record.GuestTrouble())
		require.True(s, host.daemon.agent.AwaitsProcess(s.d.name))

		s.command("a", ledger.SetPower{Name: s.d.name})
		s.until("the guest is given up", soon, func() bool { return !host.daemon.agent.AwaitsProcess(s.d.name) })
		s.command("a", ledger.SetPower{Name: s.d.name, On: true})
		s.until("the desktop boots", soon, func() bool { return s.d.boots == 2 })
	})
}
