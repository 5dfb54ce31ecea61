package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// spareParts divides failover_after into the time that a spare has to answer. It holds nothing yet, so little is lost with it.
const spareParts = 4

// stall is the part of a desktop that ends a wait for its disk, when its node is up and keeps its lease (X6).
type stall struct {
	failingSince clock.Time // of this node's copy; zero while it works, or other nodes' disks are no better
	shunnedSince clock.Time // every listed peer; zero while one answers
}

// timeStall runs whatever the node's role, so that a fault that has ended never counts towards a later one.
func (d *desktop) timeStall() {
	answering := func(m cluster.Member) bool {
		return m != d.agent.cfg.Self && !slices.Contains(d.record.Shunned, m.Node)
	}
	full := func(m cluster.Member) bool {
		return m.Node != d.agent.cfg.Self.Node && d.agent.ledger.Nodes[m.Node].Space.Short()
	} // and may yet be up
	alone := d.cramped() || d.ownDiskFails() && !d.agent.vitals.monitor.DisksAreOut()
	d.failingSince = d.since(d.failingSince, alone && !slices.ContainsFunc(d.record.Replicas, full))
	d.shunnedSince = d.since(d.shunnedSince, d.record.HostedBy(d.agent.cfg.Self) && !slices.ContainsFunc(d.record.Replicas, answering))
}

// resigning gives the desktop up if this node cannot write its disk, and the peers could.
func (d *desktop) resigning() bool {
	rec, failing := d.record, d.failingSince != 0
	if d.sound(); !failing && d.shunning() {
		return false
	}
	if slices.ContainsFunc(rec.Replicas, func(m cluster.Member) bool { return m != d.agent.cfg.Self && !d.agent.ledger.Live(m) }) {
		d.shortAt = d.agent.now()
		return false
	}
	resign := ledger.Resign{Name: d.name, Epoch: rec.Epoch}
	switch {
	case failing && d.agent.now().Sub(d.failingSince) >= d.agent.FailoverAfter() && !d.awaitsDrain(),
		failing && rec.RollingBack() && d.cramped(): // it has no memory to lose, and no drain can move it
		if resign.For = d.agent.now().Sub(d.failingSince); rec.RollingBack() {
			d.crampedUntil = 0 // or it would resign the next epoch too, should that come back here
		}
	case !failing && d.shunnedSince != 0 && rec.Joining == "" && (len(rec.Shunned) >= ledger.Replication || d.alone()):
		// Spares are as silent as the peers, or the peers hear each other, so the fault is most likely this node's.
		resign.For, resign.Isolated = d.agent.now().Sub(d.shunnedSince)+d.agent.FailoverAfter(), true
	default:
		return false
	}
	d.propose(resign)
	return true
}

// since returns when a condition began to hold, or zero if it does not.
func (d *desktop) since(began clock.Time, holds bool) clock.Time {
	switch {
	case !holds:
		return 0
	case began == 0:
		return d.agent.now()
	}
	return began
}

// shunning tells the ledger of the nodes that are up and have long not answered this one. It reports whether the ledger has yet to hear.
func (d *desktop) shunning() bool {
	rec, w := d.record, d.writer()
	if w == nil || !d.agent.Current() {
		return len(rec.Shunned) > 0
	}
	var silent []cluster.Node
	for peer, since := range w.Unanswered() {
		patience := d.agent.FailoverAfter()
		if peer.Node == rec.Joining && len(rec.Shunned) > 0 {
			patience /= spareParts
		}
		if d.agent.ledger.Live(peer) && d.agent.now().Sub(max(since, d.agent.leasedSince)) >= patience {
			silent = append(silent, peer.Node)
		}
	}
	// Nodes that were tried stay shunned while a replica is silent, so that each spare has its turn.
	if slices.ContainsFunc(silent, func(n cluster.Node) bool { return n != rec.Joining }) {
		copies := rec.Copies()
		silent = append(silent, slices.DeleteFunc(slices.Clone(rec.Shunned), func(n cluster.Node) bool { return slices.Contains(copies, n) })...)
	} else {
		silent = nil
	}
	if slices.Sort(silent); slices.Equal(silent, rec.Shunned) {
		return false
	}
	d.propose(ledger.Shun{Name: d.name, Epoch: rec.Epoch, Nodes: silent})
	return true
}

// reportRot keeps the ledger up to date with the block that no replica can supply, so that an operator hears of it (D5).
func (d *desktop) reportRot() {
	var rot store.RotError
	if d.held.Replica() != nil && d.held.Replica().Lost() != nil {
		rot = *d.held.Replica().Lost()
	}
	if rot != d.record.Rot && (rot != store.RotError{} || d.held.Replica() != nil && d.held.Replica().Mended(d.record.Rot)) {
		d.propose(ledger.SetRot{Name: d.name, Epoch: d.record.Epoch, Rot: rot})
	}
}
