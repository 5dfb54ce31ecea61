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

// giveHints gives the hints that come before each request, and returns when all have been answered.
func (r *run) giveHints(ctx context.Context, start clock.Time, requests []scenario.Request) error {
	var group errgroup.Group
	for _, request := range requests {
		for _, hint := range r.plan.Hints(request) {
			group.Go(func() error {
				if err := r.sleepUntil(ctx, start.Add(hint.At)); err != nil {
					return err
				}
				r.giveHint(ctx, request, hint)
				return nil
			})
		}
	}
	return group.Wait()
}

// giveHint makes the call that `driftdesk connect` makes. Notice that cannot be given before its request
// is due is dropped. A wrong hint is not, since a scenario must not get easier when the cluster is slow.
func (r *run) giveHint(ctx context.Context, request scenario.Request, hint scenario.Hint) {
	d, limit := r.byID[request.Desktop.ID], request.At-hint.At
	if hint.Wrong > 0 {
		limit = max(limit, callLimit)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var site cluster.Site
	d.locked(func() { site = r.plan.HintedSite(request, hint, d.site, d.resolve(request.To)) })
	if _, err := ask(ctx, r, d.where, api.PrepareMove, &apiv1.PrepareMoveRequest{Name: d.ID, Site: string(site), Passing: new(hint.Wrong > 0)}); err != nil {
		r.log.Info("a hint was dropped", "desktop", d.Name, "site", site, "error", err)
	}
}
