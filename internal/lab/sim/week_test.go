package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	plans "github.com/driftdesk/driftdesk/internal/control/recovery"
)

var wholeDays = flag.Bool("whole-days", false, "play every second of the days that scripts would skip")

// weekly is leasing with the product's default.
func weekly(sites int) config {
	cfg := leasing(sites)
	cfg.siteLease = week
	return cfg
}

// skips lets a long time pass on every clock, while every machine stands still.
func (s stage) skips(length time.Duration) {
	if s.stormy = true; *wholeDays {
		s.run(length)
		return
	}
	var pauses []*fault
	for _, n := range s.nodes {
		pauses = append(pauses, n.pause())
	}
	s.run(length)
	for _, p := range pauses {
		p.heal()
	}
	s.run(2 * soon)
}

func TestALedgersOwnDateKeepsUpWithTimeAndNotWithClocksThatAreAhead(t *testing.T) {
	playOn(t, weekly(2), *plays, func(s stage) {
		s.skips(week / 2)
		require.WithinDuration(s, wall(s.now), s.state("a").Revoked.Counted.Date, ledger.CountTimeEvery)
		for _, n := range s.site("a") {
			n.skew += week
		}
		s.skips(2 * ledger.CountTimeEvery)
		require.WithinDuration(s, wall(s.now), s.state("a").Revoked.Counted.Date, ledger.CountTimeEvery)
		for _, n := range s.site("a") {
			n.skew -= week
		}
	})
}

func TestASiteWorksThroughAWeeksCut(t *testing.T) {
	for _, sites := range []int{2, 3} {
		playOn(t, weekly(sites), *plays, func(s stage) {
			token := s.issueAtA()
			s.tour("b", "a")
			s.rest()
			s.stormy = true
			cut := s.cut("a", "", bothWays)
			s.keepsWriting(70 * time.Second)
			require.Zero(s, s.d.lapses)
			s.asks("b")
			for today := range 7 {
				s.skips(day * 97 / 100) // clocks are up to 2.3% fast
				s.keepsWriting(soon)
				if host := s.d.last.node; today%2 == 0 {
					crash := host.crash()
					s.failsOver("a")
					crash.heal()
				} else {
					s.d.running().crash()
					s.failsOver("a")
				}
				for _, n := range s.site("a") { // so that no daemon is left that has had a lease from its grantor
					s.run(2 * soon)
					n.crashDaemon().heal()
				}
				s.run(2 * soon)
				s.runsOn("a", restWithin)
				s.keepsWriting(soon)
				require.NoError(s, s.checkToken(token))
				issued := s.issueAtA()
				s.until("a new token works", time.Second, func() bool { return s.checkToken(issued) == nil })
				silent, left := s.d.last.node.daemon.agent.LeaseWanes()
				require.Len(s, silent, sites-1)
				require.InDelta(s, week-time.Duration(today+1)*day*97/100, left, float64(4*time.Hour))
			}
			cut.heal()
			s.runsOn("b", restWithin)
			s.until("the alarm ends", soon, func() bool {
				silent, _ := s.node("a/1").daemon.agent.LeaseWanes()
				return len(silent) == 0
			})
			s.dropsStandbys()
		})
	}
}

func TestOneSilentSiteOfThreeRaisesNoAlarmAboutTheLease(t *testing.T) {
	playOn(t, weekly(3), *plays, func(s stage) {
		s.rest()
		heal := s.silence("c")
		s.run(time.Minute)
		for _, n := range s.site("a") {
			silent, _ := n.daemon.agent.LeaseWanes()
			require.Empty(s, silent)
		}
		heal()
	})
}

func TestTheWordThatASiteIsOffEndsEveryWaitForItsLease(t *testing.T) {
	for _, told := range [][]cluster.Site{{"a", "c", "d"}, {"d"}} {
		playOn(t, weekly(4), *plays, func(s stage) {
			d := newDisaster(s)
			s.writeOff("b/1", "b/2", "b/3")
			s.faults = nil
			d.tell()
			s.run(2 * soon)
			refusal := plans.ErrIfLostMayRun(s.state("c"), s.node("c/1").daemon.agent.LeaseLeft())
			require.Regexp(s, "--switched-off.*--as NEW.*takes up to 7d8h", refusal)
			for _, site := range told {
				s.command(site, ledger.SwitchedOff{Site: "b"})
			}
			s.until("it is fenced", 3*soon, func() bool { return !s.state("c").LostMayRun() })
			d.recoverAt("c")
			d.recovered()
			d.end()
		})
	}
}

// recoversBy waits for the fence, at which the desktop must have stopped, and then recovers it.
func (d *disaster) recoversBy(limit time.Duration) {
	for d.state("c").LostMayRun() {
		require.Less(d, d.now, limit)
		d.skips(4 * time.Hour)
	}
	d.staysStopped(soon)
	d.recoverAt("c")
	d.recovered()
	d.end()
}

func TestAWeeksLeaseIsWaitedOutOnceThoughEveryDaemonRestarts(t *testing.T) {
	playOn(t, weekly(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b")
		d.tell()
		for range 3 {
			s.skips(2 * day)
			s.runsOn("b", soon)
			for _, n := range s.present() {
				n.crashDaemon().heal()
				s.run(time.Second)
			}
			s.run(soon)
		}
		d.recoversBy(week * 11 / 10)
	})
}

// A site of the last release grants a minute's lease, and waits out no more than that of its own.
func TestNoRecoveryInAnUpgradeOutrunsALongerLease(t *testing.T) {
	for _, upgraded := range [][]cluster.Site{{"b"}, {"a", "b"}, {"a", "b", "d"}, {"a", "c", "d"}} {
		cfg := leasing(4)
		cfg.version, cfg.siteLease = ledger.Version5, time.Minute
		playOn(t, cfg, *plays, func(s stage) {
			d := newDisaster(s)
			s.siteLease = week
			for _, site := range upgraded {
				for _, n := range s.site(site) {
					require.Equal(s, time.Minute, s.state(site).SiteLeases.Longest, "a site that may yet go back grants a long lease")
					n.speaks = ledger.Version6
					n.crashDaemon().heal()
					s.run(soon)
				}
				require.Equal(s, week, s.state(site).SiteLeases.Longest)
			}
			s.run(2 * soon)
			s.maroon("b")
			d.tell()
			s.run(90 * time.Second)
			require.Equal(s, slices.Equal(upgraded, []cluster.Site{"a", "b", "d"}), s.d.running() != nil, "only most sites' long leases keep it running")
			d.recoversBy(week * 11 / 10)
		})
	}
}
