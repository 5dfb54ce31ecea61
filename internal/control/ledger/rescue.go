package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// relieveAll follows every entry, since whatever kept a drain from beginning may have ended with it.
func (t *txn) relieveAll() {
	if t.Version < Version5 {
		return
	}
	var ailing []cluster.Node
	for node, n := range t.Nodes {
		if n.Ailment.Lasting && n.Health == Up {
			ailing = append(ailing, node)
		}
	}
	slices.Sort(ailing)
	for _, node := range ailing {
		t.relieve(node)
	}
}

// relieve drains a node whose disk is failing or whose port is slow, and ends that drain once it is well. A site drains
// none by itself while it has too few nodes up to lose one, nor beside any other drain unless that saves a reboot.
func (t *txn) relieve(node cluster.Node) {
	n := t.Nodes[node]
	ailment := n.Ailment
	switch drain, draining := t.Drains[node]; {
	case drain.Unasked && !ailment.Lasting:
		_ = EndDrain{node}.apply(t)
	case draining || n.Undrained || !t.Failing(node) || !t.mayFail():
	case ailment.Urgent, (ailment.OfDisk() || ailment.Cause == Delayed && t.Guarded()) && len(t.Drains) == 0:
		_ = StartDrain{Node: node, By: "site " + string(t.Site)}.apply(t)
		drain = t.Drains[node]
		drain.Unasked = true
		t.Drains[node] = drain
	}
}

// rescuing reports whether a desktop must leave its host by the quickest way, which is inside the site, or else reboot (X8).
func (s *State) rescuing(d *Desktop) bool {
	return s.Nodes[d.Host.Node].Ailment.Urgent && s.Draining(d.Host.Node)
}

// Rescues reports whether a desktop's move is all that can keep it from a reboot.
func (s *State) Rescues(d *Desktop) bool { return s.rescuing(d) }

// hindersRescue reports whether a move would take the desktop by another way than that.
func (s *State) hindersRescue(d *Desktop, m *Move) bool {
	return s.rescuing(d) && (m.To != s.Site || !s.open(m.ToNode))
}

const reasonRescue = "the desktop must first leave a node whose disk is out, and the site then asks for this move again"

const reasonThere = "the desktop is already there"

// resumedAs begins the ID of a move that is asked for again. The rest is that of the rescue.
const resumedAs = "after-"

// deferred returns the move that will be asked for again once the latest, a rescue, is over. There may be none.
func (d *Desktop) deferred() *Move {
	if n := len(d.Moves); n >= 2 && (d.Moves[n-2].Reason == reasonRescue || d.Moves[n-2].Reason == reasonDrain) && d.Moves[n-2].Drain == 0 && d.Moves[n-1].Drain > 0 {
		return &d.Moves[n-2]
	}
	return nil
}

// awaitsRescue reports whether a new move would only end the rescue that is under way, which would then begin again from nothing.
func (s *State) awaitsRescue(d *Desktop, m *Move) bool {
	rescue := d.Pending()
	return s.Version >= Version7 && rescue != nil && rescue.Drain > 0 && !s.hindersRescue(d, rescue) &&
		(s.hindersRescue(d, m) || d.deferred() != nil && d.deferred().Reason == reasonDrain && m.To != s.Site)
}

// deferMove has such a move asked for once the rescue is over, in place of any other.
func (t *txn) deferMove(d *Desktop, m Move, replacing string) {
	m.Outcome, m.Reason, m.Ended = Superseded, reasonRescue, t.now
	if earlier := d.deferred(); earlier != nil {
		m.Reason, earlier.Reason = earlier.Reason, replacing
		t.noteEnd(d, earlier, earlier.By) // for the second time
	}
	if m.To == t.Site && (m.ToNode == "" || m.ToNode == d.Host.Node) {
		m.Outcome, m.Reason = Skipped, reasonThere
	}
	d.Moves = slices.Insert(d.Moves, len(d.Moves)-1, m)
	t.noteEnd(d, &m, m.By)
}

// cancelMoves ends the deferred move and the pending one, where they match.
func (d *Desktop) cancelMoves(now time.Time, reason string, match func(*Move) bool) {
	if m := d.deferred(); m != nil && match(m) {
		m.Outcome, m.Reason = Cancelled, reason
	}
	if m := d.Pending(); m != nil && match(m) {
		d.end(now, Cancelled, reason)
	}
}

// recordLate puts a move that never began before those that still count.
func (d *Desktop) recordLate(m Move) {
	last := max(len(d.Moves)-1, 0)
	if d.deferred() != nil {
		last--
	}
	d.Moves = slices.Insert(d.Moves, last, m)
}

// MeantBy returns the ID under which a move can be cancelled, given its first, or none for the latest that anybody asked for.
func (d *Desktop) MeantBy(id string) string {
	if m := d.deferred(); m != nil && id == "" {
		return m.ID
	}
	for i := 2; i < len(d.Moves); i++ {
		if d.Moves[i-2].ID == id && d.Moves[i].ID == resumedAs+d.Moves[i-1].ID {
			id = d.Moves[i].ID
		}
	}
	return id
}

// resumeMove asks again for the move that gave way to a rescue, once that is over.
func (t *txn) resumeMove(d *Desktop) {
	if d.deferred() == nil || t.Version < Version5 {
		return
	}
	m, rescue := *d.deferred(), d.Moves[len(d.Moves)-1]
	switch {
	case rescue.Outcome == Pending || t.rescuing(d):
		return
	case t.LostSites[m.To]:
		defer d.end(t.now, Failed, t.errIfLost(m.To).Error())
	}
	t.begin(d, Move{ID: resumedAs + rescue.ID, From: t.Site, To: m.To, ToNode: m.ToNode, By: m.By, ByUser: m.ByUser, Following: m.Following, Requested: t.now})
	d.skipIfThere(t.now)
}
