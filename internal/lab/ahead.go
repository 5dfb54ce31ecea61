package lab

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// liftedMbit is what the sites are told of their uplinks while those are not shaped.
const liftedMbit = 10000

// setUplinks tells every site, as an operator would, whether its uplink has its usual rate and whether to copy ahead.
func (r *run) setUplinks(ctx context.Context, shaped, copyAhead bool) error {
	mbit := float64(liftedMbit)
	if shaped {
		mbit = 0
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, site := range r.plan.Sites {
		group.Go(func() error {
			_, err := ask(ctx, r, func() cluster.Site { return site.Name }, api.SetUplink, &apiv1.SetUplinkRequest{Mbit: &mbit, CopyAhead: &copyAhead})
			return err
		})
	}
	return group.Wait()
}

// giveNotice hints at each request that has notice. A hint that cannot be given before its request is due is dropped.
func (r *run) giveNotice(ctx context.Context, start clock.Time, requests []scenario.Request) error {
	var group errgroup.Group
	for _, request := range requests {
		if request.Notice == 0 {
			continue
		}
		group.Go(func() error {
			due, d := start.Add(request.At), r.byID[request.Desktop.ID]
			if err := r.sleepUntil(ctx, due.Add(-request.Notice)); err != nil {
				return err
			}
			d.mu.Lock()
			to := d.resolve(request.To)
			d.mu.Unlock()
			ctx, cancel := context.WithTimeout(ctx, due.Sub(r.now()))
			defer cancel()
			if _, err := ask(ctx, r, d.where, api.PrepareMove, &apiv1.PrepareMoveRequest{Name: d.ID, Site: string(to)}); err != nil {
				r.log.Info("a hint was dropped", "desktop", d.Name, "error", err)
			}
			return nil
		})
	}
	return group.Wait()
}
