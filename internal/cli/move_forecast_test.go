package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func (f *fakeNode) ForecastMove(context.Context, *apiv1.ForecastMoveRequest) (*apiv1.ForecastMoveResponse, error) {
	return &apiv1.ForecastMoveResponse{Duration: durationpb.New(4 * time.Minute), Queued: durationpb.New(3 * time.Minute)}, nil
}

func TestADryRunShowsAWaitBehindCopyingAhead(t *testing.T) {
	fakeCluster(t, new(fakeNode), new(fakeNode))
	require.Regexp(t, `time +4m0s\nof which queued +3m0s, behind copying ahead`, succeed(t, "move alice downtown --dry-run"))
}
