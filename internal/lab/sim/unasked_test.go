package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// isReportedLost waits until every site has the desktop as lost, and then discards it at a site that has kept its standby.
func (s stage) isReportedLost(standbys ...cluster.Site) {
	s.until("every site knows that it is lost", restWithin, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.serving() || s.record(n.name).Site != ledger.Nowhere })
	})
	for _, at := range standbys {
		require.True(s, s.state(at).Orphaned(s.state(at).Desktop(s.d.name)), at)
	}
	s.d.givenUp = true
	s.command(standbys[0], ledger.Recover{Sighting: s.state(standbys[0]).Desktop(s.d.name).Sighting(), Recovery: ledger.Recovery{Discard: true, Standbys: []cluster.Site{"a", "b", "c", "d"}}})
}

// Site c still owes its news to a, as the name's registrar, and by then that news is that the desktop is at a.
func TestNewsThatARestoredSiteHasADesktopErasesNothing(t *testing.T) {
	for _, version := range []int{ledger.Version6, ledger.Version7} {
		t.Run(fmt.Sprint("in version ", version), func(t *testing.T) {
			cfg := withStandbys
			cfg.version = version
			playOn(t, cfg, *plays, func(s stage) {
				s.renames("a", "c")
				s.stopsForRestores()
				s.movesStopped("b")
				before := s.backups()
				notices := lose[directory.Notice](s, to("a"))
				for _, at := range []cluster.Site{"c", "a"} {
					s.d.move(string(at))
					s.until("it has moved", 2*soon, func() bool { return s.d.record.Site == at })
					s.run(soon)
				}
				require.Contains(s, s.record("c/1").Tell, cluster.Site("a"))
				heal := s.silence("d")
				s.putsBack(before, "a")
				notices.stop()
				s.run(3 * soon)
				heal()
				s.isReportedLost("b", "c")
			})
		})
	}
}

// The backup has the claim, which the registrar answers again, in the epoch of the desktop's return.
func TestAClaimInABackupNeitherErasesNorDoublesItsDesktop(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.d.remove()
		s.rest()
		notices := lose[directory.Notice](s, to("a"))
		s.d = s.create(s.nameAt("c", "d"), "a")
		s.first(notices)
		s.run(soon)
		require.Contains(s, s.state("a").Claims, s.d.name)
		before := s.backups()
		notices.stop()
		s.rest()
		s.stopsForRestores()
		s.movesStopped("b", "a")
		s.putsBack(before, "a")
		s.isReportedLost("b")
		require.Empty(s, s.state("a").Claims)
	})
}
