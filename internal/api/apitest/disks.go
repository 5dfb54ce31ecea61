package apitest

import (
	"context"
	"net"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
)

// Disks is a handler that answers only the calls that open a disk.
type Disks struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	Serve func(ctx context.Context, desktop string, conn net.Conn) error
}

// OpenDisk ends the stream with the error of Serve.
func (d Disks) OpenDisk(ctx context.Context, stream *connect.BidiStream[apiv1.OpenDiskRequest, apiv1.OpenDiskResponse]) error {
	first, conn, err := tunnel.Accept(ctx, stream)
	if err != nil {
		return err
	}
	defer conn.Close()
	return d.Serve(ctx, first.GetName(), conn)
}

// GetDesktop finds every desktop.
func (Disks) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return new(apiv1.GetDesktopResponse), nil
}
