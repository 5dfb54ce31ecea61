package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

// missWrite moves the desktop to b, and returns what its source will find.
func (s stage) missWrite() ledger.Mismatch {
	s.tour("b")
	s.rest()
	rec := s.record("b/1")
	return ledger.Mismatch{Name: rec.Name, ID: rec.Spec.ID, MoveID: rec.Move("").ID, Epoch: rec.Epoch}
}

// report has the source find the mismatch, and calls meanwhile before any news of it leaves the node. It returns how often that reboots the desktop.
func (s stage) report(found ledger.Mismatch, meanwhile func()) (reboots int) {
	boots, news := s.d.boots, lose[site.Mismatch](s)
	if p := s.d.running(); p != nil {
		p.doomed = true
	}
	d, recorded := s.node("a/1").daemon, false
	d.post(func() { d.agent.ReportMismatch(found, func() { recorded = true }) })
	s.until("the source has recorded it", soon, func() bool { return recorded })
	meanwhile()
	news.stop()
	s.run(2 * soon)
	require.Empty(s, s.node("a/2").daemon.agent.State().OwedMismatches)
	reboots = s.d.boots - boots
	s.replay(news)
	s.run(soon)
	require.Equal(s, boots+reboots, s.d.boots, "a repeat has rebooted it")
	return reboots
}

func TestAMismatchOutlivesItsSourcesDaemons(t *testing.T) {
	play(t, func(s stage) {
		require.Equal(s, 1, s.report(s.missWrite(), func() { s.restartDaemons(s.site("a")...) }))
		require.NotNil(s, s.record("b/1").Mismatched(time.Time{}))
	})
}

func TestAMismatchFollowsItsDesktopPastASilentSite(t *testing.T) {
	for _, last := range []string{"a", "c"} {
		t.Run("to "+last, func(t *testing.T) {
			play(t, func(s stage) {
				found := s.missWrite()
				s.tour(last)
				s.rest()
				s.cut("b", "", bothWays)
				require.Equal(s, 1, s.report(found, func() {}))
			})
		})
	}
}

func TestAMismatchSparesMemoryThatIsNewer(t *testing.T) {
	play(t, func(s stage) {
		found := s.missWrite()
		s.d.running().crash()
		s.failsOver("b")
		s.tour("c")
		s.rest()
		require.Zero(s, s.report(found, func() {}))
		require.NotNil(s, s.record("c/1").Mismatched(time.Time{}))
	})
}

func TestAMismatchEndsWithItsDesktop(t *testing.T) {
	play(t, func(s stage) {
		found := s.missWrite()
		s.d.remove()
		s.rest()
		require.Zero(s, s.report(found, func() {}))
	})
}

func TestAMoveIsUnverifiedUntilItsSourceHasAMatchWhereverTheDesktopGoes(t *testing.T) {
	play(t, func(s stage) {
		d, audited := s.node("a/1").daemon, func() {}
		d.post(func() { audited = d.agent.Auditing(s.d.name) })
		s.unchecked = true
		asks := lose[site.AskMatch](s) // or the world would not come to rest
		move, boots := s.missWrite(), s.d.boots
		s.tour("c")
		s.rest()
		asks.stop()
		s.until("the second source has said that it cannot tell", 2*soon, func() bool { return s.record("c/1").Move("").Unverified.From == "" })
		s.run(soon)
		require.Len(s, s.record("c/1").UnverifiedMoves(), 2)
		d.post(func() {
			d.agent.ReportMatch(ledger.Match{Name: move.Name, ID: move.ID, Epoch: move.Epoch}, func() {})
			audited()
		})
		s.until("the first move is verified", 2*soon, func() bool { return s.record("c/1").Move(move.MoveID).Verified })
		require.Len(s, s.record("c/1").UnverifiedMoves(), 1)
		require.Equal(s, boots, s.d.boots, "silence has rebooted it")

		s.d.running().crash()
		s.failsOver("c")
		s.rest()
		require.Empty(s, s.record("c/1").UnverifiedMoves(), "its memory is new")
	})
}

func TestASourceIsNeededUntilItsMatchIsOnRecord(t *testing.T) {
	play(t, func(s stage) {
		d := s.node("a/1").daemon
		d.post(func() { d.agent.Auditing(s.d.name) }) // which a hung disk can keep from ending
		s.unchecked = true
		asks := lose[site.AskMatch](s) // or the world would not come to rest
		move := s.missWrite()
		asks.stop()
		s.run(2 * soon)
		require.True(s, d.agent.Vouching())
		d.post(func() { d.agent.ReportMatch(ledger.Match{Name: move.Name, ID: move.ID, Epoch: move.Epoch}, func() {}) })
		s.until("it may stop", 2*soon, func() bool { return !d.agent.Vouching() })
		require.True(s, s.record("b/1").Move(move.MoveID).Verified)
	})
}

func TestAMatchOutlivesItsSourcesDaemons(t *testing.T) {
	play(t, func(s stage) {
		s.unchecked = true
		asks := lose[site.AskMatch](s)
		move, d, kept := s.missWrite(), s.node("a/1").daemon, false
		d.post(func() {
			d.agent.ReportMatch(ledger.Match{Name: move.Name, ID: move.ID, Epoch: move.Epoch}, func() { kept = true })
		})
		s.until("the source has recorded it", soon, func() bool { return kept })
		s.restartDaemons(s.site("a")...)
		asks.stop()
		s.until("the move is verified", 2*soon, func() bool { return s.record("b/1").Move(move.MoveID).Verified })
	})
}
