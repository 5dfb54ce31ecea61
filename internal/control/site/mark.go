package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// ledgerMark is no desktop's folder, since those have a dot.
const ledgerMark = "ledger"

// fitToHost reports whether this node's copy has every acknowledged write, as far as the ledger (D4) and the peers (D8) can tell.
func (d *desktop) fitToHost() bool {
	if d.held.Replica().Held().Compare(d.record.Floor) < 0 {
		d.log.Error("this node's copy of the disk has lost acknowledged writes")
		d.propose(ledger.Unlist{Name: d.name})
		return false
	}
	if d.held.Replica().Unmarked() && !d.othersLive() { // peers that lag, or have gone back too, would bear out an old disk (D11)
		if !d.agent.logbook.Recall() {
			d.alarm.By(d.agent.now().Add(port.Repeat))
			return false
		}
		if d.agent.logbook.WentBack() {
			d.held.Replica().Disown()
			return false
		}
	}
	return d.held.Replica().Vouched(replica.Tenure{Term: d.record.Term, Joined: d.agent.joined}, d.witnesses())
}

// witnesses returns the peers that a host's new daemon asks where they stand.
func (d *desktop) witnesses() []cluster.Node {
	return slices.DeleteFunc(ledger.NodesOf(d.record.Replicas), func(n cluster.Node) bool {
		health := d.agent.ledger.Nodes[n].Health
		return n == d.agent.cfg.Self.Node || health == ledger.Lost || health >= ledger.Gone && !d.held.Replica().Unmarked()
	})
}

// syncMark keeps a replica that cannot vouch for itself from answering a failover or a cutover's poll as a listed one.
func (d *desktop) syncMark() {
	if d.held.Replica() != nil && d.held.Replica().Unmarked() && (!d.record.HostedBy(d.agent.cfg.Self) || d.record.Attempt != nil) {
		d.held.Replica().Disown()
	}
}

func (d *desktop) unlist(done func(error)) {
	r := d.held.Replica()
	d.agent.Propose(ledger.Unlist{Name: d.name, Unmarked: r != nil && r.Disowned()}, done)
}

// marked reports whether an earlier daemon must have left a mark of the replica, which this one is opening as it joins.
func (d *desktop) marked() bool {
	rec, self := d.record, d.agent.cfg.Self
	written := rec.Presence == ledger.Resident || rec.Floor != store.Position{} // a first boot writes before it has a floor
	return d.agent.inherits && (slices.Contains(rec.Replicas, self) && written || rec.Attempt.Inbound() && slices.Contains(rec.Attempt.Replicas, self))
}

// dispensable reports whether the site has given up on this node's disk, and the desktop does well without it. That the
// ledger could record the first shows that the fault is not one that all nodes share, and that it has lasted for failover_after.
func (d *desktop) dispensable() bool {
	return d.agent.ledger.Nodes[d.agent.cfg.Self.Node].Health == ledger.Sick && !d.record.HostedBy(d.agent.cfg.Self) && !d.record.Recovering() && d.othersLive()
}

// othersLive reports whether the other replicas are listed, on nodes that are up.
func (d *desktop) othersLive() bool {
	return len(d.record.Replicas) > 1 && !slices.ContainsFunc(d.record.Replicas, func(m cluster.Member) bool { return m.Node != d.agent.cfg.Self.Node && !d.agent.ledger.Live(m) })
}
