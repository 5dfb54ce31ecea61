package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func (s *server) SetUplink(ctx context.Context, q *apiv1.SetUplinkRequest) (*apiv1.SetUplinkResponse, error) {
	site, err := s.chooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if err := config.CheckUplink(config.Mbit(q.GetMbit())); err != nil && q.GetMbit() != 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if site != s.self.Site() {
		return atSite(ctx, s, site, noHedge, peer.SetUplink, q)
	}
	if q.Mbit == nil && q.CopyAhead == nil { // a look at the settings is no order
		err = s.catchUp(ctx)
	} else {
		err = s.set(ctx, q, ledger.SetUplink{Mbit: q.Mbit, CopyAhead: q.CopyAhead}, string(site))
	}
	if err != nil {
		return nil, err
	}
	set := s.Uplink()
	return &apiv1.SetUplinkResponse{Mbit: float64(set.Rate) / policy.Mbit, CopyAhead: set.CopyAhead}, nil
}
