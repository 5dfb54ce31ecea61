package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// longestWait returns the longest time, of the given length, in which no write is acknowledged.
func (s stage) longestWait(length time.Duration) (longest time.Duration) {
	const step = 50 * time.Millisecond
	var waited time.Duration
	for range length / step {
		writes := s.d.writes
		if s.run(step); s.d.writes > writes {
			waited = 0
		} else {
			waited += step
		}
		longest = max(longest, waited)
	}
	return longest
}

func TestAHostWhoseDiskHangsIsDrainedBeforeItsSpillsRunOut(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute, spillLimit: 2 << 20}, *plays, func(s stage) {
		s.stormy = true
		s.node("a/1").slowDisk(never)
		s.writeNoise()
		s.until("it leaves", 15*time.Second, func() bool {
			require.Empty(s, s.d.record.HeldUp())
			return s.d.record.Host.Node != "a/1"
		})
		s.neverRebooted()
	})
}

// waitsIn asserts, for an open bug, that a script's longest wait is no more than a freeze may be.
func waitsIn(t *testing.T, bug string, script func(stage) time.Duration) {
	var longest time.Duration
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute, spillLimit: 1}, func(s stage) {
		s.stormy = true
		longest = script(s)
	})(0, nil))
	openbug.Shows(t, bug, func(t openbug.T) { require.LessOrEqual(t, longest, handoff.MaxFreeze) })
}

func TestWritesGoOnWithTwoSoundReplicasOnceTheSpillsAreFull(t *testing.T) {
	waitsIn(t, "host-disk-stalls", func(s stage) time.Duration {
		s.node("a/1").slowDisk(never)
		return s.longestWait(soon)
	})
}

func TestADesktopLeavesAPortThatHoldsItsWritesWithinSeconds(t *testing.T) {
	left := false
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute}, func(s stage) {
		s.stormy, s.node("a/1").portDelay = true, 100*time.Millisecond
		s.run(15 * time.Second)
		left, s.node("a/1").portDelay = s.d.record.Host.Node != "a/1", 0
	})(0, nil))
	openbug.Shows(t, "slow-port-never-drained", func(t openbug.T) { require.True(t, left) })
}

func TestAnOrderThatHasTimedOutMayStillLockANodeOut(t *testing.T) {
	lockedOut := false
	for seed := uint64(0); seed < 32 && !lockedOut; seed++ { // it is a race, which any change to the messages deals anew
		require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: shortFailover}, func(s stage) {
			lockedOut = !s.losesNodeAsQuorumEnds()
		})(seed, nil))
	}
	require.True(t, lockedOut)
	openbug.Shows(t, "late-declare-lost-node", func(t openbug.T) { require.False(t, lockedOut) })
}

func TestAPeerThatOtherFilesHaveFilledTakesTrims(t *testing.T) {
	var host, peer store.Position
	require.NoError(t, staged(config{sites: []int{3, 3}, failoverAfter: time.Minute}, func(s stage) {
		s.stormy, s.d.idle = true, true
		s.writeNoise()
		s.run(time.Second)
		s.limitReplica(s.node("a/3"), 560<<10)
		s.writeSpare(func(n page.Number) store.Block { return store.Block{Number: n, Hash: page.Absent} })
		s.run(3 * soon)
		host, peer = s.node("a/1").daemon.agent.Replica(s.d.name).Held(), s.node("a/3").daemon.agent.Replica(s.d.name).Held()
	})(0, nil))
	openbug.Shows(t, "full-peer-never-recovers", func(t openbug.T) { require.Equal(t, host, peer) })
}

func TestADesktopThatNoDrainCanMoveOutlivesItsHostsDisk(t *testing.T) {
	var boots int
	require.NoError(t, staged(smallSpills, func(s stage) {
		unmoved := lose[round](s)
		defer s.node("a/1").afflict()()
		s.hangs()
		s.run(4 * s.failoverAfter)
		boots = s.d.boots
		unmoved.stop()
	})(0, nil))
	openbug.Shows(t, "stuck-read-blocks-rescue", func(t openbug.T) { require.Equal(t, 1, boots) })
}
