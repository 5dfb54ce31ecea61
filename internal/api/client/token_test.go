package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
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
