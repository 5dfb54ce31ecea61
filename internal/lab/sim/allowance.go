package sim

import (
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// This file holds the conditions of C4 and C5: all that may excuse a long stop or a reboot.

// recovery is how long a node may take to be heard again once a fault has ended, an election included.
const recovery = 1500 * time.Millisecond

// trouble is the faults that have touched a node.
type trouble struct {
	count        int
	since, until time.Duration // of the last spell; faults less than a recovery apart are one spell
	revocable    time.Duration // when the node last gave cause to revoke it
	declaredLost bool
	marooned     bool // its site is lost, and on
	forked       bool // its ledger is not its site's
	ahead        bool // it must begin again: its voters have been restored while it stayed on, or its own clock has
}

// afflict begins a fault at the node, and returns the function that ends it.
func (n *node) afflict() (end func()) {
	w, t := n.w, &n.trouble
	if t.count == 0 && w.now > t.until+recovery {
		t.since = w.now
	}
	t.count++
	for _, d := range w.desktops {
		if d.owner == n {
			d.ownerHit()
		}
	}
	return func() {
		if n.longSilent() {
			t.revocable = w.now
		}
		t.count, t.until = t.count-1, w.now
	}
}

func (n *node) longSilent() bool {
	return n.trouble.count > 0 && n.w.now-n.trouble.since+recovery >= n.w.failoverAfter
}

// revocableSince reports whether the node's ledger has had cause to revoke it since the given instant.
func (n *node) revocableSince(t time.Duration) bool {
	return n.longSilent() || n.trouble.revocable != 0 && n.trouble.revocable+recovery >= t
}

// ownerHit allows the desktop the time that a failover takes.
func (d *desktop) ownerHit() { d.limit = max(d.limit, d.w.failoverAfter+failoverWithin) }

// pathsLost lifts the limit if the desktop is in C4's one exception.
func (d *desktop) pathsLost() {
	if d.inDoubt && d.w.net.isolations > 0 {
		d.limit = math.MaxInt64
	}
}

// sent follows a cutover, to know who the owner is.
func (w *world) sent(p packet) {
	switch msg := p.msg.(type) {
	case handoff.Ready:
		if d := w.named(msg.Desktop); d != nil && d.running() == nil {
			d.inDoubt = true
			d.pathsLost()
		}
	case handoff.Opened:
		if d := w.named(msg.Desktop); d != nil && msg.Epoch > d.epoch && d.running() == nil { // or it answers an attempt that was abandoned
			if d.owner = p.to; p.to.trouble.count > 0 || p.to.trouble.until >= d.stoppedAt {
				d.ownerHit()
			}
		}
	}
}

func (w *world) delivered(p packet) {
	if msg, ok := p.msg.(handoff.Release); ok {
		if d := w.named(msg.Desktop); d != nil {
			d.inDoubt = false
		}
	}
}
