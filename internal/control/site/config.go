package site

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Config says what an Agent works with. Its functions are called on the loop, and must not block.
type Config struct {
	Self          cluster.Member
	Roster        *cluster.Roster
	Cluster       string // its fingerprint
	Release       string
	Memory        int64  // for desktops
	SnapshotEvery uint64 // entries of the ledger; zero for the default

	// Settings are the node's own, of which its file has Stated some. The ledger's come first: see package settings.
	Settings config.Agreed
	Stated   map[string]string

	LeaseMemento sitelease.Memento

	// LeaseLoop, unless it is nil, is Loop at a higher priority, for the work that the node's lease waits for.
	LeaseLoop loop.Loop

	Loop loop.Loop
	Rand *rand.Rand
	Log  *slog.Logger
	FS   vfs.FS
	Dir  string

	// LedgerFS is FS with a claim on the last of its space.
	LedgerFS vfs.FS

	// SpillDir, on SpillFS, is in memory and outlives the daemon. It holds writes that this node's disk is slow to take.
	// MarkDir, beside it, says how far the ledger and each replica have come. LeaseFile has the leases between sites.
	SpillFS           vfs.FS
	SpillDir, MarkDir string
	LeaseFile         string
	SpillLimit        int // bytes for one desktop; zero for the default

	// Intact means that an earlier daemon ran in this incarnation, and left Adopted (X2).
	Intact  bool
	Adopted []guest.Control

	// Prereads, unless it is nil, has what was read of the replicas while that daemon ran.
	Prereads *store.Prereads

	// Stragglers are those that it also left, and that have yet to answer. See AdoptLate.
	Stragglers Stragglers

	// Served means that Admitted has been called for this node before, whatever has become of Dir since.
	Served bool

	// Send carries one of Messages to another node, or loses it.
	Send func(to cluster.Node, msg any)

	Saves saves.Store

	// Boot creates a guest, paused, to boot the desktop in. If that has a Save, the guest has its memory, or the error may be saves.ErrGone.
	Boot func(d *ledger.Desktop, done func(guest.Control, error))

	// Storing is replica.Config's.
	Storing func(desktop string, bytes int64) (end func())

	// Erase durably removes what the node holds of a deleted desktop besides its replica. It alone is called off the loop, and again after an error.
	Erase func(ledger.Erasure) error

	// HasLayers, unless it is nil, reports whether the node has all of an image's layers.
	HasLayers func([]page.Hash) bool

	// OffsiteLease is the shortest lease from another site under which an off-site copy is begun there.
	OffsiteLease time.Duration

	// Schedule, unless it is nil, says which snapshots a setting has taken unasked, by this node's clock.
	Schedule func(config.Snapshots) snapshots.Schedule

	// Ship, unless it is nil, takes Send's place for the parts of snapshots that go to other sites.
	Ship snapshots.Ship

	// Measure, unless it is nil, returns the size and the free space of a folder's file system. It blocks.
	Measure func(dir string) (size, free int64, _ error)

	// ScrubEvery is how often the node reads each desktop's snapshots through for rot. Zero means never.
	ScrubEvery time.Duration

	// Speaks, unless it is nil, returns the protocol version that a node was last heard to speak, or zero.
	Speaks func(cluster.Node) int

	// Rest, unless it is nil, returns how long to hold back after a piece of repair or compaction that took so long.
	Rest func(took time.Duration) time.Duration

	// Remaining, unless it is nil, returns the bytes that a desktop's move has yet to send, and the number of its session, once it is under way.
	Remaining func(name string) (bytes int64, session int, ok bool)

	// Lull is how long the site must be calm before this node, as its leader, rebalances it unasked. Zero means never.
	Lull time.Duration

	// Stuck, unless it is nil, reports whether a desktop's move cannot send, for anything but its turn on a link.
	Stuck func(name string) bool

	// Stays, unless it is nil, says why a desktop may not go ahead of its user. It is asked just before the pause.
	Stays func(*ledger.Desktop) error

	// PutBack, unless it is nil, reports whether the machine is known to have been loaded from a snapshot in this incarnation.
	PutBack func() bool

	// Admitted is called once the data folder is fit to be trusted by a later daemon of this incarnation.
	Admitted func()

	// Changed is called when a record has changed, from the time that the agent has joined its site.
	Changed func(*ledger.Desktop)

	// Failed is called when the daemon cannot go on.
	Failed func(error)
}
