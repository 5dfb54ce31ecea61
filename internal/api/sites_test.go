package api

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An adrift node answers as one does that took a call and then lost its quorum.
type adrift struct {
	apiv1.UnimplementedDriftdeskServiceHandler
}

func (adrift) ListDesktops(_ context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	return &apiv1.ListDesktopsResponse{UnreachableSites: []string{q.GetSite()}}, nil
}

func (adrift) ListImages(_ context.Context, q *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	return &apiv1.ListImagesResponse{UnreachableSites: []string{q.GetSite()}}, nil
}

type steady struct {
	apiv1.UnimplementedDriftdeskServiceHandler
}

func (steady) ListDesktops(context.Context, *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{{Name: "alice"}}}, nil
}

// facing returns a server at another site than that of three nodes, and the context of a call to it.
func facing(t testing.TB, nodes map[cluster.Node]apiv1.DriftdeskServiceHandler) (*server, context.Context) {
	far := apitest.NewCluster(t)
	var contacts []cluster.Contact
	for node, handler := range nodes {
		contacts = append(contacts, cluster.Contact{Node: node, API: far.Add(node, handler).Listener.Addr().String()})
	}
	roster, err := cluster.NewRoster(contacts)
	require.NoError(t, err)
	s := &server{Config: Config{Roster: roster}, self: "near/1"}
	s.fleet = &fleet.Fleet{Self: s.self, Roster: roster, Peers: client.NewTransport(far.Settings.Authority, new(net.Dialer).DialContext)}
	s.images = &images.Library{Fleet: s.fleet}
	t.Cleanup(s.fleet.Peers.Close)
	return s, auth.WithBearer(t.Context(), far.Settings.Token)
}

func TestASiteThatCannotReadItsLedgerIsUnreachableAndNotEmpty(t *testing.T) {
	s, ctx := facing(t, map[cluster.Node]apiv1.DriftdeskServiceHandler{"far/1": adrift{}, "far/2": adrift{}, "far/3": adrift{}})

	_, unreachable := s.listDesktops(ctx, []cluster.Site{"far"}, "")
	require.Equal(t, []string{"far"}, unreachable)
	_, err := s.images.At(ctx, "far")
	require.ErrorContains(t, err, "no quorum")
}

func TestAListComesFromANodeThatCanReadItsLedger(t *testing.T) {
	s, ctx := facing(t, map[cluster.Node]apiv1.DriftdeskServiceHandler{"far/1": adrift{}, "far/2": steady{}, "far/3": adrift{}})

	for range 20 { // the nodes are asked in random order
		desktops, unreachable := s.listDesktops(ctx, []cluster.Site{"far"}, "")
		require.Len(t, desktops, 1)
		require.Empty(t, unreachable)
	}
}
