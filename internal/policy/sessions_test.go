package policy

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestABusyNodeIsGrantedFewerSessions(t *testing.T) {
	for share, want := range map[float64]int{math.Inf(1): mostSessions, 0.5: 2, 0.25: 1, 0.01: 1} {
		var s Schedule
		for i := range uint64(20) {
			s.Take(1, Demand{
				Flow: FlowID{"a/1", i}, Peer: "b", Seq: 1, Limit: unlimited, Sessions: SessionsAt(share),
				Need: Need{Class: MoveClass, Bytes: 1000, Session: true},
			})
		}
		granted := 0
		for _, g := range s.Plan(clock.Time(2), usual) {
			if g.Rate > 0 {
				granted++
			}
		}
		require.Equal(t, want, granted, "at a share of %v", share)
	}
}
