package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The other sites ask for its names between its first node's join, which begins a failover, and its last's, which upgrades its ledger.
func TestASiteThatIsTheLastToStartOnThisReleaseIsNotTakenForRestored(t *testing.T) {
	for _, version := range []int{2, ledger.OldestServed} {
		playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true, version: version}, *plays, func(s stage) {
			if version == ledger.OldestServed { // no desktop moves under an older one
				s.tour("b", "a")
			}
			s.rest()
			s.stormy = true
			host := s.d.last.node
			for _, n := range s.nodes {
				n.crash()
				n.speaks = 0
			}
			s.heal()
			s.until("it has a leader", soon, func() bool { return s.node("a/1").daemon != nil && s.leader("a") != nil })
			late := s.cut(string(others(s.site("a"), host, s.leader("a"))[0].name), "", bothWays)
			s.run(700 * time.Millisecond)
			late.heal()
			s.runsOn("a", soon+failoverWithin)
			s.rest()
			require.Zero(s, s.record("a/1").Rewound)
			s.dropsStandbys()
		})
	}
}

// Site b records the loss in protocol version 4, which has no leases, so it cannot tell a that c has stopped.
func TestAnUpgradeFencesNoSiteThatWasLostBeforeIt(t *testing.T) {
	cfg := leasing(3)
	cfg.version = ledger.Version4
	for _, told := range []cluster.Site{"a", "b"} {
		playOn(t, cfg, *plays, func(s stage) {
			upgrades := func(site cluster.Site) {
				for _, n := range s.site(site) {
					n.speaks = 0
				}
				s.cycles(s.site(site)...)
				s.until("it is upgraded", restWithin, func() bool { return s.site(site)[0].serving() && s.state(site).Version >= ledger.OldestServed })
			}
			s.stormy = true
			lose[directory.AmILost](s, func(p packet) bool { // that release asked for no lease, and answered no such question
				return p.to.speaks != 0 || s.node(p.from.Node).speaks != 0
			})
			upgrades("a")
			s.splits("c")
			s.declares([]cluster.Site{"a", "b"}, "c")
			upgrades("b")
			s.run(2 * shortSiteLease)
			require.Equal(s, []cluster.Site{"c"}, s.state("b").SiteLeases.Presumed)
			require.ErrorContains(s, s.errIfUnfenced("a"), "may still run at c:")
			s.command(told, ledger.SwitchedOff{Site: "c"})
			s.until("the word fences it", 2*shortSiteLease, func() bool { return !s.state("a").LostMayRun() })
		})
	}
}
