// Package snapshots keeps earlier moments of desktops' disks. docs/snapshots.md says what it promises.
//
// A node keeps its copies of one desktop's snapshots in an album. No ledger lists them: a snapshot exists while some node
// has it, and is known by its root, so any copy is as good as another. The desktop's host is their curator. It takes them,
// surveys the nodes, and tells each what to fetch and what to drop. It remembers nothing that another survey would not tell it.
//
// Shelf is the node's share. Its methods are called on the loop.
package snapshots

import (
	"cmp"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// An ID tells a snapshot from all others of its desktop. It is never zero.
type ID = archive.ID

// A Kind says why a snapshot was taken.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	Named     Kind = iota + 1
	Scheduled      // by the Schedule
	Undo           // just before a rollback
)

// Prefixes begin the names of the snapshots that nobody has named, and no others.
var Prefixes = map[Kind]string{Scheduled: "auto-", Undo: "undo-"}

// A Snapshot describes a desktop's disk at one moment. It never changes.
type Snapshot struct {
	ID   ID           `cbor:"1,keyasint"`
	Name string       `cbor:"2,keyasint"`
	Kind Kind         `cbor:"3,keyasint"`
	By   ledger.Actor `cbor:"4,keyasint,omitzero"`
	User string       `cbor:"5,keyasint,omitempty"` // whose desktop it was, or had last been
	At   time.Time    `cbor:"6,keyasint"`           // by its host's clock

	// Serial is At in seconds, unless that would put it before one that its host knew of. So a clock that is set back loses none.
	Serial int64 `cbor:"7,keyasint"`

	Root      page.Hash `cbor:"8,keyasint"` // of the overlay
	DiskBytes int64     `cbor:"9,keyasint"`

	// Branch and Position are its place in the disk's lineage.
	Branch   lineage.ID     `cbor:"10,keyasint"`
	Position store.Position `cbor:"11,keyasint"`

	Generation uint64 `cbor:"12,keyasint,omitempty"` // of User
	Unassigned bool   `cbor:"13,keyasint,omitempty"` // it had been taken from User, and given to nobody
}

// Tenant returns the person whose files the snapshot may have.
func (s Snapshot) Tenant() ledger.Tenant {
	return ledger.Tenant{User: s.User, Generation: s.Generation}
}

// IsOf reports whether the snapshot is from the time of the desktop's present or last user, and not of another person who had that name.
func (s Snapshot) IsOf(d *ledger.Desktop) bool {
	return d.WasTenant(s.Tenant())
}

// ShowsTo reports whether the desktop's user, or else an operator, may know of the snapshot.
func (s Snapshot) ShowsTo(user bool, d *ledger.Desktop) bool {
	return !user || s.IsOf(d) && !s.Unassigned
}

// NewestFirst is the order of every list of snapshots.
func NewestFirst(a, b Snapshot) int {
	return cmp.Or(cmp.Compare(b.Serial, a.Serial), b.At.Compare(a.At), cmp.Compare(a.ID, b.ID))
}

// Stray reports whether a disk with the lineage may have gone on without a write that the snapshot has, and by nobody's choice (R8).
func (s Snapshot) Stray(of ledger.Lineage) bool {
	return s.Branch != 0 && len(of) > 0 && of.Judge(s.Branch, s.Position) != lineage.Ancestor
}

func (s Snapshot) defaultName() string {
	return fmt.Sprintf("%s%s-%03x", Prefixes[s.Kind], s.At.UTC().Format("20060102-1504"), s.Serial%0x1000)
}
