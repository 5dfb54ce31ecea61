package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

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
