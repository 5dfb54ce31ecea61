package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// listsOnce requires that the desktop has one stop of over a second, besides reboots, and returns it.
func (s stage) listsOnce() (found ledger.Stall) {
	for _, stall := range s.record("a/1").Stalls {
		if !stall.Rebooted && stall.Length > time.Second {
			require.Zero(s, found, "it is listed again, as %v", stall)
			found = stall
		}
	}
	return found
}

// eitherWay plays a script with and without its second fault.
func eitherWay(t *testing.T, cfg config, script func(s stage, faulty bool)) {
	for _, faulty := range []bool{false, true} {
		playOn(t, cfg, *plays, func(s stage) { script(s, faulty) })
	}
}

func TestAWaitForOtherSitesIsListedThoughItEndsInAReboot(t *testing.T) {
	for name, end := range map[string]func(stage){
		"its process ends": func(s stage) { s.d.last.crash() },
		"its host's power": func(s stage) { s.after(time.Second, s.d.last.node.crash().heal) },
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, leasing(2), func(s stage, reboots bool) {
				s.tour("b", "a/1")
				s.stormy = true
				heal := s.silence("b")
				s.until("it stands still", 2*shortSiteLease, func() bool { return s.d.running() == nil })
				if s.run(4 * soon); reboots {
					end(s)
				}
				s.run(time.Second)
				heal()
				s.rest()
				s.run(time.Second) // the desktop may have resumed just now, and its stop takes an entry
				stall := s.listsOnce()
				require.Greater(s, stall.Length, 3*soon)
				require.Greater(s, stall.Length+stall.Slack, 4*soon-4*soon/20)
				require.True(s, reboots || stall.Slack == 0, "its end was seen")
				s.dropsStandbys()
			})
		})
	}
}

func TestAWriteThatWaitsIsListedThoughItsHostDies(t *testing.T) {
	eitherWay(t, config{sites: []int{3}, failoverAfter: time.Minute}, func(s stage, dies bool) {
		s.stormy = true
		unanswered := lose[replica.Append](s)
		if s.run(4 * soon); dies {
			s.after(time.Second, s.node("a/1").crash().heal)
		}
		unanswered.stop()
		s.run(soon)
		s.rest()
		require.Greater(s, s.listsOnce().Length, 3*soon)
	})
}

func TestAStopIsListedThoughItsDaemonEndsJustAfter(t *testing.T) {
	eitherWay(t, config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(s stage, ends bool) {
		s.stormy = true
		second, third := s.node("a/2").pauseDaemon(), s.node("a/3").pauseDaemon()
		s.run(4 * soon)
		second.heal()
		third.heal()
		s.until("it runs again", restWithin, func() bool { return s.node("a/1").serving() })
		if s.run(500 * time.Millisecond); ends {
			s.after(100*time.Millisecond, s.node("a/1").crashDaemon().heal)
		}
		s.run(soon)
		s.rest()
		require.Greater(s, s.listsOnce().Length, 3*soon)
	})
}

func TestTheStopOfADeadLeadersDesktopIsListedWithBoundsThatHold(t *testing.T) {
	play(t, func(s stage) {
		leader := s.leader("a")
		if leader != s.d.last.node {
			s.d.move(string(leader.name))
			s.runsOn(string(leader.name), soon)
		}
		s.run(time.Second + s.between(0, time.Second))
		s.stormy = true
		died := wall(s.now)
		leader.crash()
		at := s.failsOver("a").name
		s.until("it is listed", soon, func() bool { return len(s.record(at).Stalls) > 0 })
		stall := s.record(at).Stalls[0]
		require.LessOrEqual(s, stall.Ended.Add(-stall.Length-stall.Slack).Sub(died), 100*time.Millisecond)
	})
}

func TestAStopIsListedThoughItsProcessEndsWhileItsDaemonIsPaused(t *testing.T) {
	eitherWay(t, config{sites: []int{3}, failoverAfter: time.Minute}, func(s stage, ends bool) {
		s.stormy = true
		paused := s.node("a/1").pauseDaemon()
		if s.run(4 * soon); ends {
			s.d.last.crash()
		}
		s.run(time.Second)
		paused.heal()
		s.run(soon)
		s.rest()
		var longest time.Duration
		for _, stall := range s.record("a/1").Stalls {
			longest = max(longest, stall.Length)
		}
		require.Greater(s, longest, 3*soon)
		require.Less(s, longest, 5*soon)
	})
}
