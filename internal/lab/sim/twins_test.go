package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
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

// Neither is held, so the first to find out holds its own.
func TestTwinsThatNoReviewHasFoundWaitForAnOperator(t *testing.T) {
	for first, other := range map[cluster.Site]cluster.Site{"a": "b", "b": "a"} {
		t.Run("found at "+string(first), func(t *testing.T) {
			play(t, func(s stage) {
				s.twinned("b")
				s.command(first, ledger.NoteTwin{Sighting: s.record(s.site(other)[0].name).Sighting()})
				s.until("one is held", soon, func() bool { return len(s.usable()) == 1 })
				s.disputed(first, other)
				s.chooses("b", "a")
			})
		})
	}
}

// twinsFindEachOther has each site hear that the other's copy is not held.
func (s stage) twinsFindEachOther() {
	s.twinned("b")
	var answers []packet
	release := s.net.listen(func(p packet) bool {
		l, ok := p.msg.(directory.Located)
		if ok = ok && l.Stance.Proven != 0; ok {
			answers = append(answers, p)
		}
		return ok
	})
	s.command("a", ledger.NoteTwin{Sighting: s.record("b/1").Sighting()})
	s.until("a has answered too", soon, func() bool {
		return slices.ContainsFunc(answers, func(p packet) bool { return p.from.Node.Site() == "a" })
	})
	release()
	for _, p := range answers {
		s.node(p.from.Node).daemon.send(p.to.name, p.msg)
	}
}

func TestOneOfTwoTwinsThatFindEachOtherAtOnceCanStillBeUsed(t *testing.T) {
	var usable int
	require.NoError(t, staged(config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, func(s stage) {
		s.twinsFindEachOther()
		s.run(soon)
		usable = len(s.usable())
		s.disputed("a", "b")
		s.chooses("b", "a")
	})(0, nil))
	openbug.Shows(t, "both-twins-held", func(t openbug.T) { require.Equal(t, 1, usable) })
}

// The chosen one goes on a lease after the other has gone.
func TestTwinsThatFindEachOtherAtOnceAreBothHeldUntilAnOperatorChooses(t *testing.T) {
	play(t, func(s stage) {
		s.twinsFindEachOther()
		s.until("both are held", soon, func() bool { return len(s.usable()) == 0 })
		s.disputed("a", "b")
		s.chooses("b", "a")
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
