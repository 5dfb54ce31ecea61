package follow

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

type inquiries struct {
	apiv1.DriftdeskServiceClient
	answer *apiv1.GetDesktopResponse
	count  int
}

func (i *inquiries) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	i.count++
	return i.answer, nil
}

func TestTheFirstBootOfARunningDesktopIsConfirmedOnce(t *testing.T) {
	api := &inquiries{answer: &apiv1.GetDesktopResponse{Desktop: &apiv1.Desktop{Name: "desk", State: apiv1.DesktopState_DESKTOP_STATE_RUNNING}}}
	s := &Session{api: &client.Client{DriftdeskServiceClient: api}, first: api.answer, gateway: new(gateway.Client)}
	for range 2 {
		require.NoError(t, s.confirm(t.Context()))
		require.Equal(t, 1, api.count)
	}
}
