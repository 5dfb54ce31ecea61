package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	plans "github.com/driftdesk/driftdesk/internal/control/recovery"
)

// playGrowing plays on so many sites, of which the founders know no others. The desktop runs at a, and has a standby at b.
func playGrowing(t *testing.T, sites int, founders []cluster.Site, script func(stage)) {
	t.Helper()
	playGrowingOn(t, leasing(sites), founders, script)
}

func playGrowingOn(t *testing.T, cfg config, founders []cluster.Site, script func(stage)) {
	t.Helper()
	if *plays == 0 {
		t.Skip("-plays is 0")
	}
	for seed := range *plays {
		require.NoError(t, simulate(seed, nil, func(w *world) {
			s := stage{world: w}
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

// switchesOff leaves each of some sites with no path, and tells another that they are lost and off.
func (s stage) switchesOff(told cluster.Site, sites ...cluster.Site) {
	for _, site := range sites {
		s.splits(site)
		s.command(told, ledger.LoseSite{Site: site})
		s.command(told, ledger.SwitchedOff{Site: site})
	}
}

// errIfUnfenced returns the refusal of a recovery at a site, if no wait would end it.
func (s stage) errIfUnfenced(at cluster.Site) error {
	if state := s.state(at); state.SiteLeases.Unfenced {
		return plans.ErrIfLostMayRun(state, 0)
	}
	return nil
}

// polls picks, among the questions about leases, those that ask whether lost sites are fenced.
func polls(p packet) bool { return len(p.msg.(directory.AmILost).Ended) > 0 }

// shortensLease restarts the daemons of some sites with another site_lease, and waits until their ledgers have it.
func (s stage) shortensLease(length time.Duration, sites ...cluster.Site) {
	if length == s.siteLease {
		return
	}
	s.siteLease = length
	for _, site := range sites {
		for _, n := range s.site(site) {
			n.crashDaemon().heal()
		}
	}
	s.run(2 * shortSiteLease)
	for _, site := range sites {
		require.Equal(s, length, s.state(site).SiteLeases.Longest)
	}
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
				require.ErrorContains(s, s.errIfUnfenced(site), "--switched-off", site)
			}
			s.command("b", ledger.SwitchedOff{Site: "a"})
			s.command("b", ledger.SwitchedOff{Site: "c"})
			for _, site := range left {
				s.until("the word has spread", 2*soon, func() bool { return !s.state(site).LostMayRun() })
				require.NoError(s, s.errIfUnfenced(site))
			}
		})
	}
}

func TestATrueWordAboutOneLostSiteLeavesNoOtherRunning(t *testing.T) {
	for name, c := range map[string]struct {
		left    []cluster.Site
		declare bool
		lease   time.Duration // of the sites that are left
	}{
		"under the lease that it granted":    {[]cluster.Site{"b"}, false, shortSiteLease},
		"under a longer one than the rest's": {[]cluster.Site{"b"}, false, shortSiteLease / 4},
		"after each half has lost the other": {[]cluster.Site{"b", "d"}, true, shortSiteLease},
	} {
		t.Run(name, func(t *testing.T) {
			playGrowing(t, len(c.left)+2, append([]cluster.Site{"a", "c"}, c.left...), func(s stage) {
				s.shortensLease(c.lease, c.left...)
				s.splits("a", "c")
				s.declares(c.left, "a", "c")
				if c.declare {
					s.declares([]cluster.Site{"a", "c"}, c.left...)
				}
				s.switchesOff("b", "c")
				for range 2 * shortSiteLease / time.Second {
					s.run(time.Second)
					require.True(s, s.state("b").LostMayRun() || s.d.running() == nil, "the desktop runs at a site that is fenced")
				}
				require.ErrorContains(s, s.errIfUnfenced("b"), "may still run at a:")
				s.switchesOff("b", "a")
				s.until("both are fenced", 2*soon, func() bool { return !s.state("b").LostMayRun() })
			})
		})
	}
}

func TestATrueWordWakesNoSiteThatHasBeenFenced(t *testing.T) {
	type sites = []cluster.Site
	for name, c := range map[string]struct{ near, off, on, lost sites }{
		"if the standby's site is silent":        {sites{"a", "c"}, sites{"d", "e"}, sites{"b"}, nil},
		"if that is declared lost":               {sites{"a", "c"}, sites{"d", "e"}, sites{"b"}, sites{"b"}},
		"if that is the only other one left":     {sites{"a"}, sites{"c"}, sites{"b"}, sites{"b"}},
		"if that is off, and had a neighbour":    {sites{"a"}, sites{"b"}, sites{"c"}, nil},
		"if that neighbour is declared lost too": {sites{"a"}, sites{"b"}, sites{"c"}, sites{"c"}},
	} {
		t.Run(name, func(t *testing.T) {
			all := slices.Concat(c.near, c.off, c.on)
			playGrowing(t, len(all), all, func(s stage) {
				token := s.issueAtA()
				s.splits(c.near...)
				s.declares(slices.Concat(c.off, c.on), c.near...)
				require.False(s, s.state("b").LostMayRun())
				for _, site := range c.near {
					s.switchesOff(site, c.off...)
				}
				s.declares(c.near, c.lost...)
				require.True(s, s.d.running() == nil, "the desktop runs at a site that is fenced")
				require.ErrorIs(s, s.checkToken(token), ledger.ErrUndecided)

				for _, site := range c.near {
					s.switchesOff(site, c.on...)
				}
				s.staysStopped(2 * soon)
				s.saysNotLost("a")
				s.runsOn("a", soon)
				s.until("users are let in", soon, func() bool { return s.checkToken(token) == nil })
				s.neverRebooted()
			})
		})
	}
}

func TestALostSitesLongerLeaseMakesNoMajority(t *testing.T) {
	playGrowing(t, 3, []cluster.Site{"a", "b", "c"}, func(s stage) {
		s.shortensLease(shortSiteLease/4, "b")
		lose[directory.AmILost](s, func(p packet) bool { return p.from.Node.Site() == "c" || p.from.Node.Site() == "a" && polls(p) })
		s.run(shortSiteLease + soon)
		s.switchesOff("a", "c")
		s.switchesOff("b", "c")
		s.until("only the standby's site has fenced it", soon, func() bool { return !s.state("b").LostMayRun() })
		s.splits("a")
		s.command("b", ledger.LoseSite{Site: "a"})
		s.until("the other is fenced", shortSiteLease/2, func() bool { return s.state("b").LostSites["a"] && !s.state("b").LostMayRun() })
		require.True(s, s.d.running() == nil, "the desktop runs at a site that is fenced")
	})
}

func TestSitesThatAreAddedDuringACutOutnumberNoneThatIsOff(t *testing.T) {
	playGrowing(t, 5, []cluster.Site{"a", "b", "c"}, func(s stage) {
		s.splits("b", "c")
		s.declares([]cluster.Site{"b", "c"}, "a")
		require.False(s, s.state("b").LostMayRun())
		for _, site := range []cluster.Site{"a", "d", "e"} {
			s.switchesOff(site, "b")
		}
		s.giveRoster("a", nil, soon)
		s.run(2 * shortSiteLease)
		require.True(s, s.d.running() == nil, "the desktop runs at a site that is fenced")
	})
}

// A recovered desktop may have moved there. The site that is cut off cannot tell that from the end of all the others.
func TestASiteThatIsAddedBehindACutKeepsALostOneFenced(t *testing.T) {
	playGrowing(t, 4, []cluster.Site{"a", "b", "c"}, func(s stage) {
		s.splits("a")
		s.giveRoster("b", nil, soon)
		s.giveRoster("c", nil, soon)
		s.declares([]cluster.Site{"b", "c", "d"}, "a")
		require.False(s, s.state("d").LostMayRun())
		s.switchesOff("a", "b", "c")
		s.staysStopped(2 * shortSiteLease)
		require.False(s, s.state("a").LostMayRun())
		require.Contains(s, plans.Unheard(s.state("a"))[0], "site recover a")
		s.saysNotLost("a")
		s.runsOn("a", soon)
		s.until("the waiver has done its work", 4*soon, func() bool { return !s.state("a").SiteLeases.Waived })
		s.keepsWriting(shortSiteLease)
	})
}

func TestSitesThatAreOffBeforeTheirLeasesEndPauseNothing(t *testing.T) {
	for _, off := range [][]cluster.Site{{"b", "d"}, {"b", "c", "d"}} {
		playGrowing(t, 4, []cluster.Site{"a", "b", "c", "d"}, func(s stage) {
			for _, left := range ledger.Except([]cluster.Site{"a", "c"}, off...) {
				s.switchesOff(left, off...)
			}
			s.keepsWriting(2 * shortSiteLease)
			require.False(s, s.state("a").LostMayRun())
			require.Zero(s, s.d.lapses)
		})
	}
}

// The survivors could not tell that from a cut, after which an operator on the other side could fence them.
func TestHalfOfTheSitesAreLostOnlyWithTheWordThatTheyAreOff(t *testing.T) {
	playGrowingOn(t, weekly(4), []cluster.Site{"a", "b", "c", "d"}, func(s stage) {
		s.maroon("b", "d")
		s.declares([]cluster.Site{"a", "c"}, "b")
		_, err := plans.PlanSiteLoss(s.state("a"), "d", false)
		require.ErrorContains(s, err, "--switched-off")
		s.switchesOff("a", "b", "d")
		s.switchesOff("c", "d")
		s.until("both are fenced", 4*soon, func() bool { return !s.state("a").LostMayRun() && !s.state("c").LostMayRun() })
		require.Zero(s, s.d.lapses)
		s.skips(2 * week)
		s.keepsWriting(soon)
	})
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
