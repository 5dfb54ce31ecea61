package lab

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func TestTheHeartbeatIsFineOnlyWhileAPauseMayBeNear(t *testing.T) {
	s, err := scenario.Parse([]byte(world + "phase = [{move = [{group = 'user', to = 'b'}]}]"))
	require.NoError(t, err)
	now := clock.Time(1)
	r := newRun(s.Plan(), nil, nil, Options{}, slog.New(slog.DiscardHandler), func() clock.Time { return now })
	r.observer = &fake{}
	d, m := r.desktops[0], r.open(s.Phases[0], now, r.plan.Requests(s.Phases[0], 0)[0])
	fineAt := func(state apiv1.MoveState, left uint64) bool {
		r.update(m, &apiv1.Move{State: state, BytesLeft: left, LinkBytesPerSecond: 10 << 20})
		return d.fine
	}
	require.True(t, fineAt(apiv1.MoveState_MOVE_STATE_WAITING, 0))
	now = now.Add(2 * time.Second)
	r.hear(probe.Process{Desktop: d.ID, Node: "a/1"}, probe.Event{Kind: probe.Beat, At: now})
	require.False(t, d.fine)
	require.True(t, fineAt(apiv1.MoveState_MOVE_STATE_COPYING, 40<<20))
	require.False(t, fineAt(apiv1.MoveState_MOVE_STATE_COPYING, 60<<20))
	require.True(t, fineAt(apiv1.MoveState_MOVE_STATE_CUTOVER, 60<<20))

	fineInQueue := func(ahead uint32, wait time.Duration) bool {
		r.update(m, &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_WAITING, MovesAhead: ahead, ForecastArrival: durationpb.New(wait)})
		return d.fine
	}
	require.True(t, fineInQueue(8, time.Second))
	require.False(t, fineInQueue(9, time.Second))
	require.False(t, fineInQueue(1, 2*time.Second))
}

func TestEveryMoveOfACrowdGetsTheFineHeartbeatWhenItsPauseIsNear(t *testing.T) {
	s, err := scenario.Parse([]byte(`name = "crowd"
site = [{name = "a"}, {name = "b"}]
profile.p = {}
group = [{name = "users", count = 300, profile = "p", site = "a"}]
phase = [{move = [{group = "users", to = "b"}]}]`))
	require.NoError(t, err)
	r := newRun(s.Plan(), nil, nil, Options{}, slog.New(slog.DiscardHandler), func() clock.Time { return 1 })
	r.observer = &fake{}
	for i, request := range r.plan.Requests(s.Phases[0], 0) {
		m := r.open(s.Phases[0], 1, request)
		require.Equal(t, i < mostQuickMoves, m.desktop.fine)
		r.update(m, &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_COPYING})
		require.True(t, m.desktop.fine)
	}
}
