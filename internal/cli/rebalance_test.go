package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func (*fakeNode) RebalanceSite(context.Context, *apiv1.RebalanceSiteRequest) (*apiv1.RebalanceSiteResponse, error) {
	return new(apiv1.RebalanceSiteResponse), nil
}

func TestARebalanceSaysWhyItEndedEarly(t *testing.T) {
	nodes := func(up bool) []*apiv1.Node {
		return []*apiv1.Node{{Name: "harbor/n1", Up: true, Desktops: 25}, {Name: "harbor/n2", Up: true}, {Name: "harbor/n3", Up: up}}
	}
	for _, c := range []struct {
		site *apiv1.Site
		code int
		says string
	}{
		{&apiv1.Site{Nodes: nodes(false), DegradedDesktops: 25}, exitFailed, "25 desktops lack a replica and cannot be rebalanced without harbor/n3"},
		{&apiv1.Site{Nodes: nodes(true), MovesPaused: true}, exitFailed, "moves have been paused"},
		{&apiv1.Site{Nodes: nodes(false)}, 0, "down, and so left out: harbor/n3"},
	} {
		c.site.Name, c.site.Leader = "harbor", "harbor/n1"
		fakeCluster(t, &fakeNode{sites: []*apiv1.Site{c.site}}, &fakeNode{})
		o := invoke(t.Context(), "site rebalance harbor")
		require.Equal(t, c.code, o.code, o.stderr)
		require.Contains(t, o.stderr, c.says)
		require.Contains(t, o.stdout, "harbor/n1  25")
	}
}
