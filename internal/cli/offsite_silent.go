package cli

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// sitesAtOnce bounds the silent sites that are being asked about.
const sitesAtOnce = 16

// copiesOfSilent returns what other sites have of the desktops of those that do not answer.
func copiesOfSilent(ctx context.Context, api *client.Client, sites []string) []*apiv1.OffsiteReport_Entry {
	entries := make([][]*apiv1.OffsiteReport_Entry, len(sites))
	var calls errgroup.Group
	calls.SetLimit(sitesAtOnce)
	for i, site := range sites {
		calls.Go(func() error {
			known, err := api.ListLostDesktops(ctx, &apiv1.ListLostDesktopsRequest{Site: site, AsIfLost: true})
			for _, d := range known.GetDesktops() {
				e := &apiv1.OffsiteReport_Entry{Name: d.GetName(), Site: site, Offsite: new(apiv1.OffsiteCopy)}
				if best := d.GetCheckpoints(); len(best) > 0 {
					e.User, e.Deleted = best[0].GetUser(), best[0].GetDeleted()
					e.Offsite.Site, e.Offsite.AsOf = string(cluster.Node(best[0].GetNode()).Site()), best[0].GetAsOf()
				}
				entries[i] = append(entries[i], e)
			}
			return err
		})
	}
	_ = calls.Wait() // the report says that it may lack these, and the command fails for their sites' silence
	return slices.Concat(entries...)
}
