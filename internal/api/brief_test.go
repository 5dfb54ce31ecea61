package api

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Desktops move between any two sites' answers. One has been erased since it moved.
func TestABriefListHasEveryDesktopOrSaysThatItIsNotWhole(t *testing.T) {
	sites := []cluster.Site{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		now := []*apiv1.Desktop{{Name: "x", Site: "a", Epoch: 1}, {Name: "y", Site: "c", Epoch: 1}}
		left := map[string][]*apiv1.Desktop{"a": {{Name: "erased", Site: "b", Epoch: 2}}}
		moves, rounds := rapid.IntRange(0, 12).Draw(t, "moves"), 0
		restless, old := moves > maxRecounts, rapid.Bool().Draw(t, "nodes ignore names")
		desktops, unreachable := briefCensus(sites, &apiv1.ListDesktopsRequest{Brief: true}, func(asked []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
			rounds++
			answer := new(apiv1.ListDesktopsResponse)
			unwanted := func(d *apiv1.Desktop) bool { return !old && !wantedBy(q)(d.GetName(), "") }
			for _, site := range rapid.Permutation(asked).Draw(t, "order") {
				for i, d := range now {
					if to := string(rapid.SampledFrom(sites).Draw(t, "to")); moves > 0 && to != d.GetSite() {
						moves, now[i] = moves-1, &apiv1.Desktop{Name: d.GetName(), Site: to, Epoch: d.GetEpoch() + 1}
						left[d.GetSite()] = append(left[d.GetSite()], now[i])
					}
				}
				answer.Desktops = append(answer.Desktops, slices.DeleteFunc(slices.Clone(now), func(d *apiv1.Desktop) bool { return d.GetSite() != string(site) || unwanted(d) })...)
				answer.Departed = append(answer.Departed, slices.DeleteFunc(slices.Clone(left[string(site)]), unwanted)...)
			}
			return answer
		})
		if !restless || len(unreachable) == 0 {
			require.Empty(t, unreachable)
			require.Len(t, desktops, 2)
		}
		require.LessOrEqual(t, rounds, maxRecounts+2)
	})
}

// A fullSite has its answers ready.
type fullSite struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	rows, names, left []*apiv1.Desktop
}

func (f *fullSite) ListDesktops(_ context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	if q.GetNamesOnly() {
		return &apiv1.ListDesktopsResponse{Desktops: f.names, Departed: f.left}, nil
	}
	return &apiv1.ListDesktopsResponse{Desktops: f.rows, Departed: f.left}, nil
}

// BenchmarkListOfAHundredSites counts the work at both ends of new connections, and no round trips. Its rows are brief either way.
func BenchmarkListOfAHundredSites(b *testing.B) {
	nodes := map[cluster.Node]apiv1.DriftdeskServiceHandler{}
	for i := range 100 {
		site, f := fmt.Sprint("site-", i), new(fullSite)
		for j := range 500 {
			name := fmt.Sprint("desktop-", j*100+i)
			f.names = append(f.names, &apiv1.Desktop{Name: name, User: name, Epoch: 3})
			f.rows = append(f.rows, &apiv1.Desktop{Name: name, User: name, Epoch: 3, Site: site, Host: site + "/1", MemoryBytes: 8 << 30, Image: "office", Guest: "qemu"})
		}
		for j := range 64 {
			f.left = append(f.left, &apiv1.Desktop{Name: fmt.Sprint("desktop-", j*100+(i+1)%100), Epoch: 3, Site: fmt.Sprint("site-", (i+1)%100)})
		}
		for _, n := range []string{"/1", "/2", "/3"} {
			nodes[cluster.Node(site+n)] = f
		}
	}
	s, ctx := facing(b, nodes)
	s.fleet.Hail = func(_ context.Context, site cluster.Site) (cluster.Node, error) {
		return cluster.Node(site + "/1"), nil
	}
	for _, brief := range []bool{false, true} {
		b.Run(fmt.Sprint("brief=", brief), func(b *testing.B) {
			for b.Loop() {
				all := s.listAs(fleet.WithAnswerers(ctx), s.Roster.Sites(), &apiv1.ListDesktopsRequest{Brief: brief})
				require.Len(b, all.GetDesktops(), 50_000)
				s.fleet.Peers.Close()
			}
		})
	}
}
