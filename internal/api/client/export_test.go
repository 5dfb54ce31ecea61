package client_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// An exporter breaks its first export off, and from then on gives the desktop another revision.
type exporter struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	later string
	tries atomic.Int32
}

func (e *exporter) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	if e.tries.Load() > 0 {
		return &apiv1.GetDesktopResponse{Revision: e.later}, nil
	}
	return &apiv1.GetDesktopResponse{Revision: "a1 0 0"}, nil
}

func (e *exporter) ExportDisk(_ context.Context, _ *apiv1.ExportDiskRequest, out *connect.ServerStream[apiv1.ExportDiskResponse]) error {
	if e.tries.Add(1) == 1 {
		return connect.NewError(connect.CodeUnavailable, errors.New("the export broke off"))
	}
	return out.Send(&apiv1.ExportDiskResponse{SizeBytes: 4096})
}

func TestAnExportStartsAgainOnlyOnItsOwnDesktop(t *testing.T) {
	for later, own := range map[string]bool{"a1 5 9": true, "b2 0 9": false} {
		c := apitest.NewCluster(t)
		c.Add("a/n1", &exporter{later: later})
		api := client.New(c.Settings)
		t.Cleanup(api.Close)
		var begun bool
		err := api.Export(t.Context(), &apiv1.ExportDiskRequest{Name: "pc7"}, func(*apiv1.ExportDiskResponse) (io.WriterAt, error) {
			begun = true
			return io.NewOffsetWriter(nil, 0), nil
		})
		if require.Equal(t, own, begun); own {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "belongs to another desktop")
		}
	}
}

// A snapshotExporter knows no desktop. It breaks its first export off, and then has the later content.
type snapshotExporter struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	later string
	tries atomic.Int32
}

func (e *snapshotExporter) ExportDisk(_ context.Context, _ *apiv1.ExportDiskRequest, out *connect.ServerStream[apiv1.ExportDiskResponse]) error {
	if e.tries.Add(1) > 1 {
		return out.Send(&apiv1.ExportDiskResponse{SizeBytes: 4096, Content: e.later})
	}
	if err := out.Send(&apiv1.ExportDiskResponse{SizeBytes: 4096, Content: "first"}); err != nil {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, errors.New("the export broke off"))
}

func TestAnExportOfASnapshotNeedsNoDesktopAndStartsAgainOnlyOnTheSameContent(t *testing.T) {
	for later, same := range map[string]bool{"first": true, "other": false} {
		c := apitest.NewCluster(t)
		c.Add("a/n1", &snapshotExporter{later: later})
		api := client.New(c.Settings)
		t.Cleanup(api.Close)
		err := api.Export(t.Context(), &apiv1.ExportDiskRequest{Name: "pc7@monday"}, func(*apiv1.ExportDiskResponse) (io.WriterAt, error) {
			return io.NewOffsetWriter(nil, 0), nil
		})
		if same {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "another snapshot")
		}
	}
}
