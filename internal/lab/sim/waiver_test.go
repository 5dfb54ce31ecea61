package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
)

// saysNotLost is 'site recover --not-lost'.
func (s stage) saysNotLost(at cluster.Site) {
	var serving []*node
	for _, n := range s.site(at) {
		if n.serving() {
			serving = append(serving, n)
		}
	}
	d := serving[s.rand.IntN(len(serving))].daemon
	s.command(at, d.agent.Waive(d.Now()))
	s.run(sitelease.SharedWithin)
}

// goesOnAlone has the power of site b fail and return while it hears no other, and its helpdesk give both words.
func (s stage) goesOnAlone() {
	s.powersUp("b", func(*node) {})
	s.saysNotRestored("b")
	s.saysNotLost("b")
	s.runsOn("b", restWithin)
}

// The world fails if the desktop runs twice.
func TestTrueWordsAtBothEndsOfACutRunNoDesktopTwice(t *testing.T) {
	for name, before := range map[string]func(stage){"with no waiver": func(stage) {}, "after a waiver": stage.goesOnAlone} {
		t.Run(name, func(t *testing.T) {
			playOn(t, weekly(4), *plays, func(s stage) {
				d := newDisaster(s)
				s.maroon("b")
				before(s)
				s.powersUp("b", func(*node) {})
				d.tell()
				s.command("c", ledger.SwitchedOff{Site: "b"})
				d.recoverAt("c")
				d.recovered()
				s.saysNotRestored("b")
				s.keepsWriting(2 * soon)
				require.False(s, s.holdsLease())
				d.end()
			})
		})
	}
}

func TestARecoveryWaitsOutAWaiverOfWhichItKnowsNothing(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		d := newDisaster(s)
		s.maroon("b")
		s.run(2 * shortSiteLease)
		s.goesOnAlone()
		d.tell()
		d.recoverAt("c")
		require.True(s, s.holdsLease())
		d.recovered() // the world fails if it runs twice
		s.keepsWriting(2 * soon)
		require.False(s, s.holdsLease())
		d.end()
	})
}

func TestAWaiverOutlastsTheDaemonsAndEndsUnlessItIsRepeated(t *testing.T) {
	playOn(t, leasing(2), *plays, func(s stage) {
		s.tour("b")
		s.stormy = true
		cut := s.cut("b", "", bothWays)
		s.run(shortSiteLease + soon)
		s.saysNotLost("b")
		s.runsOn("b", time.Second)
		s.restartTogether("b", func(*node) {})
		s.run(soon)
		s.keepsWriting(shortSiteLease/2 - soon)
		silent, left := s.node("b/1").daemon.agent.LeaseWanes()
		require.Equal(s, []cluster.Site{"a"}, silent)
		require.InDelta(s, shortSiteLease/2, left, float64(soon))

		s.saysNotLost("b")
		s.keepsWriting(shortSiteLease * 3 / 4)
		require.True(s, s.holdsLease())
		s.run(shortSiteLease / 3)
		s.staysStopped(soon)
		cut.heal()
		s.runsOn("b", restWithin)
		s.neverRebooted()
		s.dropsStandbys()
	})
}

// In each of these the world fails if the desktop runs twice.
func TestAWaiverIsNoLongerThanTheOthersWait(t *testing.T) {
	inFiles := func(s stage, length string, sites ...cluster.Site) {
		for _, site := range sites {
			for _, n := range s.site(site) {
				s.edits(n.name, map[string]string{"site_lease": length})
			}
		}
		s.goBy("site_lease", length, sites...)
	}
	for name, cutOff := range map[string]func(stage){
		"lengthened just as the site is cut off": func(s stage) {
			s.maroon("b")
			s.sets("b", "", "site_lease", "3min")
		},
		"longer in that site's files": func(s stage) {
			inFiles(s, "3min", "b")
			s.run(10 * time.Second)
			s.maroon("b")
		},
		"shortened in the others' files during the cut": func(s stage) {
			s.maroon("b")
			inFiles(s, "5s", "a", "c", "d")
		},
		"shortened in the others' files before it": func(s stage) {
			inFiles(s, "5s", "a", "c", "d")
			s.until("the wait is shorter", time.Minute, func() bool { return s.state("c").SiteLeases.Longest == 5*time.Second })
			s.maroon("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, leasing(4), *plays, func(s stage) {
				d := newDisaster(s)
				cutOff(s)
				s.run(2 * shortSiteLease)
				s.powersUp("b", func(*node) {})
				s.saysNotRestored("b")
				require.Empty(s, s.state("b").Unpromised())
				s.saysNotLost("b")
				require.True(s, s.holdsLease())
				d.tell()
				d.recoverAt("c")
				d.recovered()
				s.keepsWriting(2 * soon)
				require.False(s, s.holdsLease())
				d.end()
			})
		})
	}
}

func TestASiteOfTheEarlierReleasePromisesNoWait(t *testing.T) {
	playOn(t, inVersion5, *plays, func(s stage) {
		s.upgradesTo(ledger.Version6, slices.Concat(s.site("a"), s.site("b"))...)
		s.run(15 * time.Second)
		require.Equal(s, []cluster.Site{"c"}, s.state("a").Unpromised())
		require.Equal(s, []cluster.Site{"a", "b"}, s.state("c").Unpromised())
		s.upgradesTo(ledger.Version6, s.site("c")...)
		s.run(15 * time.Second)
		require.Empty(s, s.state("a").Unpromised())
	})
}
