package sim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// suspended has a desktop fail over from a host whose clock stands still. Then it calls woken, which must wake that host.
func suspended(seed uint64, woken func(s stage, stale *process, wake func())) error {
	return simulate(seed, io.Discard, func(w *world) {
		w.build(config{sites: []int{3}, failoverAfter: shortFailover, think: soon, snapshotEvery: 64})
		w.rest()
		s := stage{w, w.create("ann", "a")}
		s.rest()
		stale := s.d.running()
		host := stale.node
		stopped, suspension := host.clock(), host.pause()
		s.until("the desktop boots elsewhere", shortFailover+failoverWithin, func() bool { return s.d.running() != nil && s.d.last.node != host })
		host.origin -= host.clock() - stopped
		woken(s, stale, suspension.heal)
	})
}

// This is why the guarantees assume that a node's clock runs while it is paused.
func TestAHostWhoseClockStoodStillRunsOutItsLease(t *testing.T) {
	err := suspended(1, func(_ stage, _ *process, wake func()) { wake() })
	require.ErrorContains(t, err, "runs beside")
	openbug.Shows(t, "clock-stands-still", func(t openbug.T) { require.NoError(t, err) })
}

// confirm returns the answer of a process's node, and whether the process then had its lease.
func (s stage) confirm(p *process, within time.Duration) (leased bool) {
	answered, d := false, p.node.daemon
	d.post(func() {
		d.agent.Confirm(func(confirmed bool) { answered, leased = true, confirmed && !p.exited && p.node.clock() < p.lease })
	})
	s.until("the node has an answer", within, func() bool { return answered })
	return leased
}

func TestNoNodeVouchesForAStaleDesktop(t *testing.T) {
	for seed := range uint64(10) {
		require.NoError(t, suspended(seed, func(s stage, stale *process, wake func()) {
			stale.retired = true // so the check of one owner leaves it alone, while its daemon goes on giving it a lease
			if seed%2 == 0 {
				s.cut(string(stale.node.name), "", bothWays)
			}
			wake()
			require.False(t, s.confirm(stale, 2*consensus.Lease), "seed %d", seed)
			require.True(t, s.confirm(s.d.running(), consensus.Renewal), "seed %d", seed)
		}))
	}
}

// The two share a hypervisor, and wake with no path to the others.
func TestNodesThatAreSuspendedTogetherDoNotVouchForEachOther(t *testing.T) {
	playOn(t, config{sites: []int{5}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.tour("a/4")
		s.run(soon)
		s.stormy = true
		stale := s.d.running()
		var wakes []func()
		for _, n := range []*node{stale.node, s.node("a/1")} {
			stopped, suspension := n.clock(), n.pause()
			wakes = append(wakes, func() {
				n.origin -= n.clock() - stopped
				suspension.heal()
			})
			for _, other := range []string{"a/2", "a/3", "a/5"} {
				s.cut(string(n.name), other, bothWays)
			}
		}
		s.until("the host is revoked", shortFailover+failoverWithin, func() bool { return s.record("a/2").Epoch > stale.epoch })
		s.run(2 * consensus.Lease)
		stale.retired = true
		for _, wake := range wakes {
			wake()
		}
		require.False(s, s.confirm(stale, 2*consensus.Lease))
	})
}
