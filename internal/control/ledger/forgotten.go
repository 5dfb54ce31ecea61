package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// A destination that has no record of an attempt has either never accepted it, or lost the entries, and perhaps a run of the desktop with them.
// It cannot tell which, so the source's ledger does (S5).

// NoteAccepted is the source's record that the destination's ledger has opened the attempt. The pause waits for it (M3).
type NoteAccepted struct {
	Name  string
	Epoch cluster.Epoch
}

func (NoteAccepted) needs() int { return Version5 }

func (c NoteAccepted) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Attempt == nil || d.Attempt.Epoch != c.Epoch {
			return ErrStale
		}
		d.Attempt.Accepted = true
		return nil
	})
}

// NoteUnknown follows the destination's answer that it has no verdict, and never will.
type NoteUnknown struct {
	Name           string
	Epoch, Highest cluster.Epoch // as in Close
	GivenUp        bool          // by an operator at the destination
	Returned       bool          `cbor:",omitempty"` // as in an Attempt
}

func (NoteUnknown) needs() int { return Version5 }

// IsNews reports whether the command would change the record.
func (c NoteUnknown) IsNews(d *Desktop) bool {
	a := d.Attempt
	return a != nil && a.Epoch == c.Epoch && (!a.Forgotten || c.GivenUp && !a.GivenUp || c.Returned && !a.Returned)
}

func (c NoteUnknown) apply(t *txn) error {
	if d := t.Desktop(c.Name); !c.IsNews(d) {
		return nil
	} else if !d.Attempt.Accepted {
		return Close{Name: c.Name, Epoch: c.Epoch, Highest: c.Highest}.apply(t)
	}
	return t.edit(c.Name, func(d *Desktop) error {
		d.Highest, d.Attempt.Forgotten, d.Attempt.GivenUp = max(d.Highest, c.Highest), true, d.Attempt.GivenUp || c.GivenUp
		d.Attempt.Returned = d.Attempt.Returned || c.Returned
		return nil
	})
}
