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

// A relic says which protocol version another site speaks, and whether some credential is a key.
type relic struct {
	issuer
	protocol uint32
	signs    bool
}

func (r relic) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	return &apiv1.StatusResponse{Sites: []*apiv1.Site{{Leader: "a/n1", Protocol: 5}, {Leader: "b/n1", Protocol: r.protocol}}}, nil
}

func (r relic) ListCredentials(context.Context, *apiv1.ListCredentialsRequest) (*apiv1.ListCredentialsResponse, error) {
	return &apiv1.ListCredentialsResponse{Credentials: []*apiv1.Credential{{Signs: r.signs}}}, nil
}

func TestOnlyABearerInAnUpgradeIssuesBearerTokens(t *testing.T) {
	for _, c := range []struct {
		bearer bool
		node   relic
		key    bool
	}{
		{false, relic{protocol: 4}, true},
		{true, relic{protocol: 4}, false},
		{true, relic{}, false}, // a silent site
		{true, relic{protocol: 4, signs: true}, true},
		{true, relic{protocol: 5}, true},
	} {
		cluster := apitest.NewCluster(t)
		if c.node.seen = make(chan string, 9); c.bearer {
			cluster.Settings.Token = "from an earlier release"
		}
		cluster.Add("a/n1", c.node)
		api := client.New(cluster.Settings)
		issued, _, err := api.NewUserToken(t.Context(), "ann", time.Hour)
		api.Close()
		require.NoError(t, err)
		require.Equal(t, c.key, pki.IsKey(issued.Token), "%+v", c)
	}
}
