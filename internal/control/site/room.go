package site

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A guest's write waits before it can fill a disk. It has then reached no replica, so the
// desktop can still be read, moved, stopped and deleted, and its replicas can still be compacted.

const (
	retryRoom = 100 * time.Millisecond

	// rationParts divides a file system's floor into what each desktop may write below it.
	// So the desktop that is filling a disk is the first to wait, and the others go on for long after.
	rationParts = 16

	feedMarginPart = 8
)

// room is the part of a desktop that holds its writes back from a disk that is nearly full.
type room struct {
	rationed      int64      // bytes written since a disk that it needs ran short
	crampedUntil  clock.Time // a write waits for this node's disk, although a peer's has room
	roomlessUntil clock.Time // a write waits for any
	pausing       chan struct{}
}

// AwaitRoom waits until the replicas have room for a write of the given bytes, or the epoch is over.
// A guest that retries is given ENOSPC when it is paused for a move, since it cannot stand still while a write waits.
func (h *Handle) AwaitRoom(ctx context.Context, name string, epoch cluster.Epoch, bytes int, retries bool) error {
	var began clock.Time
	defer func() {
		if began != 0 {
			h.Do(func() { h.Agent.waitedForRoom(name, epoch, began) })
		}
	}()
	for {
		var own ledger.Space
		own.Size, own.Free, _ = vfs.Space(h.Agent.cfg.Dir) // a disk that fails is reported by those who write to it
		var waits, paused bool
		var changed <-chan struct{}
		h.Do(func() {
			d := h.Agent.desktops[name]
			if waits = d != nil && d.owned() == epoch && !d.fits(own, int64(bytes)); waits {
				began, paused, changed = cmp.Or(began, h.Agent.now()), d.frozen(), d.nextPause()
			}
		})
		switch {
		case !waits:
			return nil
		case paused && retries:
			return syscall.ENOSPC
		}
		select {
		case <-changed:
		case <-time.After(retryRoom):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// waitedForRoom records a wait that has just ended, less what another write's has put on record.
func (a *Agent) waitedForRoom(name string, epoch cluster.Epoch, began clock.Time) {
	if d := a.desktops[name]; d != nil && d.owned() == epoch {
		if waited := a.now().Sub(max(began, d.disk.stalled)); waited > handoff.MaxFreeze {
			d.disk.stalled = a.now()
			d.stalled(waited, "a disk write waited for room")
		}
	}
}

// RoomToFeed says which node lacks the room for more of a standby that this one keeps, if it does or all its peers do.
// A transfer stops a little above the floor, where other standbys are giving way already, and desktops' writes are not yet rationed.
func (h *Handle) RoomToFeed(name string) (err error) {
	var own ledger.Space
	own.Size, own.Free, _ = vfs.Space(h.Agent.cfg.Dir)
	h.Do(func() {
		state, self := h.Agent.State(), h.Agent.cfg.Self.Node
		peers := slices.DeleteFunc(ledger.NodesOf(state.Desktop(name).Replicas), func(n cluster.Node) bool { return n == self })
		if own.Free < own.Floor()+own.Floor()/feedMarginPart {
			err = state.ErrTooLittle(self, own)
		} else if len(peers) > 0 && !slices.ContainsFunc(peers, func(n cluster.Node) bool { return !state.Nodes[n].Space.Short() }) {
			err = state.ErrTooLittle(peers[0], state.Nodes[peers[0]].Space)
		}
	})
	return err
}

// spared reports whether the disk's other replicas can take its writes without this one, and no cutover counts on it.
func (d *desktop) spared() bool {
	rec, state := d.record, d.agent.ledger
	return rec.Attempt == nil && len(rec.Replicas) == ledger.Replication && d.othersLive() && !slices.ContainsFunc(d.otherReplicas(), func(n cluster.Node) bool {
		return state.Nodes[n].Space.Short() || state.Ailing(n) || slices.Contains(rec.Shunned, n)
	})
}

// nextPause returns a channel that notePause closes.
func (r *room) nextPause() <-chan struct{} {
	if r.pausing == nil {
		r.pausing = make(chan struct{})
	}
	return r.pausing
}

func (r *room) notePause() {
	if r.pausing != nil {
		close(r.pausing)
		r.pausing = nil
	}
}

// fits reports whether this node and a peer can take a write.
func (d *desktop) fits(own ledger.Space, bytes int64) bool {
	peerHas := func(test func(ledger.Space) bool) bool {
		return slices.ContainsFunc(d.record.Replicas, func(m cluster.Member) bool {
			return m.Node != d.agent.cfg.Self.Node && test(d.agent.ledger.Nodes[m.Node].Space)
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
		d.crampedUntil = d.agent.now().Add(time.Second)
	}
	d.roomlessUntil = d.agent.now().Add(time.Second)
	return false
}

// cramped reports whether the desktop's writes would go on if a peer were its host.
func (d *desktop) cramped() bool { return d.agent.now() < d.crampedUntil }
