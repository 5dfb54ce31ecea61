package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func pageOf(state *ledger.State, q *apiv1.SearchDesktopsRequest) *apiv1.SearchDesktopsResponse {
	page, matches, more := search(candidates(state, q), q)
	answer := &apiv1.SearchDesktopsResponse{Matches: uint32(matches), More: more}
	for _, r := range page {
		answer.Desktops = append(answer.Desktops, &apiv1.DesktopSummary{Name: r.Name, Site: string(r.Site), Epoch: uint64(r.Epoch), Hearsay: r.Presence != ledger.Resident})
	}
	return answer
}

func TestPagesHoldEachMatchOnceThoughASiteIsSilent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := []cluster.Site{"x", "y", "z"}
		states := map[cluster.Site]*ledger.State{"x": ledger.NewState("x"), "y": ledger.NewState("y")}
		q := &apiv1.SearchDesktopsRequest{
			Query: rapid.StringMatching("[aB]{0,2}").Draw(t, "query"), Limit: rapid.Uint32Range(1, 5).Draw(t, "limit"), SilentSites: []string{"z"},
		}
		var want, got []string
		for _, name := range rapid.SliceOfDistinct(rapid.StringMatching("[abc]{1,4}"), rapid.ID).Draw(t, "names") {
			owner := rapid.SampledFrom(sites).Draw(t, "owner")
			for site, state := range states {
				d := &ledger.Desktop{Name: name, Presence: ledger.Away, Site: owner, Epoch: 2}
				if state.Desktops[name] = d; site == owner {
					d.Presence = ledger.Resident
				}
			}
			if owner == "x" && rapid.Bool().Draw(t, "y has old news") {
				states["y"].Desktops[name].Site, states["y"].Desktops[name].Epoch = "z", 1
			}
			if strings.Contains(name, strings.ToLower(q.GetQuery())) {
				want = append(want, name+" "+string(owner))
			}
		}
		for more := true; more; {
			page := mergePages([]*apiv1.SearchDesktopsResponse{pageOf(states["y"], q), pageOf(states["x"], q)}, int(q.GetLimit()))
			require.LessOrEqual(t, len(page.GetDesktops()), int(q.GetLimit()))
			for _, d := range page.GetDesktops() {
				got, q.After = append(got, d.GetName()+" "+d.GetSite()), d.GetName()
			}
			more = page.GetMore()
		}
		slices.Sort(want)
		require.Equal(t, want, got)
	})
}

func TestADesktopThatHasLeftASilentSiteIsNotListedThere(t *testing.T) {
	x, y := ledger.NewState("x"), ledger.NewState("y")
	x.Nodes["x/1"] = ledger.Node{Health: ledger.Up}
	for name, known := range map[string]ledger.Desktop{
		"a-moved":   {Presence: ledger.Resident, Site: "x", Epoch: 2, Host: cluster.Member{Node: "x/1"}},
		"b-erased":  {Presence: ledger.Deleted, Site: "z", Epoch: 1},
		"b-deleted": {Presence: ledger.Away, Site: "z", Epoch: 2},
		"c-beyond":  {Presence: ledger.Away, Site: "w", Epoch: 3},
		"d-stayed":  {Presence: ledger.Away, Site: "z", Epoch: 1},
		"e-stayed":  {},
	} {
		if known.Name = name; name == "b-deleted" {
			known.Trashed = known.Epoch
		}
		x.Desktops[name], y.Desktops[name] = &known, &ledger.Desktop{Name: name, Presence: ledger.Away, Site: "z", Epoch: 1}
	}
	ask := func(q *apiv1.SearchDesktopsRequest) []*apiv1.SearchDesktopsResponse {
		if len(q.GetNames()) > 0 {
			return []*apiv1.SearchDesktopsResponse{lastHeardOf(y, q.GetNames()), lastHeardOf(x, q.GetNames())}
		}
		return []*apiv1.SearchDesktopsResponse{pageOf(y, q), pageOf(x, q)}
	}
	for limit := uint32(1); limit <= 5; limit++ {
		for _, q := range []*apiv1.SearchDesktopsRequest{
			{Site: "z"}, {Query: "z"}, {Filter: apiv1.DesktopFilter_DESKTOP_FILTER_UNREACHABLE}, {Filter: apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED},
		} {
			q.Limit, q.SilentSites = limit, []string{"z"}
			var got []string
			for more := true; more; {
				page := fillPage(q, ask)
				for _, d := range page.GetDesktops() {
					if q.After = d.GetName(); d.GetHearsay() {
						got = append(got, d.GetName())
					}
				}
				if more = page.GetMore(); more {
					require.Len(t, page.GetDesktops(), int(limit))
				}
			}
			require.Equal(t, []string{"d-stayed", "e-stayed"}, got, q)
		}
	}
}

