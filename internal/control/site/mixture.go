package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A replica that is being filled, repaired or rolled back is for a while no disk that its desktop ever had. A quorum of current replicas
// has a whole one that is as new, or the ledger knows of the work and has it finished. Backups are each from another moment, so neither need hold of them (D12).

// mixture says what this node's replica was in the middle of, as far as its folder tells.
func (d *desktop) mixture() ledger.Mixture {
	rec, stamp := d.record, d.held.Replica().Stamp()
	recovered := rec.Floor.Seq > 0 && stamp.Position.Compare(rec.Floor) >= 0 // any other floor is only the start of a term
	switch {
	case stamp.Position != store.Position{} && max(stamp.Position.Term.Epoch, stamp.Opened) < rec.Landed && !recovered:
		return ledger.HalfArrived
	case d.held.HalfRolledBack():
		return ledger.HalfRolledBack
	case d.held.Replica().Filling():
		return ledger.HalfRepaired
	}
	return ledger.Unmixed
}

// mixtureOf is that of a replica which has been read, unless it can do no harm.
func (e *task) mixtureOf(m cluster.Member) ledger.Mixture {
	rec, f := e.record, &e.failover
	mixture, at := f.provenances[m.Node].Mixture, f.positions[m]
	saving := rec.RollingBack() && rec.Rollback.From != 0 && at.Term.Epoch >= rec.Rollback.From
	switch {
	case rec.RollingBack() && rec.Rollback.Stage == ledger.Rewriting: // all that differs will be written
		return ledger.Unmixed
	case mixture == ledger.HalfRolledBack && saving && at.Seq <= 1: // it has only its term's first record
		return ledger.Unmixed
	case mixture == ledger.HalfRolledBack && (saving || f.strays[m.Node] || at.Term.Epoch >= rec.Epoch): // the ledger has lost the entry that let it write
		return mixture
	case e.gone() >= 2 || rec.HasLeave() && count(rec.Replicas, e.readSound) < ledger.Replication-1:
		return mixture
	}
	return ledger.Unmixed
}

// readSound reports whether a replica has been read, and shows no sign of having gone back.
func (e *task) readSound(m cluster.Member) bool {
	_, read := e.failover.positions[e.agent.ledger.Member(m.Node)]
	return read && !e.readSpoiled(m)
}

// withoutMixtures drops those, if another replica is a backup or two are left. One alone may lag by any time, which is for an operator to accept.
func (e *task) withoutMixtures(answered []cluster.Member) []cluster.Member {
	whole := slices.DeleteFunc(slices.Clone(answered), func(m cluster.Member) bool {
		return e.mixtureOf(m) != ledger.Unmixed || e.failover.positions[m] == store.Position{}
	})
	mixed := slices.ContainsFunc(answered, func(m cluster.Member) bool { return e.mixtureOf(m) != ledger.Unmixed })
	if mixed && (len(whole) >= ledger.Replication-1 || count(whole, func(m cluster.Member) bool { return e.restored(e.asListed(m)) }) > 0) {
		return whole
	}
	return answered
}

// asListed returns a replica's node in the incarnation that the ledger names.
func (e *task) asListed(m cluster.Member) cluster.Member {
	return e.record.Replicas[slices.Index(ledger.NodesOf(e.record.Replicas), m.Node)]
}
