package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// reportWithin is how long an arrival waits for its figures. They come in a later entry when a poll gave the verdict, and for a virtual machine.
func reportWithin(v describe.View) time.Duration {
	const commit = 500 * time.Millisecond
	if v.Spec.Guest == qemu.Command && !v.Stopped {
		return guest.WarmsUpWithin + 4*commit
	}
	return commit
}

func (s *server) RequestMove(ctx context.Context, q *apiv1.RequestMoveRequest) (*apiv1.RequestMoveResponse, error) {
	if err := field.SettleID(&q.Id); err != nil {
		return nil, err
	}
	if auth.CallerOf(ctx).IsUser() && strings.Contains(q.GetTo(), "/") {
		return nil, fault.Errorf(connect.CodePermissionDenied, "only an operator may choose a node: name a site")
	}
	site, node, err := field.ParseTarget(s.Roster, q.GetTo())
	if err != nil {
		return nil, err
	}
	s.crowd.AwaitMove(ctx)
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.RequestMove, q, func() (*apiv1.RequestMoveResponse, error) {
		record := s.Site.Record(q.GetName())
		if err := revision.ErrIfAnother(q, record); err != nil {
			return nil, err
		}
		if m := record.Pending(); auth.CallerOf(ctx).IsUser() && m != nil && m.ByUser && m.To == site {
			q.Id = m.ID // or two of a user's clients would keep replacing each other's move
		}
		if record.Move(q.GetId()) == nil {
			if err := s.local.Change(ctx, q, ledger.RequestMove{
				Name: q.GetName(), ID: q.GetId(), To: site, ToNode: node, Token: auth.CallerOf(ctx).ID, Following: q.GetFollowing(),
				Gap: s.Scale.Clock(policy.UseGap), Waited: s.Scale.Waited(q.GetWaited().AsDuration()),
			}); err != nil {
				return nil, err
			}
		} else if err := s.views.AwaitVerdict(ctx, q.GetName()); err != nil {
			return nil, err
		}
		v, m, err := s.move(ctx, q.GetName(), q.GetId())
		if err != nil {
			return nil, err
		}
		if m.To != site || m.ToNode != node {
			return nil, fault.Errorf(connect.CodeAlreadyExists, "desktop %s already has a move %q, to somewhere else", v.Name, m.ID)
		}
		return &apiv1.RequestMoveResponse{Move: v.DescribeMove(m, s.views.ProgressOf(v))}, nil
	})
}

// move finds one of the moves of a desktop that this node answers for, or for an empty ID the latest.
func (s *server) move(ctx context.Context, name, id string) (v describe.View, m *ledger.Move, err error) {
	if v, err = s.views.View(name); err == nil && v.Move(id) == nil {
		if err = s.local.CatchUp(ctx); err == nil {
			v, err = s.views.View(name)
		}
	}
	if err != nil {
		return v, nil, err
	}
	switch m = v.Move(id); {
	case m != nil:
		return v, m, nil
	case id == "":
		return v, nil, fault.Errorf(connect.CodeNotFound, "desktop %s has never been asked to move", name)
	case v.Attempt != nil: // the desktop may have arrived, and taken the request there
		return v, nil, fmt.Errorf("desktop %s is %w", name, ledger.ErrBusy)
	}
	return v, nil, fault.Errorf(connect.CodeNotFound, "desktop %s has no move %.128q among its latest", name, id)
}

func (s *server) WatchMove(ctx context.Context, q *apiv1.WatchMoveRequest, stream *connect.ServerStream[apiv1.WatchMoveResponse]) error {
	var sent *apiv1.Move
	send := func(m *apiv1.Move) error {
		if proto.Equal(m, sent) {
			return nil
		}
		sent, q.Id = m, m.GetId() // wherever the call goes from here, it is about this move
		return stream.Send(&apiv1.WatchMoveResponse{Move: m})
	}
	return s.fleet.Route(ctx, q.GetName(), func() error {
		if err := s.views.AwaitVerdict(ctx, q.GetName()); err != nil {
			return err
		}
		return s.watch(ctx, q.GetName(), q.GetId(), send)
	}, func(ctx context.Context, p fleet.Peer) error {
		states, err := p.WatchMove(ctx, q)
		if err != nil {
			return err
		}
		defer states.Close()
		for states.Receive() {
			if err := send(states.Msg().GetMove()); err != nil {
				return err
			}
		}
		return states.Err()
	})
}

// watch gives each state of a move to tell until the move has ended, or this node no longer answers for the desktop.
func (s *server) watch(ctx context.Context, name, id string, tell func(*apiv1.Move) error) error {
	var progress send.Progress
	pending, asker := time.Now(), rand.Uint64()
	var queued bool
	defer s.crowd.Watch()()
	return s.local.UntilEvery(ctx, name, func() time.Duration { return s.crowd.LookAgain(queued) }, func() (bool, error) {
		v, m, err := s.move(ctx, name, id)
		if err != nil {
			return false, err
		}
		err = s.guard.CheckToken(ctx, name, asker)
		undecided := errors.Is(err, ledger.ErrUndecided) // which only a prompt second look decides
		if err != nil && !undecided {
			return false, err
		}
		id, queued = m.ID, false
		if m.Outcome == ledger.Pending {
			pending = time.Now()
		}
		if m.Outcome == ledger.Arrived && m.Report.Freeze == 0 && time.Since(pending) < reportWithin(v) {
			return false, nil
		}
		// The sender may be done before the ledger has the verdict, and its last figures then stand.
		if p := s.views.ProgressOf(v); p.MoveID != "" || v.Attempt == nil {
			progress = p
		}
		described := v.DescribeMove(m, progress)
		if m.Outcome == ledger.Pending { // or each look would be news
			described.Took, described.TimeSpent = nil, nil
		}
		queued = described.GetState() == apiv1.MoveState_MOVE_STATE_WAITING && !undecided
		return m.Outcome != ledger.Pending, tell(described)
	})
}

func (s *server) CancelMove(ctx context.Context, q *apiv1.CancelMoveRequest) (*apiv1.CancelMoveResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.CancelMove, q, func() (*apiv1.CancelMoveResponse, error) {
		v, m, err := s.move(ctx, q.GetName(), q.GetId())
		if err != nil {
			return nil, err
		}
		if err := revision.ErrIfAnother(q, v.Desktop); err != nil {
			return nil, err
		}
		m = cmp.Or(v.Move(v.MeantBy(q.GetId())), m)
		q.Id = m.ID // a request that comes while this call waits is not cancelled
		if m.Outcome == ledger.Pending || m.Outcome == ledger.Superseded && m.ID == v.MeantBy("") {
			end := ledger.EndMove{
				Name: v.Name, ID: m.ID, Outcome: ledger.Cancelled, Reason: "at the request of " + auth.CallerOf(ctx).Name,
				Report: s.views.ProgressOf(v).Report(),
			}
			if err := s.local.Change(ctx, q, end); err != nil {
				return nil, err
			}
			if v, _, err = s.move(ctx, v.Name, m.ID); err != nil { // it may have been asked for again meanwhile
				return nil, err
			}
		}
		answer := new(apiv1.CancelMoveResponse)
		return answer, s.watch(ctx, v.Name, v.MeantBy(m.ID), func(m *apiv1.Move) error {
			answer.Move = m
			return nil
		})
	})
}
