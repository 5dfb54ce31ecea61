package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An operator gives up on a node or a site because it is silent (X5). By the time that the order is applied, it may be back.

// Guarded reports whether every node of the site knows the commands of this file.
func (s *State) Guarded() bool { return s.Version >= GuardedSince }

// A Look is the moment at which something was found to be silent.
type Look struct {
	Index uint64 // of the ledger

	// Term is Raft's. An order that has outlasted its term may have waited for a quorum, and the node whose return made one is not up yet.
	Term uint64
}

func (t *txn) errIfLate(l Look) error {
	if t.term != l.Term {
		return fmt.Errorf("the leader of site %s %w: look at it again before you repeat the order", t.Site, ErrOvertaken)
	}
	return nil
}

// ErrIfBack returns an error that wraps ErrOvertaken if the node is up, or has been since the given index.
func (s *State) ErrIfBack(node cluster.Node, since uint64) error {
	if n := s.Nodes[node]; n.Health == Up || n.Health != Lost && max(n.Joined, n.Returned) > since {
		return fmt.Errorf("node %s %w: it has been up again", node, ErrOvertaken)
	}
	return nil
}

// LoseSilentNode is LoseNode, unless the node has been up since the look.
type LoseSilentNode struct {
	Node cluster.Node
	Look Look
}

func (LoseSilentNode) needs() int { return GuardedSince }

func (c LoseSilentNode) apply(t *txn) error {
	if err := cmp.Or(t.ErrIfBack(c.Node, c.Look.Index), t.errIfLate(c.Look)); err != nil {
		return err
	}
	return LoseNode{c.Node}.apply(t)
}

// LoseSilentSite is LoseSite, unless the order has had to wait since the look.
type LoseSilentSite struct {
	Site  cluster.Site
	Look  Look
	Proof cluster.Proof `cbor:",omitzero"` // for the sites that miss the order
}

func (LoseSilentSite) needs() int { return GuardedSince }

func (c LoseSilentSite) apply(t *txn) error {
	if err := t.errIfLate(c.Look); err != nil {
		return err
	}
	if c.Proof != (cluster.Proof{}) {
		if t.LossProofs == nil {
			t.LossProofs = map[cluster.Site]cluster.Proof{}
		}
		t.LossProofs[c.Site] = c.Proof
	}
	return LoseSite{Site: c.Site}.apply(t)
}

// A Leave lets the failover of Epoch ignore Q1, Q2 and D4, and do without the disks of some nodes for as long as those are not up.
// It lets the inbound attempt of Epoch ignore Q2.
type Leave struct {
	Epoch   cluster.Epoch
	Without []cluster.Node `cbor:",omitempty"`
}

// Permit gives failovers their leaves, by the desktops' names.
type Permit struct {
	Leaves map[string]Leave
	Look   Look
}

func (Permit) needs() int { return GuardedSince }

func (c Permit) apply(t *txn) error {
	if err := t.errIfLate(c.Look); err != nil {
		return err
	}
	t.editAll(func(d *Desktop) bool {
		epoch := c.Leaves[d.Name].Epoch
		return d.Recovering() && epoch == d.Epoch || t.Version >= Version5 && d.Attempt.Inbound() && epoch == d.Attempt.Epoch
	}, func(d *Desktop) { d.Leave = c.Leaves[d.Name] })
	return nil
}

// MaySalvage reports whether an operator lets a failover take the best disk of those nodes that have answered it.
func (s *State) MaySalvage(d *Desktop, answered []cluster.Node) bool {
	awaited := func(m cluster.Member) bool {
		excused := d.Salvage || s.LockedOut(m.Node) || slices.Contains(d.Leave.Without, m.Node)
		return !slices.Contains(answered, m.Node) && (!excused || s.Nodes[m.Node].Health == Up)
	}
	return (d.Salvage || d.Leave.Epoch == d.Epoch) && !slices.ContainsFunc(d.Replicas, awaited)
}
