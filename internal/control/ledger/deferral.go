package ledger

import (
	"time"
)

const reasonDrain = "the desktop must first leave a node that is drained, and the site then asks for this move again"

// DeferMove is a host's word that a move to another site cannot send. If that holds up the host's drain, the desktop first moves inside the site.
type DeferMove struct {
	Name    string
	Waiting string // the move's ID
	MoveID  string // for the drain's
}

func (DeferMove) needs() int { return Version7 }

// Deferral returns the drain's move to which a desktop's pending one would give way, if there is any.
func (s *State) Deferral(d *Desktop, now time.Time) (_ Move, ok bool) {
	m := d.Pending()
	if s.Version < Version7 || m == nil || m.Drain > 0 || m.To == s.Site || d.Attempt != nil || d.Revoked || !d.Started || !s.Draining(d.Host.Node) || s.Draining(WholeSite) {
		return Move{}, false
	}
	before := *d // so that a drain's move which has failed is followed by its next way, or its rest
	before.Moves = d.Moves[:len(d.Moves)-1]
	move, obstacle := s.wayOut(&before, now)
	return move, obstacle == ""
}

func (c DeferMove) apply(t *txn) error {
	d := t.Desktop(c.Name)
	move, ok := t.Deferral(d, t.now)
	if !ok || !d.HostedBy(t.by) || d.Pending().ID != c.Waiting {
		return ErrStale
	}
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Pending().Kind.Unasked() {
			d.end(t.now, Cancelled, "its node is drained")
		} else {
			d.end(t.now, Superseded, reasonDrain)
		}
		move.ID, move.From, move.Requested = c.MoveID, t.Site, t.now
		t.begin(d, move)
		_ = t.forgetMoves(d) // a drain's move is not refused for others' requests
		return nil
	})
}
