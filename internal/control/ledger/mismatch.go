package ledger

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// ActionMismatch is the event of a move whose memory was found, after its arrival, not to be the source's.
const ActionMismatch = "move.mismatch"

const reasonMismatch = "the memory that arrived is not what the source had at the pause, since its dirty-page tracker missed a write"

// Mismatch is a source's word that the memory which a move left behind has another hash than the one that the cutover checked.
type Mismatch struct {
	Name, MoveID string
	Memory       page.Hash
}

func (Mismatch) needs() int { return GuardedSince }

func (c Mismatch) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		m := d.Move(c.MoveID)
		if m != nil && m.Reason == reasonMismatch {
			return nil
		}
		t.note(Event{Action: ActionMismatch, Subject: c.Name, Move: c.MoveID, Detail: reasonMismatch})
		if m == nil {
			return nil
		}
		if m.Reason = reasonMismatch; m.Report.Source != (Checksums{}) {
			m.Report.Source.Memory = c.Memory
		}
		return nil
	})
}

// MismatchedSince reports whether a move that ended after that time brought memory which was not the source's.
func (h *History) MismatchedSince(since time.Time) bool {
	for _, m := range h.Moves {
		if m.Reason == reasonMismatch && m.Ended.After(since) {
			return true
		}
	}
	return false
}
