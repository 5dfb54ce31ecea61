package ledger

import (
	"math"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A desktop's disk begins a branch whenever it goes on from a copy that may be old. Only a checkpoint that is an ancestor
// of the present disk may go, and any other is set aside (R8).

// Lineage is that of a desktop's disk.
type Lineage = lineage.Lineage[store.Position]

// A Descent is the lineage that a desktop had when it was announced in Epoch.
type Descent struct {
	Epoch   cluster.Epoch
	Lineage Lineage `cbor:",omitempty"`
}

// follows reports whether the descent is the other, or a later one.
func (d Descent) follows(other Descent) bool {
	return d.Epoch > other.Epoch || d.Epoch == other.Epoch && (len(other.Lineage) == 0 || d.Lineage.Has(other.Lineage.Tip()))
}

// Descent returns the latest that the record knows of.
func (d *Desktop) Descent() Descent {
	if d.Presence == Resident {
		return Descent{d.Sighting().Epoch, d.Lineage}
	}
	return Descent{d.Traced, d.Lineage}
}

// Descent returns the one in which the checkpoint was taken.
func (c Checkpoint) Descent() Descent { return Descent{c.Epoch, c.Disk.Lineage} }

// kinship is Unknown for a checkpoint that has passed through a node of protocol version 3, which drops its place.
func (c Checkpoint) kinship(to Lineage) lineage.Kinship {
	if len(c.Disk.Lineage) == 0 || c.Disk.At == (store.Position{}) {
		return lineage.Unknown
	}
	return to.Judge(c.Disk.Lineage.Tip(), c.Disk.At)
}

// Undid reports whether the desktop may have gone on without a write that the checkpoint holds.
func (d *Desktop) Undid(c Checkpoint) bool {
	kinship, current := c.kinship(d.Lineage), d.Presence == Resident
	switch r := d.Recovery; {
	case r != nil && !r.Discard && c.Root != r.Checkpoint.Root:
		kinship, current = c.kinship(r.Checkpoint.resumed(math.MaxUint64)), true
	case c.Root == d.Revival.Root && c.Epoch < d.Revival.Epoch: // a disk that rests has many positions
		kinship = lineage.Unknown
	case !current && c.Descent().follows(d.Descent()):
		kinship = lineage.Unknown
	}
	if kinship == lineage.Stray || kinship == lineage.Ancestor && current {
		return kinship == lineage.Stray
	}
	return d.markedSince(c)
}

// Undid is the same for the desktop as it was at a later checkpoint.
func (c Checkpoint) Undid(old Checkpoint) bool {
	if kinship := old.kinship(c.Disk.Lineage); kinship != lineage.Unknown && !old.Descent().follows(c.Descent()) {
		return kinship == lineage.Stray
	}
	return c.markedSince(old)
}

// resumed returns the lineage of a disk that goes on from the checkpoint, if that has one.
func (c Checkpoint) resumed(id lineage.ID) Lineage {
	if len(c.Disk.Lineage) == 0 {
		return nil
	}
	return c.Disk.Lineage.Fork(id, c.Disk.At)
}

// Reached returns where in its lineage a resident's disk is, given a replica's position. Until that has a record
// of its first epoch here, its position is still the standby's, which cannot be compared with any of the desktop's own.
func (d *Desktop) Reached(p store.Position) store.Position {
	return slices.MaxFunc([]store.Position{p, startOf(d.Landed)}, store.Position.Compare)
}

func startOf(epoch cluster.Epoch) store.Position {
	return store.Position{Term: store.Term{Epoch: epoch}}
}

// fork has a resident go on from a position. From the zero position, it vouches for no copy that exists.
func (t *txn) fork(d *Desktop, from store.Position) {
	if t.Version >= Version4 {
		d.Lineage = d.Lineage.Fork(t.branchID(d.Name, d.Lineage.Tip()), from)
	}
}

// root begins the lineage of a resident that is new, or that has none from a site in protocol version 3.
func (t *txn) root(d *Desktop) {
	if len(d.Lineage) == 0 {
		t.fork(d, startOf(d.Epoch))
	}
	if t.Version >= Version6 && d.Offsite.At.IsZero() {
		d.Offsite.At = t.now
	}
}

// land follows a desktop's coming to the site, in its present epoch.
func (t *txn) land(d *Desktop) {
	if t.root(d); t.Version >= Version4 {
		if d.Landed, d.Traced = d.Epoch, 0; t.Version >= Version6 {
			d.DiskOnly, d.Offsite = false, Offsite{At: t.now}
		}
		d.Rollback = Rollback{}
	}
}

// Unsettled reports whether a resident's lineage may be about to fork, so that no copy elsewhere may be given up by it.
func (s *State) Unsettled(d *Desktop) bool {
	return d.Held || d.Presence == Resident && (d.Revoked || !s.Live(d.Host) || s.Nodes[d.Host.Node].Unheard)
}

// Trace records the descent of a desktop that runs elsewhere, so that each node can judge its own checkpoint, even one that is down now.
type Trace struct {
	Name, ID    string
	Descent     Descent
	Resumptions Resumptions `cbor:",omitempty"`
}

func (Trace) needs() int { return Version4 }

// IsNews reports whether the command would change anything.
func (c Trace) IsNews(s *State) bool {
	d := s.Desktop(c.Name)
	changed := c.Descent.Lineage.Tip() != d.Lineage.Tip() || !slices.Equal(c.Resumptions, d.Resumptions)
	return s.Version >= Version4 && d.Presence == Away && d.Spec.ID == c.ID && changed && c.Descent.follows(d.Descent())
}

func (c Trace) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return nil
	}
	return t.edit(c.Name, func(d *Desktop) error {
		d.Resumptions = c.Resumptions
		t.trace(d, c.Descent)
		return nil
	})
}

func (t *txn) trace(d *Desktop, told Descent) {
	if t.Version >= Version4 {
		d.Traced, d.Lineage = told.Epoch, told.Lineage
	}
}
