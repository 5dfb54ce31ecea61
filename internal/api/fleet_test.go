package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A fullSite has its answers ready.
type fullSite struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	state       *ledger.State
	rows, names []*apiv1.Desktop
}

func (f *fullSite) ListDesktops(_ context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	if len(toList(f.state, q)) == 0 {
		return new(apiv1.ListDesktopsResponse), nil
	} else if q.GetNamesOnly() {
		return &apiv1.ListDesktopsResponse{Desktops: f.names}, nil
	}
	return &apiv1.ListDesktopsResponse{Desktops: f.rows}, nil
}

// BenchmarkListOfAHundredSites counts the work at both ends of new connections, and no round trips.
func BenchmarkListOfAHundredSites(b *testing.B) {
	nodes := map[cluster.Node]apiv1.DriftdeskServiceHandler{}
	for i := range 100 {
		site, f := fmt.Sprint("site-", i), &fullSite{state: ledger.NewState("")}
		for j := range 500 {
			name := fmt.Sprint("desktop-", j*100+i)
			f.state.Desktops[name] = &ledger.Desktop{Name: name, Presence: ledger.Resident}
			f.names = append(f.names, &apiv1.Desktop{Name: name, User: name, Epoch: 3})
			f.rows = append(f.rows, &apiv1.Desktop{Name: name, User: name, Epoch: 3, Site: site, Host: site + "/1", MemoryBytes: 8 << 30, Image: "office", Guest: "qemu"})
		}
		for _, n := range []string{"/1", "/2", "/3"} {
			nodes[cluster.Node(site+n)] = f
		}
	}
	s, ctx := facing(b, nodes)
	s.hail = func(_ context.Context, site cluster.Site) (cluster.Node, error) {
		return cluster.Node(site + "/1"), nil
	}
	for b.Loop() {
		all := s.listAs(context.WithValue(ctx, answerersKey{}, new(answerers)), s.Roster.Sites(), &apiv1.ListDesktopsRequest{Brief: true})
		require.Len(b, all.GetDesktops(), 50_000)
		s.peers.Close()
	}
}
