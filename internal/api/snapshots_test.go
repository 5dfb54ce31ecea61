package api

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestASnapshotIsUnknownOnlyIfNoSiteIsSilent(t *testing.T) {
	list := &apiv1.ListSnapshotsResponse{Snapshots: []*apiv1.Snapshot{{Name: "near"}}}
	_, err := pickSnapshot(list, "ann", "far")
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))

	list.UnreachableSites = []string{"west"}
	_, err = pickSnapshot(list, "ann", "far")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(t, err, "west")
	_, err = pickSnapshot(list, "ann", "near")
	require.NoError(t, err)
}
