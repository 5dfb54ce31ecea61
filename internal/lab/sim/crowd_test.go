package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A ledger that cannot keep up must not be given more to do for that.

// slowLedger makes every commit at site a take a second, until it is hurried.
func (s stage) slowLedger() (hurry func()) {
	s.stormy = true
	delay := func(d time.Duration) {
		for _, n := range s.site("a") {
			n.diskDelay = d
		}
	}
	delay(time.Second)
	return func() {
		delay(0)
		s.run(2 * soon)
	}
}

func TestStallsThatWaitForTheLedgerAreMerged(t *testing.T) {
	play(t, func(s stage) {
		const cause, stalls = "starved", 1000
		hurry, agent := s.slowLedger(), s.node("a/1").daemon.agent
		for i := range time.Duration(stalls) {
			agent.Stalled(time.Second+(i+1)*time.Millisecond, cause)
			s.run(time.Millisecond)
		}
		hurry()
		recorded, longest := 0, time.Duration(0)
		for e := range agent.State().Events.Backward {
			if e.Action == ledger.ActionStalled && e.Detail == cause {
				recorded, longest = recorded+1, max(longest, e.Length)
			}
		}
		require.Less(s, recorded, stalls/20)
		require.Equal(s, time.Second+stalls*time.Millisecond, longest)
		s.neverRebooted()
	})
}

func TestSeparateStallsThatWaitForTheLedgerAreEachRecorded(t *testing.T) {
	play(t, func(s stage) {
		const cause, stalls, length = "starved", 5, 600 * time.Millisecond
		hurry, agent := s.slowLedger(), s.node("a/1").daemon.agent
		for i := range 80 { // of another cause, which fill the ledger's queue
			agent.Stalled(time.Second, fmt.Sprint(i))
		}
		for range stalls {
			s.run(length + 10*time.Millisecond)
			agent.Stalled(length, cause)
		}
		hurry()
		var recorded []time.Duration
		for e := range agent.State().Events.Backward {
			if e.Action == ledger.ActionStalled && e.Detail == cause {
				recorded = append(recorded, e.Length)
			}
		}
		require.Equal(s, slices.Repeat([]time.Duration{length}, stalls), recorded)
	})
}

func TestRepeatedMessagesCostOneCommand(t *testing.T) {
	play(t, func(s stage) {
		hurry, host, stranger := s.slowLedger(), s.node("a/1").daemon, s.node("b/1").daemon.self
		appends := see[consensus.Raft](s, to("a"))
		for range 1000 {
			host.agent.Receive(stranger, handoff.Inquiry{ID: handoff.ID{Desktop: "bob", Epoch: 7}})
			host.agent.Receive(stranger, directory.Notice{Sighting: ledger.Sighting{Name: "eve", ID: "1", Site: "b", Epoch: 3}})
			s.run(time.Millisecond)
		}
		hurry()
		require.EqualValues(s, 7, host.agent.State().Desktop("bob").Highest)
		require.True(s, host.agent.State().Knows("eve", 3))
		for _, p := range appends.packets {
			require.Less(s, len(p.msg.(consensus.Raft).Data), 2000, "an entry holds the same command many times")
		}
	})
}

// Datagrams share their queues with users' screens.
func TestAHostWhoseDatagramsAreLostKeepsItsDesktops(t *testing.T) {
	play(t, func(s stage) {
		host := s.site("a")[(slices.Index(s.site("a"), s.leader("a"))+1)%3]
		s.tour(host.String())
		host.loseLane(datagram)
		s.keepsWriting(3 * s.failoverAfter)
		s.neverRebooted()
	})
}
