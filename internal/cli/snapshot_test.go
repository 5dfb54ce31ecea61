package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func (f *fakeNode) ListSnapshots(context.Context, *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	return &apiv1.ListSnapshotsResponse{Snapshots: []*apiv1.Snapshot{{Name: "good", Id: "00000000000000a1"}}}, nil
}

func (f *fakeNode) RollBackDesktop(_ context.Context, r *apiv1.RollBackDesktopRequest) (*apiv1.RollBackDesktopResponse, error) {
	f.keep(r)
	return new(apiv1.RollBackDesktopResponse), nil
}

func (f *fakeNode) CloneSnapshot(_ context.Context, r *apiv1.CloneSnapshotRequest) (*apiv1.CloneSnapshotResponse, error) {
	f.keep(r)
	return new(apiv1.CloneSnapshotResponse), nil
}

func (f *fakeNode) DeleteSnapshot(_ context.Context, r *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
	f.keep(r)
	return new(apiv1.DeleteSnapshotResponse), nil
}

func TestCommandsNameASnapshotByItsID(t *testing.T) {
	node := &fakeNode{desktop: &apiv1.Desktop{Name: "alice"}}
	fakeCluster(t, node, node)
	for _, line := range []string{"snapshot rollback alice good", "snapshot clone alice good copy", "snapshot delete alice good"} {
		node.keep(nil)
		succeed(t, line)
		require.Equal(t, "00000000000000a1", node.request().(interface{ GetSnapshot() string }).GetSnapshot(), line)
	}
}
