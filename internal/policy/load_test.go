package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestLoadIsSteadyThoughChunksAreFarApart(t *testing.T) {
	var s Schedule
	policy, now := Uplink{Rate: 100 * Mbit, CopyAhead: true}, clock.Time(time.Hour)
	idle := Load{Capacity: goodput(policy.Rate), From: map[cluster.Site]int64{}}
	require.Equal(t, idle, s.Load(now, policy))
	for step := range int64(200) {
		now = now.Add(50 * time.Millisecond)
		for _, d := range []Demand{
			{Flow: FlowID{Node: "a/1"}, Need: Need{Class: MoveClass, Bytes: 1 << 30}, Sent: 1<<40 + step/2*25_000},
			{Flow: FlowID{Node: "a/2"}, Need: Need{Class: AheadClass, Bytes: 1 << 30}, Sent: step * 5000},
			{Flow: FlowID{Node: "b/1"}, Need: Need{Class: UserClass, Floor: 20_000}},
			{Flow: FlowID{Node: "c/1"}, Need: Need{Class: MoveClass, Bytes: 1 << 30}},
		} {
			d.Seq, d.Limit = uint64(step+1), policy.Rate
			s.Take(now, d)
			s.Take(now, d) // a datagram may come twice
		}
		s.Plan(now, policy)
		if load := s.Load(now, policy); step > 100 {
			require.InEpsilonSlice(t, []int64{20_000, 250_000, 100_000}, load.Classes[UserClass:], 0.06)
			require.Equal(t, map[cluster.Site]int64{"a": load.Classes[MoveClass] + load.Classes[AheadClass], "b": 20_000}, load.From)
		}
	}
	now = now.Add(10 * time.Second)
	s.Plan(now, policy)
	load := s.Load(now, policy)
	load.Moves, load.Backlog = 0, 0 // one that waits may be silent for longer
	require.Equal(t, idle, load)
	now = now.Add(8 * time.Second)
	s.Plan(now, policy)
	require.Equal(t, idle, s.Load(now, policy))
}
