//go:build external

package e2e

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A node that is cut off is the slowest of followers, and keeps its lease for two seconds.
func TestANodeThatLagsListsNothingOld(t *testing.T) {
	w := newWorld(t, shaped(100))
	site := string(north)
	status, err := w.at("north/1").Status(w.soon(), &apiv1.StatusRequest{Site: site})
	require.NoError(t, err)
	leader := cluster.Node(status.GetSites()[0].GetLeader())
	follower := w.others(leader)[0]
	ahead, behind := w.at(leader), w.at(follower)
	listed, err := behind.ListImages(w.soon(), &apiv1.ListImagesRequest{Site: site})
	require.NoError(t, err)
	require.NotEmpty(t, listed.GetImages())

	claimsWhole := map[string]func() bool{
		"images": func() bool {
			answer, err := behind.ListImages(w.soon(), &apiv1.ListImagesRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"desktops": func() bool {
			answer, err := behind.ListDesktops(w.soon(), &apiv1.ListDesktopsRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"a search": func() bool {
			answer, err := behind.SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Site: site})
			return err == nil && len(answer.GetUnreachableSites()) == 0
		},
		"moves": func() bool {
			answer, err := behind.ListMoves(w.soon(), &apiv1.ListMovesRequest{Site: site})
			return err == nil && !slices.Contains(answer.GetUnreachableSites(), site)
		},
		"events": func() bool {
			answer, err := behind.ListEvents(w.soon(), &apiv1.ListEventsRequest{Site: site})
			return err == nil && len(answer.GetStaleSites()) == 0
		},
		"status": func() bool {
			answer, err := behind.Status(w.soon(), &apiv1.StatusRequest{Site: site})
			return err == nil && answer.GetSites()[0].GetLeader() != ""
		},
	}
	for name, whole := range claimsWhole {
		require.True(t, whole(), name)
	}

	defer w.hit(w.links().IsolateNode, follower)()
	_, err = ahead.RemoveImage(w.soon(), &apiv1.RemoveImageRequest{Name: listed.GetImages()[0].GetName(), Site: site})
	require.NoError(t, err)
	var asking sync.WaitGroup
	for name, whole := range claimsWhole {
		asking.Go(func() { assert.False(t, whole(), "%s passed an old ledger off as current", name) })
	}
	asking.Wait()
}
