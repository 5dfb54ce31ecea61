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
	if d.replica == nil || !d.replica.Usable() || d.replicaID != d.record.Spec.ID {
		return
	}
	if term := d.replica.Stamp().Position.Term; !d.aged && (term.Epoch > d.record.Highest || term.Index > d.ledger.Index) {
		d.log.Error("the replica is newer than the ledger, which must have gone back", "epoch", term.Epoch)
		d.ahead = term
	}
	if d.aged = true; d.ahead != (store.Term{}) && d.ledger.Guarded() {
		d.proposeThen(ledger.Outdated{Name: d.name, ID: d.replicaID, Term: d.ahead}, func() { d.ahead = store.Term{} })
	}
}
