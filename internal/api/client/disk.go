package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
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
// NAME@SNAPSHOT opens a snapshot, which refuses writes.
func (c *Client) Disk(ctx context.Context, desktop string) (*nbd.Client, error) {
	var opened atomic.Pointer[nbd.Client]
	var replaced atomic.Bool // by another client of the disk, since the last dial
	deadline := time.Now().Add(c.patience)
	q := &apiv1.OpenDiskRequest{Name: desktop}
	if err := c.bindDisk(ctx, q); err != nil {
		return nil, err
	}
	judge := func(err error) error {
		if errors.Is(err, io.EOF) {
			err = connect.NewError(connect.CodeUnavailable, errors.New("the node closed the disk's stream"))
		}
		device := opened.Load()
		if connect.CodeOf(err) == connect.CodeAborted {
			replaced.Store(true)
		}
		if code := connect.CodeOf(err); device != nil && (code == connect.CodeFailedPrecondition || code == connect.CodeNotFound) {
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
		replaced.Store(false)
		if first.Bookmark, _ = written.Load().(string); opened.Load() != nil {
			first.Bookmark = cmp.Or(first.GetBookmark(), blankBookmark)
		}
		conn, err := tunnel.Dial(ctx, c, first, func(bookmark string) { written.Store(bookmark) })
		if err != nil {
			return nil, judge(err)
		}
		return judgedConn{conn, judge}, nil
	}, "")
	if opened.Store(device); err == nil {
		device.StayConnected(redialIdleEvery, func() bool { return !replaced.Load() }) // which keeps the desktop awake
	}
	return device, err
}

// blankBookmark names no write, and tells the host that the disk has been open. A node of version 6 would drop a field for that, and so break the signature.
const blankBookmark = "0.0.0.0"

// redialIdleEvery is below the shortest time after which a desktop sleeps.
const redialIdleEvery = time.Second / 2

// bindDisk keeps a later connection from following a name to another desktop or snapshot.
func (c *Client) bindDisk(ctx context.Context, q *apiv1.OpenDiskRequest) error {
	desktop, snapshot, ok := strings.Cut(q.GetName(), "@")
	if !ok {
		return Bind(ctx, c, q)
	}
	id, err := c.SnapshotID(ctx, desktop, snapshot)
	q.Name = desktop + "@" + id
	return err
}

// SnapshotID returns the ID of a desktop's one snapshot with a name. Any other text is returned as it is, for a node to judge.
func (c *Client) SnapshotID(ctx context.Context, desktop, name string) (string, error) {
	list, err := c.ListSnapshots(ctx, &apiv1.ListSnapshotsRequest{Name: desktop})
	if named := slices.DeleteFunc(list.GetSnapshots(), func(s *apiv1.Snapshot) bool { return s.GetName() != name }); len(named) == 1 {
		return named[0].GetId(), nil
	}
	return name, err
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
