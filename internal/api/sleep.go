package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func (s *server) SleepDesktop(ctx context.Context, q *apiv1.SleepDesktopRequest) (*apiv1.SleepDesktopResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.SleepDesktop, q, func() (*apiv1.SleepDesktopResponse, error) {
		if err := s.local.Change(ctx, q, ledger.Sleep{Name: q.GetName(), Token: auth.CallerOf(ctx).ID}); err != nil {
			return nil, err
		}
		v, err := s.views.Follow(ctx, q.GetName(), func(v describe.View) (bool, error) { return !v.Dozing(), nil })
		if err != nil {
			return nil, err
		}
		if !v.Asleep() {
			return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s is not asleep: %s", v.Name, cmp.Or(v.Doze.Failure, "it has been woken or stopped again"))
		}
		return &apiv1.SleepDesktopResponse{Desktop: forCaller(ctx, s.views.Describe(v))}, nil
	})
}

func (s *server) StayAwake(ctx context.Context, q *apiv1.StayAwakeRequest) (*apiv1.StayAwakeResponse, error) {
	length := q.GetLength().AsDuration()
	if q.GetLength() == nil || length < 0 || length > ledger.LongestVigil {
		return nil, fault.Invalid("a desktop is kept awake for a length of time, of a week at most")
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.StayAwake, q, func() (*apiv1.StayAwakeResponse, error) {
		d, err := s.views.DescribeAfter(q.GetName(), s.local.Change(ctx, q, ledger.StayAwake{Name: q.GetName(), For: length, Token: auth.CallerOf(ctx).ID}))
		return &apiv1.StayAwakeResponse{Desktop: forCaller(ctx, d)}, err
	})
}

func (s *server) SetSleepAfter(ctx context.Context, q *apiv1.SetSleepAfterRequest) (*apiv1.SetSleepAfterResponse, error) {
	if err := checkSleepAfter(q.GetAfter()); err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.SetSleepAfter, q, func() (*apiv1.SetSleepAfterResponse, error) {
		d, err := s.views.DescribeAfter(q.GetName(), s.local.Change(ctx, q, ledger.SetSleepAfter{Name: q.GetName(), After: q.GetAfter().AsDuration()}))
		return &apiv1.SetSleepAfterResponse{Desktop: d}, err
	})
}

func checkSleepAfter(after *durationpb.Duration) error {
	if err := config.CheckSleepAfter(after.AsDuration()); err != nil {
		return fault.Invalid("%v", err)
	}
	return nil
}

func (s *server) errIfNoSleep() (err error) {
	unread := s.local.Read(func(state *ledger.State) { err = state.ErrIfNoSleep() })
	return cmp.Or(unread, err)
}
