package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestASiteThatIsRestoredFromBeforeALossGrantsTheLostOneNoLease(t *testing.T) {
	playOn(t, leasing(3), *plays, func(s stage) {
		d := newDisaster(s)
		backups := s.backups()
		s.maroon("b")
		for _, site := range []cluster.Site{"a", "c"} {
			s.command(site, ledger.LoseSite{Site: "b"})
			s.command(site, ledger.Learn{Sighting: d.last})
		}
		d.recoverAt("c")
		d.recovered()
		s.net.cuts = nil
		heal := s.silence("c")
		s.net.sever(func(from, to *node) bool { return from.site != to.site && from.site != "a" && to.site != "a" })
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.keepsWriting(shortSiteLease) // the world fails if it runs twice
		require.Equal(s, []cluster.Site{"c"}, s.state("a").Directory.Awaited)

		s.maroon("b")
		heal()
		s.command("a", ledger.LoseSite{Site: "b"})
		s.rest()
		s.command("a", ledger.Discard{Name: s.d.name, Term: d.newestRecord("a").Term})
	})
}

func TestASiteThatRestartsBesideASilentOneGrantsLeasesOnTheWordOfWitnessesOrAnOperator(t *testing.T) {
	for _, sites := range []int{3, 4} {
		playOn(t, leasing(sites), *plays, func(s stage) {
			s.tour("b")
			s.rest()
			heal := s.silence("b", "c", "d")
			s.powerCut("c", func(*node) {})
			if s.run(shortSiteLease + soon); sites == 3 {
				s.staysStopped(soon)
				s.saysNotRestored("c")
			}
			s.runsOn("b", soon)
			s.keepsWriting(time.Second)
			s.neverRebooted()
			heal()
			s.dropsStandbys()
		})
	}
}

func TestADesktopNeedsALeaseWhileASilentSiteMayHaveAStandbyThatItsLedgerForgot(t *testing.T) {
	playOn(t, leasing(4), *plays, func(s stage) {
		s.rest()
		heal := s.silence("d")
		s.powersUp("a", func(*node) {})
		s.runsOn("a", 4*soon)
		s.keepsWriting(shortSiteLease)
		require.Empty(s, s.record("a/1").Standbys)
		rest := s.silence("b", "c")
		s.run(shortSiteLease + soon)
		s.staysStopped(soon)
		heal()
		s.runsOn("a", 4*soon)
		rest()
	})
}
