package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// isForgottenAtB has the desktop run at b, whose third node is off, and whose verdict never leaves. The other two then go back to before the move.
func (s stage) isForgottenAtB(restore func(*node, *memfs.FS), meanwhile func()) {
	s.stormy = true
	s.net.listen(s.noteMoment)
	verdicts, old := lose[handoff.Verdict](s, to("a")), s.diskImages()
	s.pairAt(handoff.Ready{})
	s.runsOn("b", soon)
	s.keepsWriting(time.Second)
	meanwhile()
	s.powerCut("b", func(n *node) {
		if n.name != "b/3" {
			restore(n, old[n])
		}
	})
	verdicts.stop()
}

func TestASourceStaysPausedWhenTwoLedgersHaveLostItsCutover(t *testing.T) {
	for name, c := range map[string]struct {
		restore func(*node, *memfs.FS)
		source  func(stage)
	}{
		"copies":                     {fromCopy, func(stage) {}},
		"snapshots":                  {fromSnapshot, func(stage) {}},
		"the source's daemon is new": {fromCopy, func(s stage) { s.node("a/1").crashDaemon().heal() }},
		"the source has a power cut": {fromCopy, func(s stage) { s.powerCut("a", func(*node) {}) }},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				s.isForgottenAtB(c.restore, func() {})
				c.source(s)
				s.staysStopped(4 * soon)
				require.False(s, s.record("a/1").Attempt.Returned)
				s.loss.forgetful = "b"
				s.acceptsLoss("a")
				s.runsOn("a", 2*soon)
			})
		})
	}
}

func TestASourceGivesUpADesktopThatWentOnFromASiteWhichHasForgottenIt(t *testing.T) {
	play(t, func(s stage) {
		s.isForgottenAtB(fromCopy, func() {
			s.d.move("c")
			s.runsOn("c", 2*soon)
		})
		s.keepsWriting(4 * soon)
		require.Nil(s, s.record("a/1").Attempt)
		s.neverRebooted()
	})
}

func TestASourceThatIsRestoredToTheMiddleOfACutoverKnowsThatItHasGoneBack(t *testing.T) {
	play(t, func(s stage) {
		s.stopsForRestores()
		s.stormy = true
		verdicts := lose[handoff.Verdict](s, to("a"))
		s.d.move("b")
		s.first(verdicts)
		during := s.backups()
		verdicts.stop()
		s.rest()
		s.movesStopped("a")
		after := s.backups()
		s.putsBack(during, "a")
		s.until("it has heard of the return", restWithin, func() bool {
			return s.node("a/1").serving() && s.record("a/1").Attempt != nil && s.record("a/1").Attempt.Returned
		})
		s.putsBack(after, "a") // as the alarm says
		s.settlesAt("a")
	})
}

func TestARestoredSourceReportsAsLostADesktopThatWasOnceDeletedAndHadReturned(t *testing.T) {
	play(t, func(s stage) {
		s.stopsForRestores()
		s.stormy = true
		verdicts := lose[handoff.Verdict](s, to("a"))
		s.d.move("b")
		s.first(verdicts)
		during := s.backups()
		verdicts.stop()
		s.rest()
		s.movesStopped("a")
		s.command("a", ledger.Trash{Name: s.d.name, For: time.Hour})
		s.run(soon)
		s.command("a", ledger.Undelete{Name: s.d.name})
		s.rest()
		s.putsBack(during, "a")
		s.until("it is reported as lost", restWithin, func() bool {
			return s.node("a/1").serving() && s.record("a/1").Site == ledger.Nowhere && s.record("b/1").Site == ledger.Nowhere
		})
		s.d.deleted = true
		s.command("a", ledger.Recover{Sighting: s.record("a/1").Sighting(), Recovery: ledger.Recovery{Discard: true, Standbys: []cluster.Site{"b"}}})
	})
}

func TestAnAttemptThatItsDestinationNeverHadNeedsNoOperator(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		requests := lose[handoff.Prepare](s)
		s.d.move("b/1")
		s.first(requests)
		s.node("a/1").crash()
		s.powerCut("b", func(*node) {})
		s.failsOver("a")
	})
}
