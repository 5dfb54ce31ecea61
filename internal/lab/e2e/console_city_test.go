//go:build external

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

const citySites, cityDesktops = 40, 12000

// A city makes up the answers of a cluster that is too large to run on one machine, in its morning rush.
type city struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	sites []string
}

func (city) ObserveSite(context.Context, *apiv1.ObserveSiteRequest) (*apiv1.ObserveSiteResponse, error) {
	return new(apiv1.ObserveSiteResponse), nil
}

func (c city) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	news, random := &apiv1.WatchSitesResponse{Node: c.sites[0] + "/1", Operator: "ana", Role: "admin", Sites: c.sites}, rand.New(rand.NewPCG(1, 2))
	for i, name := range c.sites {
		o := &apiv1.ObserveSiteResponse{
			Site: &apiv1.Site{Name: name, Leader: name + "/1", Desktops: cityDesktops / citySites},
			In:   &apiv1.LinkLoad{Capacity: 12e6, FromSites: map[string]uint64{}}, Out: &apiv1.LinkLoad{Capacity: 12e6},
		}
		for n := range 3 {
			o.Site.Nodes = append(o.Site.Nodes, &apiv1.Node{Name: fmt.Sprint(name, "/", n+1), Up: true, Desktops: 100, MemoryBytes: 512 << 30, MemoryUsedBytes: 400 << 30})
		}
		if news.Observations = append(news.Observations, o); i == citySites/2 {
			o.Site, o.In, o.Out = &apiv1.Site{Name: name, Error: "no node answered"}, nil, nil
		}
	}
	for i, from := range news.GetObservations() {
		to, rate := news.GetObservations()[1+random.IntN(citySites/5)*5], random.Uint64N(2e6)
		if from.GetSite().GetError() != "" || to == from {
			continue
		}
		from.Site.Moves, from.Out.Moves, to.In.Moves, to.In.FromSites[c.sites[i]] = 12, rate, to.GetIn().GetMoves()+rate, rate
		for n := range from.GetSite().GetMoves() {
			from.Moves = append(from.Moves, &apiv1.Move{
				Id: "m", Desktop: fmt.Sprintf("desk-%03d%02d", i, n), From: c.sites[i], To: to.GetSite().GetName(), Requested: timestamppb.Now(),
				State: apiv1.MoveState_MOVE_STATE_COPYING, Round: 1, WholeBytes: 4 << 30, BytesLeft: random.Uint64N(4 << 30), BytesSent: 1 << 20,
			})
		}
	}
	for pace := time.Tick(time.Second); ; {
		if err := stream.Send(news); err != nil {
			return err
		}
		select {
		case <-pace:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c city) SearchDesktops(_ context.Context, q *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	answer := new(apiv1.SearchDesktopsResponse)
	for i := range cityDesktops {
		name, site := fmt.Sprintf("desk-%05d", i), c.sites[i%citySites]
		if !strings.Contains(name, q.GetQuery()) {
			continue
		}
		if answer.Matches++; name <= q.GetAfter() {
			continue
		}
		if answer.More = len(answer.GetDesktops()) == 50; !answer.GetMore() {
			answer.Desktops = append(answer.Desktops, &apiv1.DesktopSummary{
				Name: name, Site: site, Host: site + "/1", State: apiv1.DesktopState_DESKTOP_STATE_RUNNING, MemoryBytes: 4 << 30, Image: "office", StandbySites: c.sites[:2],
			})
		}
	}
	return answer, nil
}

func newCity() (c city) {
	for i := range citySites {
		c.sites = append(c.sites, fmt.Sprint([]string{"airport", "downtown", "harbor", "hills", "suburb"}[i%5], "-", i/5+1))
	}
	slices.Sort(c.sites)
	return c
}

// openFakeConsole opens the console of a cluster whose answers are the handler's.
func openFakeConsole(t *testing.T, handler apiv1.DriftdeskServiceHandler) tab {
	takeTurn(t)
	fake, w := apitest.NewCluster(t), emptyWorld(t)
	fake.Add("airport-1/1", handler)
	settings, err := toml.Marshal(fake.Settings)
	require.NoError(t, err)
	return w.openConsole(startChromium(t), w.relay(driftdesk(t.Context(), w.write("client.toml", settings), "console"))())
}

func TestTheConsoleWithFortySites(t *testing.T) {
	b := openFakeConsole(t, newCity())
	b.shows("sites", "39 of 40")
	b.screenshot("map")
	require.Equal(t, citySites, evaluate[int](t, b, "document.querySelectorAll('#map .spoke').length"))
	require.Empty(t, evaluate[[]string](t, b, `[...document.querySelectorAll('#map .site')].filter(site => {
		const {x, y, width, height} = site.querySelector('.spoke').getBoundingClientRect()
		return document.elementFromPoint(x + width/2, y + height/2)?.closest('.site') !== site
	}).map(site => site.ariaLabel)`), "these names are covered")

	b.do(chromedp.KeyEvent("2"))
	b.shows("matches", "12,000 desktops")
	b.screenshot("desktops")
	b.press("#next", kb.Enter)
	b.has("#results tbody", `^\s*desk-00050`)
	began := time.Now()
	b.press("#search", "1199")
	b.shows("matches", "12 desktops")
	t.Log("from the first key to the results:", time.Since(began))
	b.shows("page", "Page 1")
}
