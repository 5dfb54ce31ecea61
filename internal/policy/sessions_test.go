package policy

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestTheFewSessionsOfBusyNodesShareTheWholeLink(t *testing.T) {
	b := newBench(usual)
	var demands []Demand
	for flow := range uint64(40) {
		d := demand(flow, MoveClass, 3*mib)
		d.Flow.Node, d.Session, d.Sessions = []cluster.Node{"a/1", "a/2"}[flow%2], true, 1
		demands = append(demands, d)
	}
	b.after(0, demands...)
	require.Equal(t, []int64{b.whole() / 2, b.whole() / 2, 0}, []int64{b.rate(0), b.rate(1), b.rate(2)})
}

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