func TestSkewTellsANodesLackFromASites(t *testing.T) {
	type (
		use     = apiv1.ListLayersResponse_Use
		holding = apiv1.ListLayersResponse_Holding
	)
	old, now := &apiv1.Image{Name: "os", Layers: []string{"a"}}, &apiv1.Image{Name: "os", Layers: []string{"a", "b"}}
	images := skew(map[string]*apiv1.ListLayersResponse{
		"x": {Uses: []*use{{Image: now, Named: true}}, Holdings: []*holding{{Node: "x/1", Layers: []string{"a", "b"}}, {Node: "x/2", Layers: []string{"a"}}}},
		"y": {Uses: []*use{{Image: old, Desktops: 3}}, Holdings: []*holding{{Node: "y/1", Layers: []string{"a"}}}},
	})
	require.Len(t, images, 2)
	require.Equal(t, []*apiv1.SiteSkew{{Site: "x"}, {Site: "y", Desktops: 3}}, images[0].GetSites())
	require.Equal(t, []*apiv1.SiteSkew{
		{Site: "x", Named: true, Lacks: []*apiv1.Lack{{Layer: "b", Nodes: []string{"x/2"}}}},
		{Site: "y", Lacks: []*apiv1.Lack{{Layer: "b", Nodes: []string{"y/1"}, WholeSite: true}}},
	}, images[1].GetSites())
}

// BenchmarkSearch has all 12,000 desktops in one ledger, which is the worst case.
func BenchmarkSearch(b *testing.B) {
	state := ledger.NewState("harbor")
	for i := range 12000 {
		d := &ledger.Desktop{Name: fmt.Sprint("desk-", i), Presence: ledger.Resident, Site: "harbor", Spec: ledger.Spec{Image: "office"}}
		d.User, d.Host.Node, state.Desktops[d.Name] = fmt.Sprint("user-", i), "harbor/1", d
	}
	for _, query := range []string{"", "user-117 office"} {
		b.Run("query="+query, func(b *testing.B) {
			for b.Loop() {
				pageOf(state, &apiv1.SearchDesktopsRequest{Query: query, Limit: usualPage})
			}
		})
	}
	b.Run("on the loop", func(b *testing.B) {
		for b.Loop() {
			candidates(state, new(apiv1.SearchDesktopsRequest))
		}
	})
}

func (f *fakeSite) SearchDesktops(_ context.Context, q *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.searches = append(f.searches, q.GetSilentSites()); f.noLists {
		return nil, fault.Invalid("it has failed")
	}
	return new(apiv1.SearchDesktopsResponse), nil
}

func TestASearchAsksAgainOnlyIfItMisjudgedWhichSitesAreSilent(t *testing.T) {
	for _, c := range []struct {
		doubted []cluster.Site
		silent  bool
		rounds  [][]string
	}{
		{nil, false, [][]string{nil}},
		{nil, true, [][]string{nil, {"slow"}}},
		{[]cluster.Site{"slow"}, true, [][]string{{"slow"}}},
		{[]cluster.Site{"slow"}, false, [][]string{{"slow"}, nil}},
	} {
		quick := new(fakeSite)
		s, ctx := facingSites(t, quick, &fakeSite{noLists: c.silent}, nil)
		answer := s.searchAmong(ctx, fakeSites, c.doubted, &apiv1.SearchDesktopsRequest{Limit: 1})
		require.Equal(t, c.rounds[len(c.rounds)-1], answer.GetUnreachableSites())
		quick.mu.Lock()
		asked := quick.searches // with repeats, if a node was slow
		quick.mu.Unlock()
		require.Subset(t, asked, c.rounds)
		require.Subset(t, c.rounds, asked)
	}
}
