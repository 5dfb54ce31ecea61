package send

import (
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

// freeze pauses the desktop and sends the last delta (M3). Its context ends when the desktop is released or resumed.
func (t *transfer) freeze(ctx context.Context, departure *site.Departure, epoch cluster.Epoch) (err error) {
	var paused bool
	took := move.StartLaps()
	if t.Site.Do(func() { paused = departure.Pause() }); !paused {
		return nil
	}
	t.update(func(p *Progress) { p.Stage, p.Pauses = Cutover, p.Pauses+1 })
	if err := t.still(ctx, departure); err != nil {
		return err
	}
	took.Lap("pause")
	if t.ours, err = t.scan(true); err != nil {
		return err
	}
	took.Lap("scan")
	sent, err := t.rush(ctx, func(pages int) *protocol.Seal {
		if ctx.Err() != nil { // the desktop may have resumed, and the pages may be newer than the sums
			return nil
		}
		s := &protocol.Seal{Epoch: epoch, Report: t.report()}
		s.Report.LastDelta = int64(pages) * page.Size
		if s.Report.Source.Disk = t.ours[protocol.Disk].Root(); t.guest != nil {
			s.Report.Source.Memory = t.ours[protocol.Memory].Root()
		}
		return s
	})
	if err != nil {
		return err
	}
	took.Lap("encode")
	t.log.Debug("sending the last delta", "epoch", epoch, "took", took, "pages", sent.pages, "bytes", sent.bytes,
		"rtt", t.forecast.socket.RTT, "rate", t.forecast.link.Capacity, "forecast", t.forecast.freeze(), "waited", time.Since(t.opened))
	t.flow.Want(uplink.Need{Class: uplink.Cutover}, t.opened) // by when others hear of it, RELEASE has left
	<-ctx.Done()
	t.keepAll(sent.memory)
	return nil
}

// still waits until neither memory nor disk can change.
func (t *transfer) still(ctx context.Context, departure *site.Departure) error {
	if t.guest != nil {
		if err := t.guest.Still(ctx); err != nil {
			return fmt.Errorf("pause the desktop: %w", err)
		}
	}
	if _, err := loop.Await(ctx, t.Site.Real, func(done func(*hashtree.Tree, error)) { departure.Drain(done) }); err != nil {
		return fmt.Errorf("drain the desktop's writes: %w", err)
	}
	return nil
}
