package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listsAtLeast holds the sum of the desktop's listed stops to a length.
func (s stage) listsAtLeast(length time.Duration) {
	var listed time.Duration
	for _, stall := range s.record("a/1").Stalls {
		listed += stall.Length + stall.Slack
	}
	require.Greater(s, listed, length, "too little is listed")
}

func TestAWaitForOtherSitesIsListedThoughItEndsInAReboot(t *testing.T) {
	showsOn(t, leasing(2), "reboot-hides-stop-before-it", "too little is listed", func(s stage, crashes bool) {
		s.tour("b", "a/1")
		s.stormy = true
		heal := s.silence("b")
		s.run(shortSiteLease + 4*soon)
		if crashes {
			s.d.last.crash()
		}
		s.run(time.Second)
		heal()
		s.rest()
		s.listsAtLeast(3 * soon)
		s.dropsStandbys()
	})
}

func TestAStopIsListedThoughItsDaemonEndsJustAfter(t *testing.T) {
	showsWhenTriggered(t, "stop-forgotten-by-restart", "too little is listed", func(s stage, ends bool) {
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
		s.listsAtLeast(3 * soon)
		s.dropsStandbys()
	})
}
