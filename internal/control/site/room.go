package site

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A guest's write waits before it can fill a disk. It has then reached no replica, so the
// desktop can still be read, moved, stopped and deleted, and its replicas can still be compacted.

const (
	retryRoom = 100 * time.Millisecond

	// rationParts divides a file system's floor into what each desktop may write below it.
	// So the desktop that is filling a disk is the first to wait, and the others go on for long after.
	rationParts = 16
)

// room is the part of a desktop that holds its writes back from a disk that is nearly full.
type room struct {
	rationed     int64      // bytes written since a disk that it needs ran short
	crampedUntil clock.Time // a write waits for this node's disk, although a peer's has room
}

// AwaitRoom waits until the replicas have room for a write of the given bytes, or the epoch is over.
func (h *Handle) AwaitRoom(ctx context.Context, name string, epoch cluster.Epoch, bytes int) error {
	for {
		var own ledger.Space
		own.Size, own.Free, _ = vfs.Space(h.Agent.cfg.Dir) // a disk that fails is reported by those who write to it
		fits := true
		h.Do(func() {
			if d := h.Agent.desktops[name]; d != nil && d.owned() == epoch {
				fits = d.fits(own, int64(bytes))
			}
		})
		if fits {
			return nil
		}
		if err := clock.Sleep(ctx, retryRoom); err != nil {
			return err
		}
	}
}

// fits reports whether this node and a peer can take a write.
func (d *desktop) fits(own ledger.Space, bytes int64) bool {
	peerHas := func(test func(ledger.Space) bool) bool {
		return slices.ContainsFunc(d.record.Replicas, func(m cluster.Member) bool {
			return m.Node != d.cfg.Self.Node && test(d.ledger.Nodes[m.Node].Space)
		})
	}
	ample := func(s ledger.Space) bool { return !s.Short() }
	rationing := func(s ledger.Space) bool {
		return ample(s) || s.Free >= s.Floor()/2 && d.rationed < s.Floor()/rationParts
	}
	switch {
	case ample(own) && peerHas(ample):
		d.rationed = 0
		return true
	case rationing(own) && peerHas(rationing):
		d.rationed += bytes
		return true
	case peerHas(ample):
		d.reconcile() // which ends the time of an earlier wait
		d.crampedUntil = d.now().Add(time.Second)
	}
	return false
}

// cramped reports whether the desktop's writes would go on if a peer were its host.
func (d *desktop) cramped() bool { return d.now() < d.crampedUntil }
