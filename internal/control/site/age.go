package site

import (
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// age is the part of a desktop that notices a replica which is newer than the ledger (N4). Its fence would refuse every writer.
type age struct {
	aged  bool       // the replica has been looked at, before this daemon wrote to it
	ahead store.Term // what it then had, until the ledger has heard
}

func (d *desktop) syncAge() {
	if d.held.Replica() == nil || !d.held.Replica().Usable() || d.held.ID() != d.record.Spec.ID {
		return
	}
	if term := d.held.Replica().Stamp().Position.Term; !d.aged && d.unreached(term) {
		d.log.Error("the replica is newer than the ledger, which must have gone back", "epoch", term.Epoch)
		d.ahead = term
	}
	if d.aged = true; d.ahead != (store.Term{}) {
		d.proposeThen(ledger.Outdated{Name: d.name, ID: d.held.ID(), Term: d.ahead}, func() { d.ahead = store.Term{} })
	}
}

// unreached reports whether the ledger knows of no writer that had the term, or a later one.
// A resident's highest epoch says too little once a review has lifted it.
func (d *desktop) unreached(term store.Term) bool {
	rec := d.record
	latest := store.Term{Epoch: rec.Epoch, Index: max(rec.Term.Index, d.agent.ledger.Nodes[rec.Host.Node].Joined)}
	return term.Epoch > rec.Highest || term.Index > d.agent.ledger.Index || rec.Presence == ledger.Resident && rec.Attempt == nil && term.Compare(latest) > 0
}
