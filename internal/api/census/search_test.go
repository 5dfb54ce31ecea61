package census

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func pageOf(state *ledger.State, q *apiv1.SearchDesktopsRequest) *apiv1.SearchDesktopsResponse {
	page, matches, more := Search(Candidates(state, q), q)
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
			return []*apiv1.SearchDesktopsResponse{LastHeardOf(y, q.GetNames()), LastHeardOf(x, q.GetNames())}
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
				page := FillPage(q, ask)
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
				pageOf(state, &apiv1.SearchDesktopsRequest{Query: query, Limit: UsualPage})
			}
		})
	}
	b.Run("on the loop", func(b *testing.B) {
		for b.Loop() {
			Candidates(state, new(apiv1.SearchDesktopsRequest))
		}
	})
}
