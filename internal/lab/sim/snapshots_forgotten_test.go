package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

var sixSites = []int{3, 3, 3, 3, 3, 3}

// forgetsHistory recovers the desktop, which then knows nothing of the snapshots on some nodes.
func (s stage) forgetsHistory() (forgotten []*node, holds func() bool) {
	snap := s.snapshot()
	s.historyIsSafe()
	history := snapshots.SitesOf(s.d.holdersOf(snap.ID))
	snap.forfeit = true
	s.tour("c", "d")
	s.rest()
	s.net.listen(func(p packet) bool { _, part := p.msg.(snapshots.Part); return part }) // as on full links
	for _, site := range ledger.Except(history, "c", "d") {
		s.d.evict(site)
	}
	s.run(soon)
	unasked := lose[snapshots.Ask](s)
	s.outlives("d")
	s.run(5 * soon)
	unasked.stop()
	holds = func() bool { return slices.ContainsFunc(s.present(), func(n *node) bool { return n.holds(s.d) }) }
	require.Equal(s, "c", string(s.d.record.Site))
	s.d.forgottenOn = slices.DeleteFunc(s.present(), func(n *node) bool {
		return !n.holds(s.d) || n.site == "c" || slices.Contains(s.d.record.Standbys, n.site)
	})
	told := s.state("c").Registrars(s.d.name) // of any erasure
	forgotten = slices.DeleteFunc(slices.Clone(s.d.forgottenOn), func(n *node) bool { return slices.Contains(told, n.site) })
	require.NotEmpty(s, forgotten)
	return forgotten, holds
}

func TestAnErasureReachesTheSnapshotsThatARecoveryHasForgotten(t *testing.T) {
	t.Run("at once", func(t *testing.T) {
		playPast(t, realDays, sixSites, func(s stage) {
			defer lose[snapshots.Nudge](s).stop()
			_, holds := s.forgetsHistory()
			s.d.remove()
			s.until("they have gone", soon, func() bool { return !holds() })
		})
	})
	t.Run("after the name has been used again", func(t *testing.T) {
		playPast(t, realDays, sixSites, func(s stage) {
			unheard, untold := lose[snapshots.Nudge](s), lose[snapshots.Erased](s)
			forgotten, holds := s.forgetsHistory()
			unanswered := lose[directory.Located](s, func(p packet) bool { return slices.Contains(forgotten, p.to) })
			s.d.remove()
			s.rest()
			next := s.create(s.d.name, "c")
			s.until("the name has another desktop", 3*soon, next.exists)
			require.True(s, holds())
			unheard.stop()
			untold.stop()
			unanswered.stop()
			for _, n := range forgotten { // which spares the script the hours until their next nudge
				s.restartDaemons(n)
			}
			s.until("they have gone", time.Minute, func() bool { return !holds() })
		})
	})
}

func TestNamedSnapshotsAreRefusedBeforeTheyCouldFillADisk(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.d.idle = true
		s.run(time.Second)
		agent := s.d.last.node.daemon.agent
		overlay := agent.Replica(s.d.name).Store().Bytes()
		takes := func(size int64) (err error) {
			agent.ReportSpace(ledger.Space{Size: size, Free: size - overlay})
			done := false
			s.d.atHost(func(shelf *snapshots.Shelf) {
				shelf.Take(s.d.name, snapshots.Snapshot{ID: 1, Name: "kept"}, func(e error) { done, err = true, e })
			})
			s.until("it is answered", soon, func() bool { return done })
			agent.ReportSpace(ledger.Space{Size: 64 << 30, Free: 32 << 30})
			return err
		}
		require.ErrorIs(s, takes(2*overlay-1), snapshots.ErrPledged)
		s.snapshot()
	})
}
