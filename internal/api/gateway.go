package api

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
)

func (s *server) ListGateways(ctx context.Context, q *apiv1.ListGatewaysRequest) (*apiv1.ListGatewaysResponse, error) {
	if err := field.CheckName("desktop", q.GetName()); err != nil {
		return nil, err
	}
	if _, err := s.fleet.Find(ctx, q.GetName()); err != nil {
		return nil, err
	}
	answer := new(apiv1.ListGatewaysResponse)
	for _, site := range s.fleet.Sites() {
		for _, node := range s.Roster.Nodes(site) {
			contact, _ := s.Roster.Contact(node)
			answer.Gateways = append(answer.Gateways, &apiv1.Gateway{Node: string(node), Address: contact.API, Key: contact.DatagramKey[:]})
		}
	}
	return answer, nil
}
