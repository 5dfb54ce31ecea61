package api

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) RebalanceSite(ctx context.Context, q *apiv1.RebalanceSiteRequest) (*apiv1.RebalanceSiteResponse, error) {
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, site, fleet.NoHedge, fleet.Peer.RebalanceSite, q)
	}
	return new(apiv1.RebalanceSiteResponse), s.local.Apply(ctx, ledger.StartRebalance{Ordered: true}, string(site))
}
