package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An idle desktop may move to where its user will probably be. Its host decides that, by package policy.
// The ledger says when it may not, and makes such a move give way to everything else.

// A Kind says what a move is to its desktop's user. The numbers are part of the ledger's format.
type Kind uint8

// The kinds.
const (
	Asked      Kind = iota // for, by a user, an operator or a drain
	Ahead                  // of its user
	Found                  // no move, but a user's arrival where the desktop had gone ahead; only events have it
	Correction             // asked for while the desktop awaited its user at another site
	Retreat                // unasked, from an office to which its user has not come
)

// Unasked reports whether a host began the move by itself. The rules for a move ahead hold for a retreat too.
func (k Kind) Unasked() bool { return k == Ahead || k == Retreat }

// MoveAhead begins a move that nobody has asked for.
type MoveAhead struct {
	Name  string
	Epoch cluster.Epoch
	ID    string
	To    cluster.Site
}

func (MoveAhead) needs() int { return Version6 }

func (c MoveAhead) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Pending() != nil || d.Move(c.ID) != nil || c.To == t.Site {
			return ErrStale
		}
		if err := cmp.Or(t.ErrIfStays(d), t.errIfLost(c.To)); err != nil {
			return err
		}
		if last := d.Move(""); last != nil && last.Kind.Unasked() && last.Outcome != Arrived && last.To == c.To { // its tries take one place in the history
			d.Moves = d.Moves[:len(d.Moves)-1]
		}
		m := Move{ID: c.ID, From: t.Site, To: c.To, Kind: Ahead, Requested: t.now}
		if d.Awaits && t.Site != d.Commute.Home { // a user may come home and not connect
			m.Kind = Retreat
		}
		t.begin(d, m)
		return t.forgetMoves(d)
	})
}

// ErrInUse is why a desktop does not go ahead while somebody is at it.
var ErrInUse = errors.New("somebody is connected to it")

// ErrIfStays says why a resident may not move ahead of its user, as far as the ledger knows.
func (s *State) ErrIfStays(d *Desktop) error {
	if d.Seat.Use.Site != "" {
		return ErrInUse
	}
	return s.ErrIfBound(d)
}

// ErrIfBound is ErrIfStays for when the user has left.
func (s *State) ErrIfBound(d *Desktop) error {
	switch {
	case d.Pin != nil:
		return fmt.Errorf("it %w", ErrPinned)
	case d.Deletion != nil || d.Off() || d.Dozing() || !d.Started || d.Revoked:
		return errors.New("it is not running")
	}
	return cmp.Or(s.ErrIfNoneAhead(), s.hosts(d.Host.Node), s.ErrIfHeld(d))
}

// ErrIfNoneAhead says why no desktop may move ahead from the site or to it.
func (s *State) ErrIfNoneAhead() error {
	switch {
	case s.Version < Version6:
		return fmt.Errorf("moving ahead %w %s", ErrTooNew, s.Site)
	case s.Uplink.NoMoveAhead || s.Uplink.NoCopyAhead:
		return fmt.Errorf("moving ahead is turned off at site %s", s.Site)
	}
	return cmp.Or(s.Pause.Err(s.Site), s.Receives(WholeSite))
}

// RoomAfter returns the memory that the site could give desktops and still fail its largest node over, and how much of that would be free if one more came.
func (s *State) RoomAfter(spec Spec) (free, total int64) {
	var largest, used int64
	for node, n := range s.Nodes {
		if used += s.loads[node].Memory; s.open(node) {
			total, largest = total+n.Memory, max(largest, n.Memory)
		}
	}
	total -= largest
	return total - used - spec.MemoryBytes - s.overhead(spec), total
}

// callOff ends a move ahead that is no longer allowed. One in a cutover is left until that closes.
func (t *txn) callOff(d *Desktop) {
	if m := d.Pending(); m != nil && m.Kind.Unasked() && d.Attempt == nil {
		if err := t.ErrIfStays(d); err != nil {
			d.end(t.now, Cancelled, err.Error())
		}
	}
}

// GoingAhead reports whether the pending move is one that nobody has asked for.
func (h *History) GoingAhead() bool { return h.Pending() != nil && h.Pending().Kind == Ahead }

// Declined returns the sites to which a move ahead has been refused, has failed or has been cancelled by an operator since the given time.
func (h *History) Declined(since time.Time) (sites []cluster.Site) {
	for _, m := range h.Moves {
		if m.Kind.Unasked() && (m.Outcome == Refused || m.Outcome == Failed || m.By != "") && m.Ended.After(since) && !slices.Contains(sites, m.To) {
			sites = append(sites, m.To)
		}
	}
	return sites
}
