package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A cutover's checksums miss what the source's tracker has missed, unless all of the memory was read in the pause.
// So from protocol version 5 on, each attempt marks its move as unverified, and only a word that it matched ends that.

// A Handoff says which node can vouch for the memory that a move has brought.
type Handoff struct {
	Epoch cluster.Epoch // in which it arrived
	From  cluster.Node  // empty once it cannot
}

// Match is a source's word that all of the memory which a move left behind is what the cutover's checksum stood for.
type Match struct {
	Name, ID string
	Epoch    cluster.Epoch // in which it arrived
}

func (Match) needs() int { return Version5 }

func (c Match) apply(t *txn) error { return c.settle(t, (*Move).verify) }

// keptMatches is about a day of a busy site's moves, or three drains of it.
const keptMatches = 1024

// KeepMatch has the source's site keep one, for whichever site has the desktop to ask for.
type KeepMatch Match

func (KeepMatch) needs() int { return Version5 }

func (c KeepMatch) apply(t *txn) error { //nolint:unparam // Command needs the result
	if !slices.Contains(t.Matches, Match(c)) {
		t.Matches = append(slices.Clip(t.Matches[max(len(t.Matches)+1-keptMatches, 0):]), Match(c))
	}
	return nil
}

// MatchUnknown records that a move's source will never be able to tell, so that it is asked no more.
type MatchUnknown Match

func (MatchUnknown) needs() int { return Version5 }

func (c MatchUnknown) apply(t *txn) error {
	return Match(c).settle(t, func(m *Move) { m.Unverified.From = "" })
}

func (c Match) settle(t *txn, change func(*Move)) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		if d.Spec.ID == c.ID {
			d.changeUnverified(c.Epoch, change)
		}
		return nil
	})
}

func (m *Move) verify() { m.Unverified, m.Verified = Handoff{}, true }

func (h *History) changeUnverified(epoch cluster.Epoch, change func(*Move)) {
	for i := range h.Moves {
		if m := &h.Moves[i]; m.awaitsMatch() && m.Unverified.Epoch == epoch {
			change(m)
		}
	}
}

func (m *Move) awaitsMatch() bool {
	return m.Outcome == Arrived && m.Unverified != Handoff{} && m.Reason != ReasonMismatch
}

// UnverifiedMoves returns those that the desktop's present memory has been through, and whose sources have said nothing of it.
func (d *Desktop) UnverifiedMoves() (moves []Move) {
	for i := range d.Moves {
		if m := &d.Moves[i]; m.awaitsMatch() && d.Booted < m.Unverified.Epoch && !d.Off() {
			moves = append(moves, *m)
		}
	}
	return moves
}
