package access

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A site that holds a name sync may be new, have lost entries, or be about to recover a desktop whose tokens a lost site had no time
// to tell it of. So it reads each other site's revocations along with that site's roll, and has them all once that site has answered.

// A Recall asks for the revocations that come After one, which at first is zero. One that is all zero asks for none.
type Recall struct {
	Asks  bool
	After ledger.Revocation `cbor:",omitzero"`
}

// Asking returns r as a question.
func (r Recall) Asking() Recall { return Recall{true, r.After} }

// Next returns the Recall that follows its answer, and whether that was the last.
func (r Recall) Next(answer []ledger.Revocation) (_ Recall, last bool) {
	if len(answer) > 0 {
		r.After = answer[len(answer)-1]
		r.After.Grounds = nil
	}
	_, full := batch(answer)
	return r, !full
}

// Is reports whether two ask for the same.
func (r Recall) Is(other Recall) bool { return r.After.Compare(other.After) == 0 }

// Answer returns a part of the site's revocations.
func (g *Guard) Answer(r Recall) []ledger.Revocation {
	if !r.Asks {
		return nil
	}
	all := slices.DeleteFunc(g.node.State().Revoked.All(), func(one ledger.Revocation) bool { return one.Compare(r.After) <= 0 })
	some, _ := batch(all)
	return some
}

// Owed returns the places, in such a part, of those that some site has yet to confirm to this one.
func (g *Guard) Owed(answer []ledger.Revocation) (places []int) {
	for i, r := range answer {
		if g.node.State().Revoked.Unconfirmed(r) {
			places = append(places, i)
		}
	}
	return places
}

// Recalled takes such a part. It is in the ledger before anything that this node proposes later.
// A new site passes on only those that are still owed, or it would owe all that there are to every other.
func (g *Guard) Recalled(answer []ledger.Revocation, owed []int) {
	answer, _ = batch(answer)
	var late, settled []ledger.Revocation
	for i, r := range answer {
		if g.node.State().Directory.Founded || slices.Contains(owed, i) {
			late = append(late, r)
		} else {
			settled = append(settled, r)
		}
	}
	late, _ = g.sift(g.gains(late))
	g.spread(late)
	if settled, _ = g.sift(g.gains(settled)); len(settled) > 0 {
		g.node.Propose(ledger.Revoke{Revocations: settled}, nil)
	}
}

// Syncing is called as another site begins a name sync, and owes it users' records again.
func (g *Guard) Syncing(site cluster.Site) {
	if !g.node.Current() || g.node.Now() < g.repeated[site] {
		return
	}
	g.repeated[site] = g.node.Now().Add(announceRepeat)
	if len(g.node.State().RegisteredAt(site)) > 0 {
		g.node.Propose(ledger.RetellUsers{Site: site}, nil)
	}
}
