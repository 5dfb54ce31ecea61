package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// epochLead is more epochs than one desktop can have taken in entries that were lost.
const epochLead = 1 << 20

// A Restart makes a state safe to go on from although its last entries may be lost (X5).
// It is no command: it is part of the forced log's first snapshot, so no node ever acts on the state without it.
type Restart struct {
	// Silent nodes are given up on at once, or with LockOut for good. They
	// must be locked out if they could run the old ledger among themselves.
	Silent  []cluster.Node
	LockOut bool

	// Doubtful means that a node which goes on has lost its copy of the ledger, or has it from a backup.
	Doubtful bool

	// Elsewhere is where other sites run desktops. It makes up for departures that were lost.
	Elsewhere []Sighting
}

// LosesEntries reports whether an entry may have been on none of the nodes that go on, though no disk has gone back unnoticed.
func (r Restart) LosesEntries() bool { return r.LockOut || r.Doubtful }

// Left reports whether the sighting shows that a desktop has moved away, which its record does not. A namesake shows nothing.
func (s *State) Left(seen Sighting) bool {
	d := s.Desktop(seen.Name)
	return d.Presence == Resident && !s.MayBeTwin(seen) && seen.Site != s.Site && seen.Epoch > d.Epoch && (seen.ID == d.Spec.ID || seen.ID == "")
}

// HandedTo reports whether it has Left by the very attempt that is open, so that its disks here are from before the pause.
func (s *State) HandedTo(seen Sighting) bool {
	d := s.Desktop(seen.Name)
	return s.Version >= Version5 && s.Left(seen) && !seen.Deleted && d.LeavingFor(seen.Site) && d.Attempt.Epoch == seen.Epoch
}

// yield gives up the residents that have left. Entries from before GuardedSince go by their names alone.
func (t *txn) yield(elsewhere []Sighting) {
	for _, seen := range elsewhere {
		if t.HandedTo(seen) {
			_ = Close{Name: seen.Name, Epoch: seen.Epoch, Moved: true}.apply(t)
		} else if t.Guarded() && t.Left(seen) {
			seen.ID = t.Desktop(seen.Name).Spec.ID
			t.surrender(seen)
		} else if seen.ID = ""; !t.Guarded() && t.Left(seen) {
			_ = t.edit(seen.Name, func(d *Desktop) error {
				d.Presence, d.Site, d.Epoch, d.Highest = Away, seen.Site, seen.Epoch, max(d.Highest, seen.Epoch)
				d.Term, d.Attempt, d.History = store.Term{Epoch: d.Highest, Index: t.Index}, nil, History{}
				d.vacate()
				return nil
			})
		}
	}
}

// reprieve keeps a deleted desktop until an operator decides, since a lost entry may have restored it, or kept it longer.
// Before Version5 it only gets its whole time again.
func (t *txn) reprieve(d *Desktop) {
	if d.Deletion != nil {
		if d.Deletion = new(*d.Deletion); t.Version >= Version5 {
			d.Deletion.For = indefinitely
		}
		t.question(d)
		d.Deletion.recount(t.now)
		d.Deletion.Count = t.beginCount(d.Deletion.For)
	}
}

// reprieveAll is reprieve for the deleted desktops that match. Before Version5 it changes no record, and leaves them to Reprieves.
func (t *txn) reprieveAll(match func(*Desktop) bool) {
	due := func(d *Desktop) bool { return t.deleted[d.Name] && !d.Deletion.Reprieved() && match(d) }
	if t.Version >= Version5 {
		t.editAll(due, t.reprieve)
	}
	for _, name := range t.matching(due) {
		t.question(t.Desktops[name])
	}
}

func (s *State) question(d *Desktop) {
	if !d.Deletion.Reprieved() {
		s.undue = with(s.undue, d.Name, d.Trashed)
	}
}

// Reprieves returns the commands that do what reprieve could not, since nodes of an earlier version had to follow.
func (s *State) Reprieves() (commands []Trash) {
	for _, name := range slices.Sorted(maps.Keys(s.deleted)) {
		switch d := s.Desktops[name]; {
		case d.Deletion.Reprieved():
		case s.undue[name] == d.Trashed && d.Trashed != 0, s.Version < Version5 && s.Directory.Review.Old:
			commands = append(commands, Trash{Name: name, Epoch: d.Epoch, For: indefinitely, Renew: true})
		}
	}
	return commands
}

// Restart changes a state that no ledger is following. No epoch is used again afterwards.
func (s *State) Restart(r Restart, now time.Time) {
	t := &txn{State: s, now: now}
	if len(s.Nodes) == 0 { // every ledger has been lost, and with them the word that all nodes have been upgraded
		s.Version = min(s.speaks, OldestServed)
	}
	if s.Guarded() {
		t.suspect()
		t.Directory.Review.Old = true
	}
	t.editAll(func(*Desktop) bool { return true }, func(d *Desktop) {
		if d.Highest += epochLead; d.Recovering() {
			t.repeatFailover(d)
		}
		t.reprieve(d)
	})
	if r.LosesEntries() {
		t.goBack()
	}
	t.yield(slices.DeleteFunc(slices.Clone(r.Elsewhere), func(seen Sighting) bool { return !s.Left(seen) }))
	t.Directory.Founded = false     // a lost entry may have granted a name
	if len(t.Directory.Sites) > 0 { // or else the first daemon to join brings them
		t.startNameSync()
	}
	for _, node := range r.Silent {
		if r.LockOut {
			t.setHealth(node, Lost, now)
		} else if s.Nodes[node].Health != Absent {
			t.setHealth(node, Gone, now)
		}
	}
}
