package api

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func (s *server) ForecastMove(ctx context.Context, q *apiv1.ForecastMoveRequest) (*apiv1.ForecastMoveResponse, error) {
	site, node, err := s.fleet.ChooseTarget(q.GetTo())
	if err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.ForecastMove, q, func() (*apiv1.ForecastMoveResponse, error) {
		switch v, err := s.views.View(q.GetName()); {
		case err != nil:
			return nil, err
		case v.Attempt != nil:
			return nil, fmt.Errorf("desktop %s is %w", v.Name, ledger.ErrBusy)
		case v.Site == site && (node == "" || node == v.Host.Node):
			return &apiv1.ForecastMoveResponse{AlreadyThere: true}, nil
		case !v.HostLive && v.Hosting.Epoch == 0:
			return &apiv1.ForecastMoveResponse{Wait: fmt.Sprintf("its host %s is down, and must return or be replaced first", v.Host.Node)}, nil
		case v.Recovering() || !v.Started && v.Trouble() != "":
			return &apiv1.ForecastMoveResponse{Wait: v.Trouble()}, nil
		case v.GuestTrouble() == guest.Hung || v.GuestTrouble() == guest.EmulatorHung:
			return &apiv1.ForecastMoveResponse{Refusal: v.GuestTrouble() + ", so it cannot be paused"}, nil
		}
		e, err := s.DryRun(ctx, q.GetName(), site, node)
		if err != nil {
			return nil, fault.Unavailable("cannot forecast the move to %s: %w", q.GetTo(), err)
		}
		answer := &apiv1.ForecastMoveResponse{
			Refusal: e.Refusal, Wait: e.Wait, Host: string(e.Host), StateBytes: uint64(e.State), LackingBytes: uint64(e.Lacking),
			Bytes: uint64(e.Bytes), LayerBytes: uint64(e.LayerBytes), DirtyBytesPerSecond: uint64(e.DirtyRate), LinkBytesPerSecond: uint64(e.LinkRate),
		}
		if e.Refusal == "" {
			answer.Duration, answer.Freeze = durationpb.New(e.Time), durationpb.New(e.Freeze)
			answer.Queued, answer.MovesAhead = durationpb.New(e.Queued), uint32(e.Place)
		}
		return answer, nil
	})
}
