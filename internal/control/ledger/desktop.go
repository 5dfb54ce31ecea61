package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Spec is what a desktop is made of. Only SetHardware changes it.
type Spec struct {
	ID          string // in hex; tells it from earlier desktops of the same name
	Guest       string
	Args        string
	MemoryBytes int64
	DiskBytes   int64
	Image       string
	Layers      []page.Hash
	Private     bool  `cbor:",omitempty"` // the top layer is the user's own data, and is erased with the desktop
	Resized     bool  `cbor:",omitempty"` // its memory has had another size
	Grown       int64 `cbor:",omitempty"` // how much of DiskBytes lies beyond the image
}

// Presence says whether a site owns a desktop.
type Presence uint8

// A record is Unknown when all it holds is a highest epoch. It is Deleted only once its desktop can no longer be restored.
const (
	Unknown Presence = iota
	Resident
	Away
	Deleted
)

// A Desktop is what a site knows of one name. A record is never removed, and
// never changed once it is in a State: commands replace it with a changed copy.
//
// Its own fields say who owns the desktop, and the rest are grouped by subject. CBOR flattens the groups, so no two fields may share a name.
type Desktop struct {
	Name     string
	Spec     Spec
	Presence Presence

	// Highest is the highest epoch that this site has seen for the name.
	Highest cluster.Epoch

	// Site owned the desktop in Epoch. For a Resident that is this site, now.
	Site  cluster.Site
	Epoch cluster.Epoch

	// Outranks takes Epoch's place in sightings while it is higher, to overrule those of a site that has been lost.
	Outranks cluster.Epoch `cbor:",omitempty"`

	// Rebound is the last change of epoch that the desktop's process has outlived (R6).
	Rebound EpochChange `cbor:",omitzero"`

	// Host alone writes to the replicas, in Term. It runs a Resident, and keeps
	// the standby of a desktop that is Away. It is one of the Replicas.
	Host cluster.Member
	Term store.Term

	// Revoked means that Host has lost its lease for good. The failover starts
	// when no attempt is open, and Host is then empty until it has ended.
	Revoked bool

	// Replicas hold the disk. One counts as listed while its node is in the incarnation named.
	Replicas []cluster.Member

	// Stopped means that Epoch has a disk and no process.
	Stopped bool

	// Started means that Epoch has begun, so it must not be booted again.
	Started bool

	Attempt *Attempt

	Staffing
	Run
	Integrity
	Remains
	Authenticity
	Debts
	History
}

// An Attempt is one try at passing ownership, with one epoch and at most one pause.
type Attempt struct {
	Epoch cluster.Epoch
	Index uint64 // of the entry that opened it
	From  cluster.Member
	To    cluster.Node

	Ceded bool `cbor:",omitempty"` // the source will not withdraw (P3)

	// Accepted means that the destination's ledger has had the attempt, and Forgotten that it has since answered with no verdict (S5).
	Accepted, Forgotten bool `cbor:",omitempty"`

	// Returned means that another site has seen the desktop back here since, so that it is this ledger which has lost entries.
	Returned bool `cbor:",omitempty"`

	GivenUp bool `cbor:",omitempty"` // an operator has accepted the loss of what the desktop did at the destination (R6)

	Paused *Checkpoint `cbor:",omitempty"` // of the source's disk; replaced, never changed

	// The fields below are set only in the destination's ledger.

	Replicas []cluster.Member // the destination's host, then its peers
	Revoked  bool             // that host has lost its lease for good
	Floor    store.Position
	Stopped  bool
	History  History
	Paired   bool `cbor:",omitempty"` // it has two replicas, and goes by P1 to P3
}

// Owed is a verdict to be kept for the source's site.
type Owed struct {
	Epoch  cluster.Epoch
	Site   cluster.Site
	Handed Handed `cbor:",omitzero"`
}

// A Stall is a stop that the desktop's user could notice.
type Stall struct {
	Ended    time.Time
	Length   time.Duration
	Cause    string
	Rebooted bool

	// Slack is how much longer it may have been, if no node saw it begin, or end.
	Slack time.Duration `cbor:",omitempty"`
}

// Inbound reports whether a is open, in the ledger that will give its verdict.
func (a *Attempt) Inbound() bool { return a != nil && len(a.Replicas) > 0 }

// Term returns the term in which the destination's host writes once ownership has passed.
func (a *Attempt) Term() store.Term { return store.Term{Epoch: a.Epoch, Index: a.Index} }

// Recovering reports whether the desktop waits for a new host.
func (d *Desktop) Recovering() bool { return d.Presence == Resident && d.Host.Node == "" }

// HostedBy reports whether m owns the desktop.
func (d *Desktop) HostedBy(m cluster.Member) bool {
	return d.Presence == Resident && d.Host == m && !d.Revoked
}

// KeptBy reports whether m keeps the desktop's standby.
func (d *Desktop) KeptBy(m cluster.Member) bool {
	return d.Presence == Away && d.Host == m && !d.Revoked
}

// Copies returns the nodes that hold the disk or are being given it.
func (d *Desktop) Copies() []cluster.Node {
	nodes := NodesOf(d.Replicas)
	if d.Joining != "" {
		nodes = append(nodes, d.Joining)
	}
	return nodes
}

// MayWrite reports whether replicas should take m's writes in the given term.
// An attempt's host writes only once ownership has passed, which the ledger learns later.
func (d *Desktop) MayWrite(m cluster.Member, term store.Term) bool {
	within := func(t store.Term) bool { return term.Epoch == t.Epoch && term.Index >= t.Index }
	if a := d.Attempt; a.Inbound() && a.Replicas[0] == m && within(a.Term()) {
		return !a.Revoked
	}
	return d.Host == m && !d.Revoked && within(d.Term)
}

// NodesOf drops the incarnations.
func NodesOf(members []cluster.Member) []cluster.Node {
	nodes := make([]cluster.Node, len(members))
	for i, m := range members {
		nodes[i] = m.Node
	}
	return nodes
}

func indexOf(members []cluster.Member, node cluster.Node) int {
	return slices.IndexFunc(members, func(m cluster.Member) bool { return m.Node == node })
}

// clone returns a copy whose slices and attempt may be changed.
func (d *Desktop) clone() *Desktop {
	c := *d
	c.Replicas, c.Owed, c.Tell = slices.Clone(d.Replicas), slices.Clone(d.Owed), slices.Clone(d.Tell)
	c.History = d.History.clone()
	if d.Attempt != nil {
		c.Attempt = new(*d.Attempt)
		c.Attempt.Replicas = slices.Clone(d.Attempt.Replicas)
	}
	return &c
}

// renew starts a new epoch that has yet to boot.
func (d *Desktop) renew(index uint64) {
	d.Highest++
	d.Epoch, d.Started = d.Highest, false
	d.Term = store.Term{Epoch: d.Epoch, Index: index}
}

// vacate gives up the replicas.
func (d *Desktop) vacate() {
	d.Host, d.Revoked, d.Replicas, d.Joining, d.Leaving = cluster.Member{}, false, nil, "", ""
	d.Shunned, d.Crowded, d.Unbootable, d.Provisional = nil, false, nil, nil
}

func (d *Desktop) tell(site cluster.Site) {
	if site != "" && !slices.Contains(d.Tell, site) {
		d.Tell = append(d.Tell, site)
	}
}
