package cli

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// A leaversNode has one deleted desktop.
type leaversNode struct {
	fakeNode
	userOfLost string
	heldUp     atomic.Int32 // how many orders are yet to come late
}

func (n *leaversNode) RevokeTokens(context.Context, *apiv1.RevokeTokensRequest) (*apiv1.RevokeTokensResponse, error) {
	if n.heldUp.Add(-1) >= 0 {
		late := connect.NewError(connect.CodeFailedPrecondition, errors.New("the order was held up"))
		detail, _ := connect.NewErrorDetail(new(apiv1.Overtaken))
		late.AddDetail(detail)
		return nil, late
	}
	return new(apiv1.RevokeTokensResponse), nil
}

func (*leaversNode) AssignDesktop(context.Context, *apiv1.AssignDesktopRequest) (*apiv1.AssignDesktopResponse, error) {
	return &apiv1.AssignDesktopResponse{Desktop: &apiv1.Desktop{Name: "old"}}, nil
}

func (n *leaversNode) ListLostDesktops(context.Context, *apiv1.ListLostDesktopsRequest) (*apiv1.ListLostDesktopsResponse, error) {
	return &apiv1.ListLostDesktopsResponse{Desktops: []*apiv1.LostDesktop{{Name: "main", Checkpoints: []*apiv1.Checkpoint{{User: n.userOfLost}}}}}, nil
}

func (n *leaversNode) removeSam(t *testing.T) outcome {
	n.desktop = &apiv1.Desktop{Name: "old", Site: "harbor", Deletion: new(apiv1.Deletion)}
	c := apitest.NewCluster(t)
	c.Add("harbor/n1", n)
	settings, err := toml.Marshal(c.Settings)
	require.NoError(t, err)
	t.Setenv(clientVariable, writeFile(t, settings))
	return invoke(t.Context(), "user remove sam")
}

func TestAUserIsRemovedOnlyIfEverySiteAnswers(t *testing.T) {
	o := new(leaversNode).removeSam(t)
	require.Zero(t, o.code, o.stderr)
	require.Contains(t, o.stdout, "user sam is removed")
	require.Equal(t, exitUnreachable, (&leaversNode{fakeNode: fakeNode{silent: []string{"west"}}}).removeSam(t).code)
}

func TestAUserWithALostDesktopIsNotSaidToBeRemoved(t *testing.T) {
	o := (&leaversNode{userOfLost: "sam"}).removeSam(t)
	require.Equal(t, exitUnreachable, o.code)
	require.Contains(t, o.stderr, "still has main")
	require.NotContains(t, o.stdout, "is removed")
}

func TestARemovalThatWasHeldUpIsRepeated(t *testing.T) {
	n := new(leaversNode)
	n.heldUp.Store(1)
	require.Contains(t, n.removeSam(t).stdout, "user sam is removed")
	n.heldUp.Store(100)
	o := n.removeSam(t)
	require.NotZero(t, o.code)
	require.NotContains(t, o.stdout, "is removed")
}
