//go:build external

package e2e

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// An outage is a morning of two sites, the second of which can fall silent. Its measures can be held back.
type outage struct {
	*morning
	silent, leaderless, held atomic.Bool
}

func (o *outage) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	for pace := time.Tick(poll); ctx.Err() == nil; <-pace {
		news := &apiv1.WatchSitesResponse{Node: o.sites[0] + "/1", Operator: "ana", Role: "admin", Sites: o.sites[:2]}
		for _, name := range news.GetSites() {
			news.Observations = append(news.Observations, &apiv1.ObserveSiteResponse{Site: &apiv1.Site{Name: name, Leader: name + "/1"}, In: &apiv1.LinkLoad{Capacity: 94_500_000 / 8}})
		}
		if o.leaderless.Load() {
			news.Observations[1].Site.Leader = ""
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

// ReportRush has no links for a site that is silent, but the moves to it that others know of.
func (o *outage) ReportRush(ctx context.Context, q *apiv1.ReportRushRequest) (*apiv1.ReportRushResponse, error) {
	report, err := o.morning.ReportRush(ctx, q)
	report = proto.CloneOf(report)
	if report.Links[0].NeededCapacity = 180_000_000 / 8; o.silent.Load() {
		report.Links, report.UnreachableSites = nil, o.sites[1:2]
	}
	return report, err
}

func (o *outage) ListEvents(ctx context.Context, q *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	for pace := time.Tick(poll); o.held.Load() && ctx.Err() == nil; {
		<-pace
	}
	answer := &apiv1.ListEventsResponse{More: true}
	for i := range q.GetLimit() {
		answer.Events = append(answer.Events, &apiv1.Event{
			Site: o.sites[0], Seq: uint64(10_000 - q.GetLimit() + i), Time: timestamppb.Now(), Action: "desktop.stalled", Length: durationpb.New(100 * time.Second),
		})
	}
	return answer, nil
}

func TestTheConsoleTellsOneStoryOfASiteThatIsDown(t *testing.T) {
	o := &outage{morning: newMorning(0)}
	b := openFakeConsole(t, o)
	b.shows("sites", "2 of 2")
	o.leaderless.Store(true)
	b.shows("sites", "1 of 2")
	o.leaderless.Store(false)
	b.visit("#rush")
	b.has("main .notice", "needed a capacity of at least 180 Mbit/s")
	b.screenshot("needed")
	o.silent.Store(true)
	b.has("main .empty", "^The links of airport-2 cannot be shown")
	b.has("#late tbody", "late")
	b.screenshot("dead")
}

func TestTheConsoleKeepsItsPlaceInTheHistory(t *testing.T) {
	o := &outage{morning: newMorning(0)}
	b := openFakeConsole(t, o)
	b.shows("sites", "2 of 2")
	b.visit("#history")
	b.has("#events", "after 1 min 40 s")
	o.held.Store(true)
	b.press("#more", "")
	place := evaluate[float64](t, b, "scrollY")
	require.Greater(t, place, 1000.0)
	b.press("#more", kb.Enter)
	b.has("#events", "Asking the sites")
	o.held.Store(false)
	b.has("#more", "Show more")
	require.InDelta(t, place, evaluate[float64](t, b, "scrollY"), 40)
}

func TestTheConsoleFitsAPhone(t *testing.T) {
	b := openFakeConsole(t, &outage{morning: newMorning(0)})
	b.shows("sites", "2 of 2")
	b.do(chromedp.EmulateViewport(390, 800))
	for place, sign := range map[string]string{"overview": "#sites", "desktops": "#results td", "nodes": ".sites", "history": "#events td", "rush": "#links", "rush?look=ahead": "#age"} {
		b.visit("#" + place)
		b.has(sign, ".")
		assert.Empty(t, evaluate[[]string](t, b, `[...document.querySelectorAll('nav a, .title button, .tools :is(button, input, select)')]
			.filter(e => e.getBoundingClientRect().right > 390).map(e => e.outerHTML)`), place)
		b.screenshot("phone-" + strings.ReplaceAll(place, "?", "-"))
	}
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
