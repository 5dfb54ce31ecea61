//go:build external

package e2e

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A lag is a follower that is cut off, and so misses an order while it keeps its lease for two seconds.
type lag struct {
	*world
	follower      cluster.Node
	ahead, behind *client.Client
	image         string
}

func newLag(t *testing.T) lag {
	w := newWorld(t, shaped(100))
	status, err := w.at("north/1").Status(w.soon(), &apiv1.StatusRequest{Site: string(north)})
	require.NoError(t, err)
	leader := cluster.Node(status.GetSites()[0].GetLeader())
	follower := w.others(leader)[0]
	behind := w.at(follower)
	listed, err := behind.ListImages(w.soon(), &apiv1.ListImagesRequest{Site: string(north)})
	require.NoError(t, err)
	return lag{w, follower, w.at(leader), behind, listed.GetImages()[0].GetName()}
}

// begin removes the image behind the follower's back.
func (l lag) begin() heal {
	reconnect := l.hit(l.links().IsolateNode, l.follower)
	_, err := l.ahead.RemoveImage(l.soon(), &apiv1.RemoveImageRequest{Name: l.image, Site: string(north)})
	require.NoError(l.t, err)
	return reconnect
}

func TestANodeThatLagsBuildsOnNoOldImage(t *testing.T) {
	l := newLag(t)
	create := &apiv1.CreateDesktopRequest{Name: "late", Image: l.image, Site: string(north), MemoryBytes: 16 << 20}
	require.NoError(t, client.Bind(l.soon(), l.behind, create)) // which may ask another site
	var creating sync.WaitGroup
	reconnect := l.begin()
	creating.Go(func() {
		_, err := l.behind.CreateDesktop(l.soon(), create)
		assert.ErrorContains(t, err, "no image is named")
	})
	reconnect.after(time.Second)
	creating.Wait()
}

func TestANodeThatLagsListsNothingOld(t *testing.T) {
	w, site := newLag(t), string(north)
	behind := w.behind
	briefly := func() context.Context { // for longer than a lease, and than a site has to answer
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	claimsWhole := map[string]func() bool{
		"images": func() bool {
			answer, err := behind.ListImages(briefly(), &apiv1.ListImagesRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"desktops": func() bool {
			answer, err := behind.ListDesktops(briefly(), &apiv1.ListDesktopsRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"a search": func() bool {
			answer, err := behind.SearchDesktops(briefly(), &apiv1.SearchDesktopsRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"moves": func() bool {
			answer, err := behind.ListMoves(briefly(), &apiv1.ListMovesRequest{Site: site})
			return err == nil && !slices.Contains(answer.GetUnreachableSites(), site)
		},
		"events": func() bool {
			answer, err := behind.ListEvents(briefly(), &apiv1.ListEventsRequest{Site: site})
			return err == nil && len(answer.GetStaleSites()) == 0
		},
		"status": func() bool {
			answer, err := behind.Status(briefly(), &apiv1.StatusRequest{Site: site})
			return err == nil && answer.GetSites()[0].GetLeader() != ""
		},
	}
	for name, whole := range claimsWhole {
		require.True(t, whole(), name)
	}

	defer w.begin()()
	var asking sync.WaitGroup
	for name, whole := range claimsWhole {
		asking.Go(func() { assert.False(t, whole(), "%s passed an old ledger off as current", name) })
	}
	asking.Wait()
}

func TestAClientGoesOnFromANodeThatLosesItsQuorum(t *testing.T) {
	l := newLag(t)
	settings := l.admin
	settings.API = []string{l.nodes[l.follower].APIListen, l.nodes[l.others(l.follower)[0]].APIListen}
	both := func() *client.Client { // it reaches each node as if from that node's own machine
		c := client.New(settings, client.WithDialer(func(ctx context.Context, protocol, address string) (net.Conn, error) {
			from := l.follower
			if address != settings.API[0] {
				from = l.others(l.follower)[0]
			}
			return l.links().Dial(ctx, from, protocol, address)
		}))
		t.Cleanup(c.Close)
		return c
	}
	defer l.hit(l.links().IsolateNode, l.follower)()
	listed, err := both().ListImages(l.soon(), &apiv1.ListImagesRequest{Site: string(north)})
	require.NoError(t, err)
	require.NotEmpty(t, listed.GetImages(), "while the node still had its lease")
	_, err = both().CreateDesktop(l.soon(), &apiv1.CreateDesktopRequest{Name: "new", Image: l.image, Site: string(north), MemoryBytes: 16 << 20})
	require.NoError(t, err, "once it has none")
}
