package sim

import (
	"testing"
	"time"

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

func TestAGuestThatHangsBeforeItsDesktopHasRunIsGivenUp(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.command("a", ledger.SetPower{Name: s.d.name})
		s.rest()
		host := s.node("a/1")
		host.daemon.agent.Propose(ledger.SetPower{Name: s.d.name, On: true}, func(error) {})
		s.until("the desktop is due to boot", soon, func() bool {
			rec := s.record("a/1")
			return !rec.Stopped && !rec.Started && rec.HostedBy(host.daemon.self)
		})
		require.False(s, host.daemon.agent.AwaitsProcess(s.d.name))
	})
}

func TestAGuestThatAnswersLateIsTheCauseOfItsOwnStall(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		host := s.node("a/1")
		down := host.crashDaemon()
		s.run(3 * time.Second)
		guests := host.guests
		host.guests, host.stragglers = nil, []string{s.d.name}
		down.heal()
		s.until("the guest is missed", 2*soon, func() bool { return s.d.record.GuestTrouble() != "" })
		host.guests = guests
		host.daemon.agent.AdoptLate(s.d.name, s.d.last)
		s.d.last.reconnect()
		s.until("the stall is listed", 2*soon, func() bool { return len(s.d.record.Stalls) > 0 })
		require.Contains(s, s.d.record.Stalls[0].Cause, "did not answer")
	})
}
