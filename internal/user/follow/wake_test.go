package follow

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// shuttingDown is the API of a desktop that has powered off by the time that it is asked about again.
type shuttingDown struct {
	apiv1.DriftdeskServiceClient
	asked, started atomic.Int32
}

func (d *shuttingDown) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return &apiv1.GetDesktopResponse{Desktop: &apiv1.Desktop{PoweredOff: d.asked.Add(1) > 1}}, nil
}

func (d *shuttingDown) StartDesktop(context.Context, *apiv1.StartDesktopRequest) (*apiv1.StartDesktopResponse, error) {
	d.started.Add(1)
	return new(apiv1.StartDesktopResponse), nil
}

func TestAConnectionStartsAGuestThatWasStillShuttingDown(t *testing.T) {
	var desktop shuttingDown
	s := &Session{api: &client.Client{DriftdeskServiceClient: &desktop}}
	defer s.wakeIfSlow(t.Context(), func() time.Duration { return wakeAfter })()
	require.Eventually(t, func() bool { return desktop.started.Load() > 0 }, time.Minute, time.Millisecond)
}
