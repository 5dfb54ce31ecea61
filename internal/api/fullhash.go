package api

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
)

func (s *server) GetFullHash(ctx context.Context, q *apiv1.GetFullHashRequest) (*apiv1.GetFullHashResponse, error) {
	_, node, err := field.ParseTarget(s.Roster, q.GetNode())
	switch {
	case err != nil:
		return nil, err
	case node == "":
		return nil, fault.Invalid("%q is a site, and not the node that the move left", q.GetNode())
	case node != s.self:
		return fleet.AtNode(ctx, s.fleet, node, fleet.Peer.GetFullHash, q)
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.HedgeAfter)
	defer cancel()
	root, pending := s.FullHash(ctx, q.GetName(), q.GetId())
	answer := &apiv1.GetFullHashResponse{Pending: pending}
	if root != nil {
		answer.Memory = root.String()
	}
	return answer, nil
}
