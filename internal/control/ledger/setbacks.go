package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Setbacks are what a checkpoint from before them must not undo, or be undone by (R7). They go with a desktop, and with each sighting of it.
type Setbacks struct {
	// Trashed is the epoch of its latest deletion, even if it has been restored since.
	Trashed cluster.Epoch `cbor:",omitempty"`

	// StillTrashed is the latest epoch that it has begun while deleted, as by a drain or a failover. No command reads it.
	StillTrashed cluster.Epoch `cbor:",omitempty"`

	// Rewound rises whenever it goes on from a disk that may lack acknowledged writes.
	Rewound cluster.Epoch `cbor:",omitempty"`

	Revival Revival `cbor:",omitzero"`
}

func (s *Setbacks) merge(other Setbacks) {
	s.Trashed, s.Rewound = max(s.Trashed, other.Trashed), max(s.Rewound, other.Rewound)
	s.StillTrashed = max(s.StillTrashed, other.StillTrashed)
	if other.Revival.Epoch > s.Revival.Epoch {
		s.Revival = other.Revival
	}
}

// noteTrashed lets the news of a deletion outlive this site.
func (t *txn) noteTrashed(d *Desktop) {
	if t.Guarded() {
		d.Trashed = d.Epoch
		t.announce(d)
	}
}

func (t *txn) followTrashed(old, d *Desktop) {
	left := old.Presence == Resident && old.Deletion != nil && old.Attempt != nil && d.Presence == Away && d.Epoch == old.Attempt.Epoch
	if t.Version < Version5 {
		d.StillTrashed = 0
	} else if d.Epoch > d.Trashed && !d.Held && (left || d.Presence == Resident && d.Deletion != nil) {
		d.StillTrashed = d.Epoch
	}
}

// rewind has the desktop's standbys keep their checkpoints, which may be later than its disk.
func (t *txn) rewind(d *Desktop) {
	if !t.Guarded() {
		return
	}
	d.discontinue("site.recover")
	t.fork(d, store.Position{})
	d.Rewound = max(d.Rewound+1, d.Highest)
	for _, site := range d.Standbys {
		if !t.LostSites[site] {
			d.tell(site)
		}
	}
}

// discontinue ends the orders and the open disks of those who saw the desktop before, even in entries that were lost.
func (d *Desktop) discontinue(action string) {
	marks := map[aspect]mark{}
	maps.Copy(marks, d.Marks)
	marks[aspectDeletion], d.Marks = mark{Revision: d.Revision() + epochLead, Action: action}, marks
}

// Rewind marks the residents that nodes which are being locked out could have written by themselves. It goes with Restart.
// One that is left with no disk goes on from none.
func (s *State) Rewind(r Restart, now time.Time) {
	t := &txn{State: s, now: now}
	t.editAll(func(d *Desktop) bool { return r.LockOut && d.WritableBy(r.Silent) && (!t.Guarded() || !t.Diskless(d)) }, func(d *Desktop) {
		if t.rewind(d); !t.Guarded() && t.Version >= revisionsSince { // which every node takes from the snapshot
			d.discontinue("site.recover")
		}
	})
}

// WritableBy reports whether the nodes hold enough of a resident's replicas to have acknowledged a write by themselves (D1).
func (d *Desktop) WritableBy(nodes []cluster.Node) bool {
	return d.Presence == Resident && len(slices.DeleteFunc(NodesOf(d.Replicas), func(n cluster.Node) bool { return !slices.Contains(nodes, n) })) >= 2
}

// grantRecovery takes the registrar's answer. A desktop whose checkpoint is from before its deletion, or from while it was deleted, comes back deleted.
func (t *txn) grantRecovery(c Grant) error {
	was := t.Desktop(c.Name)
	err := t.edit(c.Name, func(d *Desktop) error {
		if t.hear(d, c.HandedOver); t.Version >= Version4 {
			d.Trashed = max(d.Trashed, c.Trashed)
		}
		return t.recover(d, c.Epoch)
	})
	if err == nil && t.Guarded() && t.Desktop(c.Name).Presence == Resident && (was.Recovery.Checkpoint.Deleted || was.Recovery.Checkpoint.Epoch < t.Desktop(c.Name).Trashed) {
		return Trash{Name: c.Name, For: max(was.Recovery.KeepFor, leastKeep)}.apply(t)
	}
	return err
}

// leastKeep leaves time to restore it, since it may have been restored at the lost site.
const leastKeep = 24 * time.Hour
