package lab

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// churnAtOnce has the desktops write the churn that comes before a phase's clock starts, and waits until they have.
func (r *run) churnAtOnce(ctx context.Context, phase *scenario.Phase) error {
	var churning []*desktop
	churns := map[*desktop][]scenario.Churn{}
	for _, churn := range phase.Churns {
		if churn.Over > 0 {
			continue
		}
		for _, member := range r.plan.Members(churn.Group) {
			d := r.byID[member.ID]
			if churns[d] = append(churns[d], churn); len(churns[d]) == 1 {
				churning = append(churning, d)
			}
		}
	}
	if len(churning) == 0 {
		return nil
	}
	return r.each(ctx, "churning", churning, func(ctx context.Context, d *desktop) error {
		for _, churn := range churns[d] {
			if err := r.observer.Churn(ctx, d.ID, churn.MemoryPercent, churn.OverlayPercent); err != nil {
				return err
			}
		}
		return nil
	})
}

// spreadChurn starts the churn that is written while the phase's clock runs.
func (r *run) spreadChurn(phase *scenario.Phase) error {
	for _, churn := range phase.Churns {
		if churn.Over == 0 {
			continue
		}
		for _, d := range r.plan.Members(churn.Group) {
			if err := r.observer.Spread(d.ID, workload.Spread{
				MemoryPercent: churn.MemoryPercent, OverlayPercent: churn.OverlayPercent, Over: churn.Over,
				RecurringPercent: churn.RecurringPercent, RecurEvery: r.plan.RecurEvery(),
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
