package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The reasons for which a drain refuses a command, or is refused.
var (
	ErrDraining = errors.New("is being drained")
	ErrTooFew   = fmt.Errorf("needs %d nodes", cluster.MinNodes)
)

// WholeSite stands for a node in the drain of a site.
const WholeSite cluster.Node = ""

// A Drain is an operator's order to empty a node or the site. It stands until it is taken back, also once it is done.
type Drain struct {
	By       string
	Since    time.Time
	Changed  time.Time // when it was last given again
	Desktops int       // that were there at first

	// Removing makes a node give up its replicas, standbys and seat as well.
	Removing bool `cbor:",omitempty"`

	// Unasked means that the site began it, because of the node's disk or port, and will end it.
	Unasked bool `cbor:",omitempty"`

	// To are the sites that the desktops of the whole site may go to.
	To []cluster.Site `cbor:",omitempty"`
}

// Draining reports whether a node, or for WholeSite the site, takes no new desktops.
func (s *State) Draining(node cluster.Node) bool {
	_, ok := s.Drains[node]
	return ok
}

// Removing reports whether a node takes no new copies of disks either.
func (s *State) Removing(node cluster.Node) bool { return s.Drains[node].Removing }

// Receives refuses a desktop that would come from another site to the node, or for WholeSite to any.
func (s *State) Receives(node cluster.Node) error {
	if s.Draining(WholeSite) {
		return fmt.Errorf("site %s %w", s.Site, ErrDraining)
	}
	return s.hosts(node)
}

// hosts refuses a desktop that would come to the node from anywhere.
func (s *State) hosts(node cluster.Node) error {
	if node != WholeSite && s.Draining(node) {
		return fmt.Errorf("node %s %w", node, ErrDraining)
	}
	return nil
}

// open reports whether a node may be given a desktop.
func (s *State) open(node cluster.Node) bool { return s.Nodes[node].Health == Up && !s.Draining(node) }

// StartDrain orders a drain, or changes one. A removal stays a removal.
type StartDrain struct {
	Node     cluster.Node
	By       string
	Removing bool
	To       []cluster.Site
}

func (c StartDrain) apply(t *txn) error {
	if t.Nodes[c.Node].Health == Lost {
		return nil
	}
	if left := t.staying(c.Node); c.Removing && left < cluster.MinNodes {
		return fmt.Errorf("site %s %w, and would be left with %d: add a node first", t.Site, ErrTooFew, left)
	}
	if c.Removing && !t.Removing(c.Node) && t.Nodes[c.Node].Health == Up && t.Version >= GuardedSince { // the room that its drain takes would never come back
		if err := cmp.Or(t.ErrIfNoFailover(c.Node), t.errIfUnplaced(c.Node)); err != nil {
			return fmt.Errorf("without %s, %w", c.Node, err)
		}
	}
	drain, known := t.Drains[c.Node]
	if !known || drain.Unasked {
		drain = Drain{By: c.By, Since: t.now, Desktops: len(t.matching(func(d *Desktop) bool { return d.runsOn(c.Node) }))}
	}
	drain.Changed, drain.Removing, drain.To = t.now, drain.Removing || c.Removing, c.To
	if t.Drains == nil {
		t.Drains = map[cluster.Node]Drain{}
	}
	t.Drains[c.Node] = drain
	t.review()
	return nil
}

// staying counts the other nodes that have joined the site and are not on their way out.
func (s *State) staying(besides cluster.Node) (count int) {
	for node, n := range s.Nodes {
		if node != besides && n.Health != Absent && n.Health != Lost && !s.Removing(node) {
			count++
		}
	}
	return count
}

// EndDrain takes a drain back, and cancels its moves. Desktops that have left stay where they are.
type EndDrain struct{ Node cluster.Node }

func (c EndDrain) apply(t *txn) error {
	if n := t.Nodes[c.Node]; n.Ailment.Lasting && t.Draining(c.Node) && t.Version >= Version5 {
		n.Undrained = true
		t.Nodes[c.Node] = n
	}
	delete(t.Drains, c.Node)
	t.review()
	return nil
}

// review passes every record that has a disk here through edit, which applies the site's present orders to it.
func (t *txn) review() {
	t.editAll(func(d *Desktop) bool { return len(d.Replicas) > 0 }, func(*Desktop) {})
}

// runsOn reports whether the desktop is on the node or in a cutover to it. WholeSite matches every node.
func (d *Desktop) runsOn(node cluster.Node) bool {
	return d.Presence == Resident && (node == WholeSite || d.Host.Node == node) || d.Attempt.Inbound() && (node == WholeSite || d.Attempt.To == node)
}

// divert ends a move that the drains no longer allow, or no longer need. One in a cutover is left until that closes.
func (t *txn) divert(d *Desktop) {
	m := d.Pending()
	switch {
	case m == nil || d.Attempt != nil:
	case m.Drain == 0 && t.hosts(m.ToNode) != nil:
		d.end(t.now, Refused, t.hosts(m.ToNode).Error())
	case m.Drain == 0:
	case m.Rebalance && (!t.open(m.ToNode) || t.Pause.On):
		d.end(t.now, Cancelled, "the rebalancing no longer needs it")
	case m.Rebalance:
	case m.To == t.Site && (!t.Draining(d.Host.Node) || !t.open(m.ToNode)), m.To != t.Site && !slices.Contains(t.Drains[WholeSite].To, m.To):
		d.end(t.now, Cancelled, "the drain no longer needs it")
	}
}

// Evacuate takes the next step that the drains need for a desktop, if there is one. The step is worked out
// as the command is applied, so one that is repeated or late does no harm.
type Evacuate struct {
	Name   string
	MoveID string // for a move, if that is the step
}

func (c Evacuate) apply(t *txn) error {
	step := t.nextStep(t.Desktop(c.Name), t.now)
	if !step.Due {
		return ErrStale
	}
	return t.edit(c.Name, func(d *Desktop) error {
		switch {
		case d.Presence == Away:
			t.rehouse(d)
		case step.move.Drain > 0:
			if d.end(t.now, Superseded, reasonRescue); step.move.Drain > 1 { // a drain's tries take one place in the history
				d.Moves = d.Moves[:len(d.Moves)-1]
			}
			step.move.ID, step.move.From, step.move.Requested = c.MoveID, t.Site, t.now
			t.begin(d, step.move)
			_ = t.forgetMoves(d) // a drain's move is not refused for others' requests
		}
		return nil
	})
}
