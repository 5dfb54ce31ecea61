package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// renews waits until the ledger has an off-site copy of the disk as it is now, and returns that copy's time.
func (s stage) renews() time.Time {
	since := wall(s.now)
	s.await(restWithin, func() error {
		if s.d.record.Offsite.Site == "" || s.d.record.Offsite.At.Before(since) {
			s.d.copyOffSite()
			return errors.New("the off-site copy has not been renewed")
		}
		return nil
	})
	s.run(time.Second) // for the last that was sent
	return s.d.record.Offsite.At
}

func TestADeletedDesktopGetsAnOffsiteCopyAndIsRecoveredAsDeleted(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		require.NoError(s, s.wait(s.d.trash(week)))
		shown := s.renews()
		require.True(s, s.record("b/1").DiskOnly)
		s.outlives("a")
		require.NotNil(s, s.d.record.Deletion)
		require.False(s, s.d.record.Revival.At.Before(shown))
		s.rest()
		s.comesBack()
	})
}

func TestACopyFromAfterARestoreIsNotRecoveredAsDeleted(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.renews()
		require.NoError(s, s.wait(s.d.trash(week)))
		s.renews()
		s.comesBack()
		s.renews()
		s.outlives("a")
		require.Nil(s, s.d.record.Deletion)
	})
}

func TestAnOffsiteCopyInAStormIsAsYoungAsItsLedgerSays(t *testing.T) {
	playPast(t, realDays, []int{4, 3, 3}, func(s stage) {
		s.renews()
		s.stormy = true
		s.meanwhile(8*time.Second, s.present(), func() {
			pick(s.world, func() { s.d.trash(week) }, func() { s.d.restore() }, func() { s.d.power(true) }, func() { s.d.evict(s.anySite()) })()
			for range 4 {
				s.after(s.between(0, time.Second), func() { s.d.copyDisk(s.anySite()) })
			}
		})
		s.heal()
		s.rest()
		s.run(3 * soon) // in which each node of a site that has given up a copy says so
		if s.d.record.Offsite.Site == "" {
			s.renews()
		}
		was := s.d.record
		require.True(s, slices.ContainsFunc(s.site(was.Offsite.Site), func(n *node) bool {
			c, kept := n.daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
			return kept && !c.At.Before(was.Offsite.At)
		}), "the ledger has %v", was.Offsite)
		if s.outlives(was.Site); was.Deletion != nil {
			require.NotNil(s, s.d.record.Deletion)
		}
		s.rest()
		s.comesBack()
	})
}

func TestAnOffsiteCopyPausesNothingInACut(t *testing.T) {
	for _, sites := range []int{2, 3} {
		playOn(t, weekly(sites), *plays, func(s stage) {
			s.renews()
			cut := s.cut("a", "", bothWays)
			s.skips(6 * day)
			s.keepsWriting(soon)
			cut.heal()
			s.dropsStandbys()
		})
	}
}

func TestNoOffsiteCopyIsBegunThatWouldPauseItsDesktop(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		cut := s.cut("a", "", bothWays)
		s.run(2 * shortSiteLease)
		s.d.copyDisk("b")
		s.run(soon)
		require.Empty(s, s.d.record.Standbys)
		s.keepsWriting(soon)
		cut.heal()
	})
}

func TestNoOffsiteCopyIsBegunUnderAShortLease(t *testing.T) {
	cfg := leasing(3)
	cfg.offsiteLease = policy.OffsiteLease
	playOn(t, cfg, *plays, func(s stage) { s.outlastsACutUncopied(shortSiteLease) })
}

// The desktop's site is upgraded first, and then one other.
func TestAnOffsiteCopyPausesNothingInACutDuringAnUpgrade(t *testing.T) {
	cfg := leasing(3)
	cfg.version, cfg.siteLease, cfg.offsiteLease = ledger.Version5, time.Minute, policy.OffsiteLease
	playOn(t, cfg, *plays, func(s stage) {
		s.siteLease = week
		upgrade := func(site cluster.Site) {
			for _, n := range s.site(site) {
				n.speaks = ledger.Version6
				n.crashDaemon().heal()
				s.run(soon)
			}
			s.run(2 * soon)
		}
		upgrade("a")
		s.outlastsACutUncopied(time.Minute)
		upgrade("b")
		s.renews()
		s.d.copyDisk("c")
		s.run(soon)
		require.Equal(s, []cluster.Site{"b"}, s.d.record.Standbys)
		s.worksThroughACutOf(2 * time.Minute)
		s.dropsStandbys()
	})
}

func (s stage) outlastsACutUncopied(lease time.Duration) {
	s.d.copyDisk("b")
	s.run(soon)
	s.worksThroughACutOf(2 * lease)
	require.Empty(s, s.d.record.Standbys)
}

func (s stage) worksThroughACutOf(length time.Duration) {
	cut := s.cut("a", "", bothWays)
	s.run(length)
	s.keepsWriting(soon)
	cut.heal()
}

func TestTheNewsOfAnEvictionDisownsNoLaterCopy(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.renews()
		s.d.evict("b")
		s.until("the site hears of it", soon, func() bool { return s.d.record.Offsite.Site == "" })
		s.renews()
		s.run(3 * soon)
		require.EqualValues(s, "b", s.d.record.Offsite.Site)
	})
}
