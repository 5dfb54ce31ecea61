package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A standby's replicas are made to match its keeper's, so a keeper with an empty disk would empty them all, and the
// standby would have to cross the WAN again. So the keeper is always a holder: a node that is listed as having the disk.
// Any other node becomes a replica unlisted, and is listed once the keeper has filled it (D2).
// The memory is at the keeper and at the heir. Package standby has it follow them.

// MendsSince is the version from which standbys are kept by those rules.
const MendsSince = 2

// holders returns the nodes that are up and have a standby's disk: its keeper first, and then its heir, since they have its memory too.
func (s *State) holders(d *Desktop) (nodes []cluster.Node) {
	if s.Version < MendsSince || d.Presence != Away {
		return nil
	}
	for _, n := range slices.Concat([]cluster.Node{d.Host.Node, d.Heir}, NodesOf(d.Replicas)) {
		if i := indexOf(d.Replicas, n); i >= 0 && s.Live(d.Replicas[i]) && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// filling reports whether a node that will stay is being given a standby's disk.
func (s *State) filling(d *Desktop) bool {
	return slices.ContainsFunc(d.Copies(), func(n cluster.Node) bool {
		return s.Nodes[n].Health == Up && !s.Removing(n) && !slices.Contains(d.Replicas, s.Member(n))
	})
}

// heirsOf is heirs, but with the nodes first that hold a copy of the desktop's memory.
func (s *State) heirsOf(d *Desktop, host cluster.Node) []cluster.Node {
	if s.Version < MendsSince {
		return s.heirs(host)
	}
	having := slices.DeleteFunc([]cluster.Node{d.Heir, d.Host.Node}, func(n cluster.Node) bool { return !s.open(n) })
	return append(having, s.heirs(host)...)
}

// rekeep places a standby where there is the given memory for it, and returns the node that is to keep it.
// If that node is no holder, a holder is the keeper meanwhile, and a later call makes the change.
func (t *txn) rekeep(d *Desktop, on cluster.Node, memory int64, stores func(cluster.Node) bool) (cluster.Node, error) {
	keeper, revoked, holders := d.Host, d.Revoked, t.holders(d)
	if err := t.place(d, on, memory, stores); err != nil {
		return "", err
	}
	chosen := d.Host.Node
	if len(holders) > 0 && !slices.Contains(holders, chosen) {
		d.Host, d.Heir = t.Member(holders[0]), chosen
		d.Replicas = slices.Insert(slices.DeleteFunc(d.Replicas, func(m cluster.Member) bool { return m == d.Host }), 0, d.Host)
		d.Replicas = d.Replicas[:min(len(d.Replicas), Replication)]
	}
	for i, m := range d.Replicas {
		if len(holders) > 0 && !slices.Contains(holders, m.Node) {
			d.Replicas[i].Incarnation = 0
		}
	}
	if d.Host != keeper || revoked {
		t.fenceKeeper(d)
	}
	return chosen, nil
}

// fenceKeeper begins a term for a new keeper, in which replicas take no more from the last.
func (t *txn) fenceKeeper(d *Desktop) { d.Term = store.Term{Epoch: d.Highest, Index: t.Index} }

// KeepsWhole reports whether the record is of a standby whose replicas are replaced only by whole copies (R5).
func (s *State) KeepsWhole(d *Desktop) bool { return s.Version >= GuardedSince && d.Presence == Away }

// successor returns the node that must become the keeper before a removal can go on, if there is one. It is a holder, if any is up.
// A removal does no more than that, since a spare then takes each peer's place as it does a resident's (D2).
func (s *State) successor(d *Desktop) cluster.Node {
	nodes := s.holders(d)
	if d.KeptBy(s.Member(d.Host.Node)) && slices.Contains(nodes, d.Host.Node) && !s.Removing(d.Host.Node) {
		return ""
	}
	if len(nodes) == 0 {
		nodes = among(NodesOf(d.Replicas), s.upNodes(s.byCopies))
	}
	staying := slices.DeleteFunc(slices.Clone(nodes), s.Removing)
	order := slices.Concat(s.ableIfAny(slices.DeleteFunc(slices.Clone(staying), s.Draining), d.Spec), staying, nodes)
	if len(order) == 0 || d.KeptBy(s.Member(order[0])) {
		return ""
	}
	return order[0]
}

// rehousing reports whether a drain can take its next step for a standby, or else why not.
func (s *State) rehousing(d *Desktop) (due bool, obstacle string) {
	switch {
	case !s.KeepsWhole(d):
	case s.successor(d) != "":
		return true, ""
	case !s.Live(d.Host):
		return false, "none of the nodes that have its standby is up"
	case d.Joining != "":
		return false, ""
	case s.hasSpare(d):
		return true, ""
	default:
		return false, "no other node is up and has the disk for its standby"
	}
	staying := slices.DeleteFunc(s.upNodes(s.byCopies), s.Removing)
	if s.Version >= MendsSince && (len(staying) < 2 || !s.open(staying[0])) {
		return false, "too few other nodes are up and not being drained to take its standby"
	}
	holders := s.holders(d)
	return len(holders) != 1 || !s.Removing(holders[0]) || d.Host.Node != holders[0] || !s.filling(d), ""
}

// rehouse takes a standby off the nodes that are being removed. Entries from before GuardedSince
// place it afresh, even where the site lacks the memory to run it, and give up one that it lacks the disks for.
func (t *txn) rehouse(d *Desktop) {
	if t.KeepsWhole(d) {
		if next := t.successor(d); next != "" {
			d.Host, d.Revoked = t.Member(next), false
			d.Replicas[indexOf(d.Replicas, next)] = d.Host
			t.fenceKeeper(d)
		}
		return
	}
	stores := t.storing(d.Spec, 0)
	_, err := t.rekeep(d, "", d.memory(), stores)
	if err != nil && t.Version >= MendsSince {
		_, err = t.rekeep(d, "", 0, stores)
	}
	if err != nil {
		d.vacate()
	}
}

// replaceKeeper hands a standby whose keeper has restarted or been given up to a holder, which then mends it.
func (t *txn) replaceKeeper(d *Desktop) {
	last := d.Host.Node
	if d.Attempt != nil || !d.Revoked && t.Nodes[last].Health < Sick {
		return
	}
	holders := t.ableIfAny(t.holders(d), d.Spec)
	if holders = append(slices.DeleteFunc(slices.Clone(holders), t.Draining), holders...); len(holders) == 0 {
		return
	}
	if d.Host, d.Revoked = t.Member(holders[0]), false; last != holders[0] {
		d.Heir = last // if it is back, it most likely has the memory
	}
	t.fenceKeeper(d)
}

// Shift is the word of a node that is over its quota that To has room for its part of a standby.
type Shift struct {
	Name string
	Term store.Term
	To   cluster.Node
}

func (Shift) needs() int { return MendsSince }

func (c Shift) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		d.Replicas = slices.DeleteFunc(d.Replicas, func(m cluster.Member) bool { return m.Node == t.by.Node })
		if d.Attempt != nil || d.Term != c.Term || c.To == t.by.Node || len(t.holders(d)) == 0 || t.Orphaned(d) {
			return ErrStale
		}
		_, err := t.rekeep(d, "", 0, func(n cluster.Node) bool { return n == c.To && t.storing(d.Spec, 0)(n) })
		return err
	})
}
