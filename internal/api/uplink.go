package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func (s *server) SetUplink(ctx context.Context, q *apiv1.SetUplinkRequest) (*apiv1.SetUplinkResponse, error) {
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if err := config.CheckUplink(config.Mbit(q.GetMbit())); err != nil && q.GetMbit() != 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := config.CheckDownlink(config.Mbit(q.GetDownlinkMbit())); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if site != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, site, fleet.NoHedge, fleet.Peer.SetUplink, q)
	}
	if q.Mbit == nil && q.DownlinkMbit == nil && q.CopyAhead == nil && q.MoveAhead == nil { // a look at the settings is no order
		err = s.local.CatchUp(ctx)
	} else {
		err = s.local.Set(ctx, q, ledger.SetUplink{Mbit: q.Mbit, DownMbit: q.DownlinkMbit, CopyAhead: q.CopyAhead, MoveAhead: q.MoveAhead}, string(site))
	}
	if err != nil {
		return nil, err
	}
	set := s.Uplink()
	answer := &apiv1.SetUplinkResponse{Mbit: float64(set.Rate) / policy.Mbit, DownlinkMbit: float64(set.Inwards().Rate) / policy.Mbit, CopyAhead: set.CopyAhead}
	answer.MoveAhead = new(!s.Site.Agent.Uplink().NoMoveAhead)
	return answer, nil
}
