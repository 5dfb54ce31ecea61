package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestSitesOfTheLastReleasePauseNoDesktopOfAnUpgradedOne(t *testing.T) {
	cfg := leasing(3)
	cfg.version = ledger.OldestServed
	playOn(t, cfg, *plays, func(s stage) {
		s.tour("b")
		s.upgrades(s.site("b")...)
		s.run(2 * shortSiteLease)
		s.keepsWriting(time.Second)
		s.neverRebooted()
		s.dropsStandbys()
	})
}

func TestALeaseFromASiteOfTheLastReleaseIsWaitedOut(t *testing.T) {
	cfg := leasing(3)
	cfg.version = ledger.OldestServed
	playOn(t, cfg, *plays, func(s stage) {
		s.tour("b")
		s.upgrades(others(s.nodes, s.site("c")...)...)
		s.run(soon)
		s.stormy = true
		s.cut("a", "b", bothWays)
		s.run(shortSiteLease + soon)
		s.maroon("b")
		s.command("a", ledger.LoseSite{Site: "b"})
		s.command("c", ledger.LoseSite{Site: "b"})
		s.until("the lease has run out", 2*shortSiteLease, func() bool { return !s.state("a").LostMayRun() })
		require.True(s, s.d.running() == nil, "the desktop runs at a site whose lease has been waited out")
		s.loss.site = "b"
		s.d.discard()
		s.run(2 * soon)
		require.True(s, s.d.discard())
	})
}

func TestAPowerCutBesideASiteOfTheLastReleaseNeedsNoOperator(t *testing.T) {
	for name, upgraded := range map[string]int{"an old site": 0, "a partly upgraded site": 1} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute, version: ledger.OldestServed}, *plays, func(s stage) {
				s.upgrades(s.site("a")...)
				s.upgrades(s.site("b")[:upgraded]...)
				s.keepsWriting(soon)
				s.powerCut("a", func(*node) {})
				s.failsOver("a")
			})
		})
	}
}

func TestAnOnlySiteWithANodeBehindRevivesNoToken(t *testing.T) {
	for _, restored := range []bool{true, false} {
		playOn(t, config{sites: []int{3}, failoverAfter: shortFailover, version: ledger.OldestServed}, 1, func(s stage) {
			token := s.issueAtA()
			s.run(time.Second)
			backups, disk := s.backups(), s.d.disk.clone()
			s.upgrades(s.site("a")[:2]...)
			s.goesBack(func(n *node) {
				if restored {
					n.fs, s.d.disk = backups[n], disk
				}
			})
			require.Equal(s, ledger.OldestServed, s.state("a").Version)
			require.Equal(s, !restored, s.opens(token))
		})
	}
}
