package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// lift follows the proof that entries were lost, which may have used any of the next epochs.
func (t *txn) lift() {
	defer t.goBack()
	if t.Directory.Review.Contradicted = t.Version >= Version5; t.Directory.Review.Old {
		return
	}
	t.Directory.Review.Old = true
	t.editAll(func(*Desktop) bool { return true }, func(d *Desktop) {
		d.Highest, d.Held, d.Stale = d.Highest+epochLead, d.Unproven != 0, d.Former
		if d.Presence == Resident && !d.Started && d.Attempt == nil {
			d.renew(t.Index)
		} else if d.Presence == Away && d.Attempt == nil && d.Recovery == nil {
			t.fenceKeeper(d)
		}
		if d.Presence == Resident { // its disk was most likely restored with the ledger
			t.rewind(d)
			t.reprieve(d)
		}
		if d.Save != nil && !d.Dozing() && d.Attempt == nil && t.Version < Version7 { // which leaves this to goBack
			t.forfeit(d, causeWentBack)
		}
	})
}

// Outdated is a node's word that its replica was last written in a Term that the ledger has not reached, as when only the ledgers were restored.
type Outdated struct {
	Name, ID string
	Term     store.Term
}

func (Outdated) needs() int { return GuardedSince }

func (c Outdated) apply(t *txn) error {
	if d := t.Desktop(c.Name); d.Spec.ID != c.ID || d.Attempt != nil {
		return ErrStale
	}
	reviewing := t.Directory.Review.Round != 0 && !t.Directory.Review.TwinsPossible && !t.Directory.Review.Seeking
	if !reviewing {
		t.suspect()
	}
	t.lift()
	err := t.edit(c.Name, func(d *Desktop) error {
		switch d.Highest = max(d.Highest, c.Term.Epoch); {
		case d.Presence == Resident && d.Epoch <= c.Term.Epoch:
			d.renew(t.Index)
		case d.Presence == Away && d.Epoch < c.Term.Epoch: // it may have come here since, and this be its only disk
			d.Stale = slices.Concat(d.Stale, d.Copies())
			d.vacate()
		}
		return nil
	})
	if !reviewing {
		t.startNameSync()
	}
	return err
}
