//go:build external

package e2e

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// An outage is a morning of two sites, the second of which can fall silent. Its measures can be held back.
type outage struct {
	*morning
	silent, held atomic.Bool
}

func (o *outage) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	for pace := time.Tick(poll); ctx.Err() == nil; <-pace {
		news := &apiv1.WatchSitesResponse{Node: o.sites[0] + "/1", Operator: "ana", Role: "admin", Sites: o.sites[:2]}
		for _, name := range news.GetSites() {
			news.Observations = append(news.Observations, &apiv1.ObserveSiteResponse{Site: &apiv1.Site{Name: name, Leader: name + "/1"}, In: &apiv1.LinkLoad{Capacity: 94_500_000 / 8}})
		}
		if o.silent.Load() {
			news.Observations[1] = &apiv1.ObserveSiteResponse{Site: &apiv1.Site{Name: o.sites[1], Error: "no node answered"}}
		}
		if err := stream.Send(news); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (o *outage) MeasureRush(ctx context.Context, q *apiv1.MeasureRushRequest) (*apiv1.MeasureRushResponse, error) {
	for pace := time.Tick(poll); o.held.Load() && ctx.Err() == nil; {
		<-pace
	}
	answer, err := o.morning.MeasureRush(ctx, q)
	answer.Desktops = nil
	if o.silent.Load() {
		answer.Sites, answer.UnreachableSites = slices.Delete(answer.Sites, 1, 2), o.sites[1:2]
	}
	return answer, err
}

func TestTheConsoleShowsNoOldForecastAsCurrent(t *testing.T) {
	o := &outage{morning: newMorning(0)}
	b := openFakeConsole(t, o)
	b.shows("sites", "2 of 2")
	b.visit("#rush?look=ahead")
	b.has("main", "Expected on time|EXPECTED ON TIME")
	notices := func(meanwhile, afterwards string, change func()) {
		t.Helper()
		o.held.Store(true)
		change()
		b.has("main .notice", meanwhile)
		o.held.Store(false)
		b.has("main .notice", afterwards)
	}
	notices("^Old: .*No answer from airport-2", "^No answer from airport-2. Trips", func() { o.silent.Store(true) })
	notices("^Old: .*Every site answers", "^$", func() { o.silent.Store(false) })

	t.Log("A tab has been out of view for an hour.")
	notices("^Old: last heard 60 min ago", "^$", func() { evaluate[bool](t, b, "(now => Boolean(Date.now = () => now() + 3600000))(Date.now)") })
}

func TestTheConsoleRoundsAndRefusesAsTheCommandsDo(t *testing.T) {
	b := openFakeConsole(t, &outage{morning: newMorning(0)})
	b.shows("sites", "2 of 2")
	b.visit("#nodes")
	b.has("main", " of "+show.Rate(94_500_000/8))
	b.visit("#rush?look=ahead&commuters=0")
	b.has("main .notice", "must be above 0")
}
