package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// playGrowing plays on so many sites, of which the founders know no others. The desktop runs at a, and has a standby at b.
func playGrowing(t *testing.T, sites int, founders []cluster.Site, script func(stage)) {
	t.Helper()
	if *plays == 0 {
		t.Skip("-plays is 0")
	}
	for seed := range *plays {
		require.NoError(t, simulate(seed, nil, func(w *world) {
			s, cfg := stage{world: w}, leasing(sites)
			cfg.think = 60 * time.Millisecond
			w.build(cfg)
			w.stormy = true
			for _, n := range w.nodes {
				if slices.Contains(founders, n.site) {
					n.roster = w.rosterOf(founders...)
				}
			}
			w.run(soon)
			w.create("ann", "b")
			w.run(soon)
			s.d = w.named("ann")
			s.command("b", ledger.RequestMove{Name: "ann", ID: "m", To: "a"})
			s.runsOn("a", 2*soon)
			w.run(soon)
			script(s)
		}))
	}
}

// declares has each of some sites record that the others are lost, and lets every lease run out.
func (s stage) declares(at []cluster.Site, lost ...cluster.Site) {
	for _, site := range at {
		for _, other := range lost {
			s.command(site, ledger.LoseSite{Site: other})
		}
	}
	s.run(2 * shortSiteLease)
}

// splits cuts some sites off from the rest. Unlike those that are marooned, they still take orders.
func (s stage) splits(side ...cluster.Site) {
	s.net.sever(func(from, to *node) bool { return slices.Contains(side, from.site) != slices.Contains(side, to.site) })
}

func TestASiteThatIsAddedDuringACutKeepsNoLostOneRunning(t *testing.T) {
	for _, sites := range []int{3, 4} {
		playGrowing(t, sites, []cluster.Site{"a", "b"}, func(s stage) {
			s.splits("b")
			s.giveRoster("a", nil, soon)
			s.declares([]cluster.Site{"b"}, "a")
			require.False(s, s.state("b").LostMayRun())
			require.True(s, s.d.running() == nil, "the desktop runs at a site whose lease has been waited out")
		})
	}
}

func TestASiteThatIsAddedWhileAnotherIsDownPausesNothing(t *testing.T) {
	playGrowing(t, 4, []cluster.Site{"a", "b", "c"}, func(s stage) {
		s.splits("b")
		s.giveRoster("a", nil, soon)
		s.giveRoster("c", nil, soon)
		s.run(2 * shortSiteLease)
		s.keepsWriting(soon)
		s.command("a", ledger.RequestMove{Name: "ann", ID: "on", To: "d"})
		s.runsOn("d", 4*soon)
		s.keepsWriting(shortSiteLease)
	})
}

func TestLostSitesThatCouldKeepEachOtherRunningAreFencedOnlyByAnOperator(t *testing.T) {
	for _, left := range [][]cluster.Site{{"b"}, {"b", "d", "e"}} {
		playGrowing(t, len(left)+2, []cluster.Site{"a", "b", "c"}, func(s stage) {
			s.splits("a", "c")
			s.giveRoster("b", nil, soon)
			s.run(2 * soon)
			s.declares(left, "a", "c")
			s.keepsWriting(soon)
			for _, site := range left {
				require.True(s, s.state(site).LostMayRun(), site)
				require.ErrorContains(s, s.state(site).ErrIfUnfenced(), "--switched-off", site)
			}
			s.command("b", ledger.SwitchedOff{Site: "a"})
			s.command("b", ledger.SwitchedOff{Site: "c"})
			for _, site := range left {
				s.until("the word has spread", 2*soon, func() bool { return !s.state(site).LostMayRun() })
				require.NoError(s, s.state(site).ErrIfUnfenced())
			}
		})
	}
}

func TestATrueWordAboutOneLostSiteLeavesNoOtherRunning(t *testing.T) {
	for name, c := range map[string]struct {
		left    []cluster.Site
		declare bool
	}{
		"under the lease that it granted":    {[]cluster.Site{"b"}, false},
		"after each half has lost the other": {[]cluster.Site{"b", "d"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			playGrowing(t, len(c.left)+2, append([]cluster.Site{"a", "c"}, c.left...), func(s stage) {
				s.splits("a", "c")
				s.declares(c.left, "a", "c")
				if c.declare {
					s.declares([]cluster.Site{"a", "c"}, c.left...)
				}
				s.splits("c")
				s.command("b", ledger.SwitchedOff{Site: "c"})
				s.until("the other is fenced", 2*shortSiteLease, func() bool { return !s.state("b").LostMayRun() })
				require.True(s, s.d.running() == nil, "the desktop runs at a site whose lease has been waited out")
			})
		})
	}
}

// The survivors cannot tell that from a cut, after which an operator on the other side could fence them.
func TestRemovingHalfOfTheSitesAtOncePausesNothing(t *testing.T) {
	var running bool
	playGrowing(t, 4, []cluster.Site{"a", "b", "c", "d"}, func(s stage) {
		s.maroon("b", "d")
		s.declares([]cluster.Site{"a", "c"}, "b", "d")
		running = s.d.running() != nil
		s.command("a", ledger.SwitchedOff{Site: "b"})
		s.command("a", ledger.SwitchedOff{Site: "d"})
		s.runsOn("a", soon)
		s.neverRebooted()
	})
	openbug.Shows(t, "site-removal-shuts-users-out", func(t openbug.T) { require.True(t, running) })
}

func TestASiteThatIsCutOffGainsNothingByDeclaringTheRestLost(t *testing.T) {
	for _, lost := range [][]cluster.Site{{"b"}, {"b", "c"}} {
		playGrowing(t, 3, []cluster.Site{"a", "b", "c"}, func(s stage) {
			s.splits("a")
			s.declares([]cluster.Site{"b", "c"}, "a")
			s.declares([]cluster.Site{"a"}, lost...)
			require.False(s, s.state("b").LostMayRun())
			require.True(s, s.d.running() == nil, "the desktop runs at a site whose lease has been waited out")
		})
	}
}

func TestALostSiteOfTheLastReleaseIsFencedOnlyByAnOperator(t *testing.T) {
	cfg := leasing(4)
	cfg.version = ledger.Version4
	playOn(t, cfg, *plays, func(s stage) {
		d := newDisaster(s)
		s.upgrades(others(s.nodes, s.site("b")...)...)
		s.maroon("b")
		d.tell()
		d.recoverAt("c")
		s.run(2 * shortSiteLease) // the world fails if it runs twice
		s.runsOn("b", 0)
		require.Error(s, s.state("c").ErrIfUnfenced())
		s.writeOff("b/1", "b/2", "b/3")
		s.faults = nil
		s.command("c", ledger.SwitchedOff{Site: "b"})
		d.recovered()
		d.end()
	})
}

func TestALeaseFromASiteOfTheLastReleaseIsWaitedOut(t *testing.T) {
	cfg := leasing(3)
	cfg.version = ledger.Version4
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
