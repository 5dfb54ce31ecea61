package rescue

import (
	"cmp"
	"context"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// PlanCopy says from which checkpoints a silent site's desktop could be copied. It changes nothing.
func (s *Rescuer) PlanCopy(ctx context.Context, q *apiv1.PlanCopyRequest) (*apiv1.PlanCopyResponse, error) {
	if err := cmp.Or(field.CheckName("desktop", q.GetName()), field.CheckName("desktop", q.GetNewName()), s.Ledger.CatchUp(ctx)); err != nil {
		return nil, err
	}
	known := s.sightingsAt(ctx, s.Ledger.LostSites(), []string{q.GetName()})
	var lost recovery.Lost
	var refusal error
	err := s.Ledger.Read(func(state *ledger.State) {
		lost, refusal = recovery.PlanCopy(state, known, q.GetName(), q.GetNewName())
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, fault.Coded(err)
	}
	return &apiv1.PlanCopyResponse{Desktop: s.planLost(ctx, known, lost)[0]}, nil
}
