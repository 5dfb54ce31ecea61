package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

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
