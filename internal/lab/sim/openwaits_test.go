package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// holdsIn asserts, for an open bug, what a script reports. The world's own checks must hold all the while.
func holdsIn(t *testing.T, cfg config, bug string, script func(stage) bool) {
	t.Helper()
	held := false
	require.NoError(t, staged(cfg, func(s stage) { held = script(s) })(0, nil))
	openbug.Shows(t, bug, func(t openbug.T) { require.True(t, held) })
}

var quickFailover = config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}

// runsThrough reports whether the desktop runs somewhere after a fault has held a step of a move for longer than a freeze.
func runsThrough(step any, fault func(stage)) func(stage) bool {
	return func(s stage) bool {
		s.stormy = true
		s.atStep(step, "b/1")
		fault(s)
		s.run(2 * handoff.MaxFreeze)
		return s.d.running() != nil
	}
}

func TestAFreezeEndsInTimeThoughTheSourcesDaemonIsPaused(t *testing.T) {
	holdsIn(t, quickFailover, "host-pause-holds-freeze", runsThrough(handoff.Seal{}, func(s stage) { s.node("a/1").pauseDaemon() }))
}

func TestADesktopRunsThroughACutInItsCutover(t *testing.T) {
	holdsIn(t, quickFailover, "cutover-in-doubt", runsThrough(handoff.Ready{}, func(s stage) { s.cut("a", "", bothWays) }))
}

func TestADesktopKeepsItsMemoryIfItsNewHostDiesBeforeItRuns(t *testing.T) {
	holdsIn(t, quickFailover, "host-fails-in-freeze", func(s stage) bool {
		s.stormy = true
		s.atStep(handoff.Opened{}, "b/1")
		s.node("b/1").crash()
		s.until("the desktop runs", 2*s.failoverAfter+2*soon, func() bool { return s.d.running() != nil })
		return s.d.boots == 1
	})
}

// bootsInTime reports whether the desktop boots again in twice a failover's time.
func (s stage) bootsInTime() bool {
	s.stormy = true
	s.run(2*s.failoverAfter + failoverWithin)
	return s.d.boots > 1
}

func TestADesktopBootsAfterAPowerCutThoughOneNodeStaysOff(t *testing.T) {
	holdsIn(t, config{sites: []int{4, 3}, failoverAfter: shortFailover}, "power-cut-awaits-non-voter", func(s stage) bool {
		s.tour("a/4")
		s.run(soon)
		s.node("a/4").crash()
		for _, n := range s.site("a")[:3] {
			n.crash().heal()
		}
		return s.bootsInTime()
	})
}

func TestADesktopBootsAfterItsHostsCrashWhileAVoterIsDown(t *testing.T) {
	holdsIn(t, quickFailover, "reboot-awaits-absent-voter", func(s stage) bool {
		s.node("a/3").crash()
		s.keepsWriting(time.Second)
		s.node("a/1").crash().heal()
		return s.bootsInTime()
	})
}

func TestADesktopMovesInsideASiteThatHasANodeDown(t *testing.T) {
	holdsIn(t, quickFailover, "node-down-holds-moves-inside", func(s stage) bool {
		s.node("a/3").crash()
		s.run(2 * shortFailover)
		s.d.move("a/2")
		s.keepsWriting(2 * soon)
		return s.d.record.Host.Node == "a/2"
	})
}

func TestASweepSparesAReplacementAfterAPowerCut(t *testing.T) {
	holdsIn(t, quickFailover, "sweep-forgets-token-age", func(s stage) bool {
		old, replacement, heal := s.replaceAtA()
		cut := s.silence("c")
		s.powersUp("a", func(*node) {})
		heal()
		cut()
		return s.spares("a/1", old, replacement)
	})
}

func TestARevokedTokenStopsWorkingWithinMinutesAtASiteThatIsCutOff(t *testing.T) {
	holdsIn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, siteLease: week}, "revoked-token-works-a-week", func(s stage) bool {
		token := s.issueAtA()
		s.run(soon)
		require.NoError(s, s.checkToken(token))
		s.cut("a", "", bothWays)
		s.command("b", ledger.Revoke{Revocations: []ledger.Revocation{{Token: token}}, Tell: []cluster.Site{"a"}})
		s.d.idle = true
		s.run(3 * time.Minute)
		return s.checkToken(token) != nil
	})
}
