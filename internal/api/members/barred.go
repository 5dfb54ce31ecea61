package members

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// bar is RevokeCredentials for this site alone.
func (s *Registry) bar(ctx context.Context, q *apiv1.RevokeCredentialsRequest) (*apiv1.RevokeCredentialsResponse, error) {
	var ended []roster.Credential
	bar := ledger.BarCredentials{Credentials: ledger.Barred{}}
	for id, c := range s.Members.View().Credentials {
		if c.Operator == q.GetOperator() && (q.GetId() == "" || q.GetId() == string(id)) {
			ended, bar.Credentials[id] = append(ended, c), c.Expires
		}
	}
	if len(ended) == 0 {
		return nil, fmt.Errorf("such a credential of operator %s %w", q.GetOperator(), roster.ErrUnknown)
	}
	if err := s.Ledger.ApplyNow(ctx, bar, q.GetOperator()); err != nil {
		return nil, err
	}
	return &apiv1.RevokeCredentialsResponse{Credentials: s.describeCredentials(ended...)}, nil
}

func (s *Registry) barred() (barred ledger.Barred) {
	s.Site.Do(func() { barred = s.Site.Agent.State().Barred })
	return barred
}
