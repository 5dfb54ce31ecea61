package qemu

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// drainWithin is how long a stopped guest waits for its disk. QEMU cannot be resumed until it has every answer.
const drainWithin = 60 * time.Millisecond

// errLater is the one error that QEMU is set to hide from the guest. It keeps the request
// with its devices' state, and makes it again when it is resumed, here or elsewhere.
const errLater = syscall.ENOSPC

// A disk is the nbd.Device that QEMU has. Requests wait for a lease, and for whichever daemon serves the export.
type disk struct {
	control   process.Control
	size      int64
	connected chan struct{} // closed once client is set
	client    *nbd.Client
	term      atomic.Pointer[term]
	traffic   traffic
	used      atomic.Int64 // the bytes that the guest has read, and leastSystem for each change
	before    func() error // stores what must be there before any change
}

// A term's requests are all put off when it ends.
type term struct {
	context.Context
	end context.CancelFunc
}

func newDisk(ctx context.Context, s spec, control process.Control) *disk {
	d := &disk{control: control, size: s.Config.DiskBytes - s.Settings.Hidden(), connected: make(chan struct{}), before: func() error { return nil }}
	d.beginTerm()
	go func() {
		var err error
		dial := func(ctx context.Context) (net.Conn, error) { return socket.Dial(ctx, s.DiskSocket) }
		if d.client, err = nbd.Connect(ctx, dial, s.Config.ID); err == nil { // only ctx ends the attempts
			close(d.connected)
		}
	}()
	return d
}

func (d *disk) beginTerm() {
	ctx, end := context.WithCancel(context.Background())
	d.term.Store(&term{ctx, end})
}

// drain calls stop, which waits for the requests in flight, and puts off any that are slow.
func (d *disk) drain(stop func() error) error {
	defer d.beginTerm()
	defer time.AfterFunc(drainWithin, d.term.Load().end).Stop()
	return stop()
}

func (d *disk) Size() int64 { return d.size }

func (d *disk) ReadAt(_ context.Context, p []byte, off int64) error {
	d.used.Add(int64(len(p)))
	return d.do(0, func(ctx context.Context) error { return d.client.ReadAt(ctx, p, off) })
}

func (d *disk) WriteAt(_ context.Context, p []byte, off int64) error {
	return d.change(len(p), func(ctx context.Context) error { return d.client.WriteAt(ctx, p, off) })
}

func (d *disk) Zero(_ context.Context, off, length int64) error {
	return d.change(0, func(ctx context.Context) error { return d.client.Zero(ctx, off, length) })
}

func (d *disk) change(data int, request func(context.Context) error) error {
	d.used.Add(leastSystem)
	if err := d.before(); err != nil {
		return err
	}
	return d.do(data, request)
}

// do may leave behind a write that it has put off. The daemon finishes that before it takes any later request.
func (d *disk) do(data int, request func(context.Context) error) error {
	defer d.traffic.begin(data)()
	ctx := d.term.Load()
	select {
	case <-d.connected:
	case <-ctx.Done():
	}
	for ctx.Err() == nil && !d.control.Permit().Leased() {
		time.Sleep(fenceEvery)
	}
	if ctx.Err() != nil {
		return errLater
	}
	switch err := request(ctx); {
	case err != nil && ctx.Err() != nil:
		return errLater
	case errors.Is(err, errLater):
		return syscall.EIO
	default:
		return err
	}
}
