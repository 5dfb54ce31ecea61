package standin

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/nonblock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// errHeld is the outcome of a request that was not sent, because the desktop had to stop first.
var errHeld = errors.New("the desktop may not run")

// A disk is a desktop's NBD connection. Requests wait for it, as they do while it is being made again.
type disk struct {
	path, export string
	open         chan struct{} // closed once client is set
	client       *nbd.Client
	requests     atomic.Uint64
}

func newDisk(path, export string) *disk {
	return &disk{path: path, export: export, open: make(chan struct{})}
}

// keepOpen connects, calls opened, and disconnects when ctx ends.
func (k *disk) keepOpen(ctx context.Context, opened func()) {
	client, err := nbd.Connect(ctx, k.dial, k.export)
	if err != nil {
		return // only ctx ends the attempts
	}
	defer client.Close()
	k.client = client
	close(k.open)
	opened()
	<-ctx.Done()
}

func (k *disk) dial(ctx context.Context) (net.Conn, error) {
	conn, err := socket.Dial(ctx, k.path)
	if err != nil {
		return nil, err
	}
	return nonblock.Wrap(conn), nil
}

func (k *disk) connected() bool {
	select {
	case <-k.open:
		return true
	default:
		return false
	}
}

func (k *disk) do(ctx context.Context, write bool, first page.Number, data []byte) error {
	select {
	case <-k.open:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if write {
		return k.client.WriteAt(ctx, data, first.Offset())
	}
	return k.client.ReadAt(ctx, data, first.Offset())
}

// startBatch sends the disk work that is due, if there is any, without waiting for it.
func (d *desktop) startBatch(ctx context.Context) {
	if d.batch = d.nextBatch(); d.batch == nil {
		return
	}
	requests, epoch, arrival := d.batch.Requests, d.epoch, d.arrival
	d.workers.Go(func() {
		var others errgroup.Group
		for i := 1; i < len(requests); i++ {
			others.Go(func() error { return d.request(ctx, &requests[i], epoch, arrival) })
		}
		d.answered <- cmp.Or(d.request(ctx, &requests[0], epoch, arrival), others.Wait())
		d.alarm.Ring()
	})
}

// request carries out r and reports it. It runs beside the loop.
func (d *desktop) request(ctx context.Context, r *workload.Request, epoch cluster.Epoch, arrival *audit) error {
	r.Prepare()
	if r.Write && arrival != nil {
		arrival.disk.preserve(r.Slot, r.Count)
	}
	told := probe.Request{ID: d.disk.requests.Add(1), Write: r.Write, First: r.First, Count: r.Count}
	if r.Write {
		told.Prints = d.prints(r.Data)
	}
	p := d.control.Permit()
	if !p.MayRun() {
		return errHeld
	}
	d.report(probe.Event{Kind: probe.Sent, At: p.Now, Epoch: epoch, Request: told})
	err := d.disk.do(ctx, r.Write, r.First, r.Data)
	at := clock.Now()
	told.Prints = nil
	if err != nil {
		told.Err = err.Error()
	} else if !r.Write {
		told.Prints = d.prints(r.Data)
	}
	d.report(probe.Event{Kind: probe.Answered, At: at, Epoch: epoch, Request: told})
	return err
}

func (d *desktop) prints(data []byte) (prints []probe.Print) {
	if d.observer != nil {
		for block := range slices.Chunk(data, page.Size) {
			prints = append(prints, probe.Fingerprint(block))
		}
	}
	return prints
}
