package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// An issuer has two desktops, and notes what each order was bound to.
type issuer struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	seen chan string
}

func (issuer) GetDesktop(_ context.Context, q *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return &apiv1.GetDesktopResponse{Revision: "of " + q.GetName()}, nil
}

func (i issuer) IssueToken(_ context.Context, q *apiv1.IssueTokenRequest) (*apiv1.IssueTokenResponse, error) {
	if !q.GetPlan() {
		i.seen <- q.GetSeen()
	}
	return &apiv1.IssueTokenResponse{Token: &apiv1.Token{Desktops: []string{"home", "work"}}}, nil
}

func (issuer) ListDesktops(context.Context, *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	listed := []*apiv1.Token{{Id: "new", State: apiv1.TokenState_TOKEN_STATE_LIVE}}
	return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{
		{Name: "home", User: "ann", Tokens: listed}, {Name: "lent", User: "ann"}, {Name: "leaver's", User: "ann", UserLapsed: true}, {Name: "bob's", User: "bob"},
	}}, nil
}

func TestANewTokenOpensADesktopThatItsUserWasGivenMeanwhile(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Add("a/n1", issuer{seen: make(chan string, 9)})
	api := client.New(c.Settings)
	defer api.Close()
	for id, want := range map[string][]string{"new": {"lent"}, "no longer listed": nil} {
		opened, err := api.ExtendTokens(t.Context(), "", id)
		require.NoError(t, err)
		require.Equal(t, want, opened)
	}
}

func TestATokenIsIssuedOnlyByBoundOrders(t *testing.T) {
	c, node := apitest.NewCluster(t), issuer{seen: make(chan string, 9)}
	c.Add("a/n1", node)
	api := client.New(c.Settings)
	defer api.Close()
	_, _, err := api.NewUserToken(t.Context(), "ann", time.Hour)
	require.NoError(t, err)
	require.Equal(t, "of home", <-node.seen)
	require.Equal(t, "of work", <-node.seen)
	require.Empty(t, node.seen)
}

func TestEvenTheHolderOfABearerTokenIssuesKeys(t *testing.T) {
	c := apitest.NewCluster(t)
	c.Settings.Token = "from an earlier release"
	c.Add("a/n1", issuer{seen: make(chan string, 9)})
	api := client.New(c.Settings)
	defer api.Close()
	issued, _, err := api.NewUserToken(t.Context(), "ann", time.Hour)
	require.NoError(t, err)
	require.True(t, pki.IsKey(issued.Token))
}
