package ledger

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Doubt is why a node has kept a copy that it no longer uses.
type Doubt string

// The doubts. Each is part of a folder's name.
const (
	Damaged  Doubt = "damaged"  // and may yet be the best that is left
	Unlisted Doubt = "unlisted" // the ledger has no record of giving it up
	Stale    Doubt = "stale"    // its desktop has moved, in entries that the ledger has lost
	Later    Doubt = "later"    // a checkpoint from before its desktop went back to another disk
	Namesake Doubt = "namesake" // its name has gone to another desktop
)

// An Aside is a copy that a node has set aside (D7).
type Aside struct {
	Name, ID string
	Doubt    Doubt
}

// SetAside is a node's word on all that it has set aside.
type SetAside struct{ Copies []Aside }

func (SetAside) needs() int { return GuardedSince }

func (c SetAside) apply(t *txn) error {
	if t.Asides == nil {
		t.Asides = map[cluster.Node][]Aside{}
	}
	if t.Asides[t.by.Node] = c.Copies; len(c.Copies) == 0 {
		delete(t.Asides, t.by.Node)
	}
	return nil
}

// KeepingAside returns the nodes that have set a copy of a desktop aside, and are not lost, sorted.
func (s *State) KeepingAside(name, id string) (nodes []cluster.Node) {
	for node, copies := range s.Asides {
		if !s.LockedOut(node) && slices.ContainsFunc(copies, func(a Aside) bool { return a.Name == name && a.ID == id }) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// EraseAside has the nodes erase what they have set aside of a desktop that another site has ended, and of which this one has no record.
type EraseAside struct{ Name, ID string }

func (EraseAside) needs() int { return GuardedSince }

func (c EraseAside) apply(t *txn) error {
	t.eraseAside(c.Name, c.ID)
	return t.edit(c.Name, func(d *Desktop) error {
		d.remember(c.ID)
		return nil
	})
}

// keptBuried bounds the record of a name that is used again and again. A folder that is older than them all is set aside.
const keptBuried = 256

// remember notes that an earlier desktop of the name has been erased.
func (d *Desktop) remember(id string) {
	if id != "" && id != d.Spec.ID && !slices.Contains(d.Buried, id) {
		d.Buried = keepLast(append(slices.Clip(d.Buried), id), keptBuried)
	}
}

// eraseAside follows the news that a desktop has ended for good.
func (t *txn) eraseAside(name, id string) {
	t.amend(name, id, func(e *Erasure) {
		e.Nodes, e.Index, e.Ended = slices.Concat(e.Nodes, t.KeepingAside(name, id)), t.Index, true
	})
}

// Ended reports whether the ledger has it on record that a desktop can no longer be restored.
func (s *State) Ended(name, id string) bool {
	d := s.Desktop(name)
	e, _ := s.Erasure(name, id)
	return id != "" && (d.Spec.ID == id && d.Presence == Deleted || d.Spec.ID != id && slices.Contains(d.Buried, id) || e.Deleted || e.Ended)
}

// MustEraseAside reports whether the news that a desktop has ended is yet to be recorded by EraseAside.
func (s *State) MustEraseAside(name, id string) bool {
	e, _ := s.Erasure(name, id)
	d := s.Desktop(name)
	return s.Guarded() && (d.Spec.ID != id && !slices.Contains(d.Buried, id) || !e.Ended && len(s.KeepingAside(name, id)) > 0)
}

// Unburied returns, in order, the copies that are aside although this node knows their desktops to be erased. Their own nodes may not.
func (s *State) Unburied() (found []Aside) {
	for _, node := range slices.Sorted(maps.Keys(s.Asides)) {
		for _, c := range s.Asides[node] {
			if d := s.Desktop(c.Name); d.Spec.ID != c.ID && slices.Contains(d.Buried, c.ID) && s.MustEraseAside(c.Name, c.ID) {
				found = append(found, c)
			}
		}
	}
	return found
}

// Doubts returns why a node must not delete its copy of a desktop, which the ledger does not want there, or nothing if it may (D7).
func (s *State) Doubts(node cluster.Node, name, id string) Doubt {
	d := s.Desktop(name)
	e, _ := s.Erasure(name, id)
	erasing := slices.Contains(e.Nodes, node)
	switch {
	case d.Spec.ID == id && slices.Contains(d.Stale, node):
		return Stale
	case s.Ended(name, id), d.Spec.ID == id && (erasing || slices.Contains(d.Former, node)):
		return ""
	case d.Spec.ID == id && d.Purged != 0 && d.Highest < d.Purged+epochLead/2: // which emptied Former, and no entry has been lost since
		return ""
	case erasing && s.Version < GuardedSince && len(s.LostSites) == 0: // no orphan, and its desktop's erasure could not reach it aside
		return ""
	case d.Spec.ID != id && d.Presence != Unknown:
		return Namesake
	}
	return Unlisted
}
