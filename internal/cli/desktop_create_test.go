package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
)

func (*fakeNode) FindImage(_ context.Context, q *apiv1.FindImageRequest) (*apiv1.FindImageResponse, error) {
	return &apiv1.FindImageResponse{Image: &apiv1.Image{Name: q.GetName()}}, nil
}

// InspectImage answers as a node that recognizes nothing, and cannot tell whether the disk is blank.
func (*fakeNode) InspectImage(context.Context, *apiv1.InspectImageRequest) (*apiv1.InspectImageResponse, error) {
	return &apiv1.InspectImageResponse{}, nil
}

func TestACreateDoesNotRelyOnTheNodeToSpareAnUnknownDisk(t *testing.T) {
	node := &fakeNode{desktop: alice()}
	fakeCluster(t, node, &fakeNode{})
	require.Contains(t, invoke(t.Context(), "desktop create alice --image volume").stderr, "leaves its disk alone")
	require.True(t, choice.Harmless(node.request().(*apiv1.CreateDesktopRequest).GetGuestArgs()))
}
