package lab

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func TestTheHeartbeatIsFineOnlyWhileAPauseMayBeNear(t *testing.T) {
	s, err := scenario.Parse([]byte(world + "phase = [{move = [{group = 'user', to = 'b'}]}]"))
	require.NoError(t, err)
	now := clock.Time(1)
	r := newRun(s.Plan(), nil, Options{}, slog.New(slog.DiscardHandler), func() clock.Time { return now })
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
}
