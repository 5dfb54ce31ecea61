package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// Disk opens a desktop's disk as a device that follows the desktop wherever it goes. The
// Client's patience bounds only this call. Later requests wait for as long as their contexts
// last, and fail for good once the cluster refuses the disk, as it does a deleted desktop's.
func (c *Client) Disk(ctx context.Context, desktop string) (*nbd.Client, error) {
	var opened atomic.Pointer[nbd.Client]
	deadline := time.Now().Add(c.patience)
	q := &apiv1.OpenDiskRequest{Name: desktop}
	if err := Bind(ctx, c, q); err != nil { // or writes could follow the name to another desktop
		return nil, err
	}
	judge := func(err error) error {
		if errors.Is(err, io.EOF) {
			err = connect.NewError(connect.CodeUnavailable, errors.New("the node closed the disk's stream"))
		}
		device := opened.Load()
		if code := connect.CodeOf(err); device != nil && (code == connect.CodeFailedPrecondition || code == connect.CodeNotFound) { // an idle client would not dial again to hear it
			device.Fail(err)
		}
		if Refused(err) || device == nil && time.Now().After(deadline) {
			return nbd.Permanent(err)
		}
		return err
	}
	var written atomic.Value
	device, err := nbd.Connect(ctx, func(ctx context.Context) (net.Conn, error) {
		first := &apiv1.OpenDiskRequest{Name: desktop, Seen: q.GetSeen()}
		first.Bookmark, _ = written.Load().(string)
		conn, err := tunnel.Dial(ctx, c, first, func(bookmark string) { written.Store(bookmark) })
		if err != nil {
			return nil, judge(err)
		}
		return judgedConn{conn, judge}, nil
	}, "")
	opened.Store(device)
	return device, err
}

type judgedConn struct {
	net.Conn
	judge func(error) error
}

func (c judgedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		err = c.judge(err)
	}
	return n, err
}
