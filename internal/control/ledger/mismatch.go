package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// ActionMismatch is the event of a move whose memory was found, after its arrival, not to be the source's.
const ActionMismatch = "move.mismatch"

// ReasonMismatch is the Reason of such a move.
const ReasonMismatch = "the memory that arrived is not what the source had at the pause, since its dirty-page tracker missed a write"

const causeMismatch = "a move had brought it wrong memory"

// Mismatch is a source's word that the memory which a move left behind has another hash than the one that the cutover checked.
// Wrong memory is as good as lost, so a desktop that still runs on it is rebooted.
type Mismatch struct {
	Name, MoveID string
	Memory       page.Hash

	// The desktop's ID, and the epoch in which it arrived. A node of protocol version 3 leaves them out.
	ID    string        `cbor:",omitempty"`
	Epoch cluster.Epoch `cbor:",omitempty"`
}

func (Mismatch) needs() int { return GuardedSince }

func (c Mismatch) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		if t.Version >= Version4 && c.ID != "" && c.ID != d.Spec.ID {
			return nil
		}
		m := d.Move(c.MoveID)
		known := m != nil && m.Reason == ReasonMismatch
		tainted := d.Booted < c.Epoch || c.Epoch == 0 && m != nil && !known
		if t.Version >= Version4 && tainted && d.hasMemory() {
			t.forfeit(d, causeMismatch)
		}
		if known {
			return nil
		}
		t.note(Event{Action: ActionMismatch, Subject: c.Name, Move: c.MoveID, Detail: ReasonMismatch})
		if m == nil {
			return nil
		}
		if m.Reason = ReasonMismatch; m.Report.Source != (Checksums{}) {
			m.Report.Source.Memory = c.Memory
		}
		return nil
	})
}

// Is reports whether two are of the same move.
func (c Mismatch) Is(other Mismatch) bool { return c.Name == other.Name && c.MoveID == other.MoveID }

// OweMismatch has the source's site take on telling the desktop's.
type OweMismatch struct{ Mismatch }

func (OweMismatch) needs() int { return Version4 }

func (c OweMismatch) apply(t *txn) error {
	if !slices.ContainsFunc(t.OwedMismatches, c.Is) {
		t.OwedMismatches = append(t.OwedMismatches, c.Mismatch)
	}
	return nil
}

// MismatchDelivered records that the desktop's ledger has one, or that the desktop is no more.
type MismatchDelivered struct{ Mismatch }

func (MismatchDelivered) needs() int { return Version4 }

func (c MismatchDelivered) apply(t *txn) error {
	if t.OwedMismatches = slices.DeleteFunc(t.OwedMismatches, c.Is); len(t.OwedMismatches) == 0 {
		t.OwedMismatches = nil
	}
	return nil
}

// Mismatched returns the latest move that ended after that time and brought memory which was not the source's, or nil.
func (h *History) Mismatched(since time.Time) *Move {
	for i, m := range slices.Backward(h.Moves) {
		if m.Reason == ReasonMismatch && m.Ended.After(since) {
			return &h.Moves[i]
		}
	}
	return nil
}

// RebootedSince reports whether a reboot is under way, or has ended after that time.
func (d *Desktop) RebootedSince(since time.Time) bool {
	return d.Outage.Rebooted || slices.ContainsFunc(d.Stalls, func(s Stall) bool { return s.Rebooted && s.Ended.After(since) })
}

// StartedSince reports whether the desktop's memory is known to have begun after a move.
func (d *Desktop) StartedSince(m *Move) bool {
	return m.Unverified.Epoch != 0 && d.Booted > m.Unverified.Epoch || d.Booted != 0 && d.Booted == d.Epoch
}
