package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// restoresBlindly restores site a so that no review sees anything, as in protocol version 2.
func (s stage) restoresBlindly(backups map[*node]*memfs.FS) {
	defer s.net.listen(func(p packet) bool {
		if list, ok := p.msg.(directory.NameList); ok && len(list.Roll) > 0 {
			list.Roll = nil
			s.after(0, func() { s.node(p.from.Node).daemon.send(p.to.name, list) })
			return true
		}
		return false
	})()
	s.powerCut("a", func(n *node) { n.fs = backups[n] })
	s.until("the review ends", restWithin, func() bool {
		return s.node("a/1").serving() && s.record("a/1").Started && s.record("a/1").Epoch > 1 && !s.record("a/1").Held
	})
}

// movesStopped moves a desktop that does not run.
func (s stage) movesStopped(places ...cluster.Site) {
	for _, to := range places {
		s.d.move(string(to))
		s.until("it has moved", 2*soon, func() bool { return s.d.record.Site == to })
		s.rest()
	}
}

// twinned leaves a stale copy at site a of a desktop that has moved on. Both are stopped, and the stale one takes the higher epoch.
func (s stage) twinned(places ...cluster.Site) {
	s.command("a", ledger.SetPower{Name: s.d.name})
	s.rest()
	s.doubtful = true
	backups := s.backups()
	s.movesStopped(places...)
	s.restoresBlindly(backups)
}

func TestTwinsFindOutFromTheirMovesWhichIsStale(t *testing.T) {
	for _, first := range []cluster.Site{"a", "b"} {
		t.Run("found at "+string(first), func(t *testing.T) {
			play(t, func(s stage) {
				s.twinned("b")
				other := map[cluster.Site]cluster.Node{"a": "b/1", "b": "a/1"}[first]
				s.command(first, ledger.NoteTwin{Sighting: s.record(other).Sighting()})
				s.until("one is left", 3*soon, func() bool {
					require.Empty(s, s.record("b/1").Contested)
					return s.record("a/1").Site == "b" && len(s.record("b/1").Twins) == 0
				})
				s.rest()
				for _, n := range s.site("a") {
					require.Len(s, n.aside(s.d), 1, n)
					host, err := s.find(n, s.d.name)
					require.NoError(s, err)
					require.EqualValues(s, "b", host.Site())
				}
			})
		})
	}
}

// The move away from a is no longer on record.
func TestTwinsThatTheirMovesDoNotTellApartWaitForAnOperator(t *testing.T) {
	play(t, func(s stage) {
		s.command("a", ledger.SetPower{Name: s.d.name})
		s.rest()
		s.doubtful = true
		backups := s.backups()
		s.movesStopped("b")
		s.run(time.Minute)
		for range 6 {
			s.movesStopped("c", "b")
		}
		s.restoresBlindly(backups)
		s.command("b", ledger.SetPower{Name: s.d.name, On: true})
		s.runsOn("b", soon)

		s.d.last.doomed = true
		s.command("a", ledger.NoteTwin{Sighting: s.record("b/1").Sighting()})
		s.until("both are stopped", 3*soon, func() bool {
			return s.record("a/1").Contested == "b" && s.record("b/1").Contested == "a" && s.d.running() == nil
		})
		for _, n := range append(s.site("a"), s.site("b")...) {
			require.True(s, n.holds(s.d), n)
		}
		s.command("a", ledger.Trash{Name: s.d.name, For: time.Hour})
		s.until("the other may start", 2*soon, func() bool { return s.record("b/1").Contested == "" })
		s.command("b", ledger.SetPower{Name: s.d.name, On: true})
		s.runsOn("b", soon)
		s.command("a", ledger.Erase{Name: s.d.name})
		s.until("it has no twin", 2*soon, func() bool { return len(s.record("b/1").Twins) == 0 })
		s.keepsWriting(time.Second)
	})
}

// The standby's site has acted on a deletion that the restore has undone, in an epoch that the desktop has yet to reach again.
func TestADesktopThatWasRestoredWithNoReviewStillMovesToItsStandbysSite(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.checkpoints()
		s.command("a", ledger.SetPower{Name: s.d.name})
		s.rest()
		backups, record := s.backups(), s.d.record
		for range 3 {
			s.command("a", ledger.Trash{Name: s.d.name, For: time.Hour})
			s.run(time.Second)
			s.command("a", ledger.Undelete{Name: s.d.name})
		}
		s.rest()
		clear(s.listings)
		s.doubtful, s.d.record, s.d.index = true, record, 0
		s.restoresBlindly(backups)
		require.Less(s, s.record("a/1").Sighting().Epoch, s.record("b/1").Purged)
		s.movesStopped("b")
		s.d.remove()
	})
}
