package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// maxSkew is how far from a site's clock an order's time may be. One from the far future would outrank all that are passed on.
const maxSkew = time.Hour

// PauseMoves tells each site itself. Then it leaves those that answered, and this one, owing the order to those that did not.
func (s *server) PauseMoves(ctx context.Context, q *apiv1.PauseMovesRequest) (*apiv1.PauseMovesResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err = cmp.Or(err, checkReason(q.GetReason())); err != nil {
		return nil, err
	}
	issued, err := revision.GivenAt(q)
	if err != nil {
		return nil, err
	}
	record := func(at []cluster.Site, owed []string) (done []cluster.Site, missed []string, late error) {
		tell := func(ctx context.Context, site cluster.Site) ([]cluster.Site, error) {
			order := &apiv1.RecordPauseRequest{Site: string(site), ForSites: owed, Paused: q.GetPaused(), Reason: q.GetReason(), Issued: timestamppb.New(issued), Seen: q.GetSeen()}
			if owed == nil {
				order.ForSites = []string{string(site)}
			}
			if _, err := s.RecordPause(ctx, order); err != nil {
				return nil, err
			}
			return []cluster.Site{site}, nil
		}
		return fleet.CollectOrder(ctx, at, tell)
	}
	reached, unreachable, late := record(sites, nil)
	if len(unreachable) > 0 && late == nil { // a silent site could tell that it is late only by its date
		announcers := append(slices.Clone(reached), s.self.Site())
		slices.Sort(announcers)
		if owing, _, _ := record(slices.Compact(announcers), unreachable); len(owing) == 0 {
			return nil, fault.Unavailable("no site has confirmed that it will pass the order on to %s", prose.Enumerate(unreachable))
		}
	}
	return &apiv1.PauseMovesResponse{Sites: field.Texts(reached), UnreachableSites: unreachable}, late
}

func (s *server) RecordPause(ctx context.Context, q *apiv1.RecordPauseRequest) (*apiv1.RecordPauseResponse, error) {
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err = cmp.Or(err, checkReason(q.GetReason())); err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.RecordPause, q)
	}
	order := ledger.SetPause{Direct: true, Pause: ledger.Pause{On: q.GetPaused(), By: auth.CallerOf(ctx).Name, Reason: q.GetReason(), Issued: q.GetIssued().AsTime()}}
	if time.Since(order.Pause.Issued).Abs() > maxSkew {
		return nil, fault.Invalid("the order's time is more than %v from the clock of %s", maxSkew, s.self)
	}
	if q.GetSeen() == "" { // it comes from the release before, and is judged by its time
		q.Seen = revision.Revision{At: order.Pause.Issued}.String()
	}
	seen, err := revision.Parse(q.GetSeen())
	if err != nil {
		return nil, err
	}
	order.Pause = order.Pause.Knowing(seen.Pauses())
	order.Sites = slices.DeleteFunc(s.fleet.Sites(), func(site cluster.Site) bool { return !slices.Contains(q.GetForSites(), string(site)) })
	order.Pause.Warrant = auth.CallerOf(ctx).Warrant(q)
	if auth.CallerOf(ctx).IsSigned() && slices.ContainsFunc(order.Sites, func(site cluster.Site) bool { return !order.Pause.Warranted(site, s.Roster, time.Now()) }) {
		return nil, fault.Invalid("the order's signature is for another site or an earlier date: if your clock is behind, pass on the revision that GetRevision gives")
	}
	return &apiv1.RecordPauseResponse{}, s.local.Set(ctx, q, order, prose.Enumerate(order.Sites))
}
