package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// List is a host's word that Member holds every write that Replaces could have acknowledged (D2).
type List struct {
	Name       string
	Term       store.Term
	Unlistings uint64
	Member     cluster.Member
	Replaces   cluster.Node // Member's own node for a new incarnation; empty to fill an empty place
}

func (c List) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Attempt != nil || d.Host != t.by || d.Revoked || d.Term != c.Term || d.Unlistings != c.Unlistings {
			return ErrStale
		}
		if c.Member.Node != c.Replaces && (d.Joining != c.Member.Node || d.Leaving != c.Replaces) {
			return ErrStale
		}
		switch i := indexOf(d.Replicas, c.Replaces); {
		case i >= 0:
			d.Replicas[i] = c.Member
		case c.Replaces == "":
			d.Replicas = append(d.Replicas, c.Member)
		default:
			return ErrStale
		}
		return nil
	})
}

// Unlist is a replica's word that its copy is damaged. It may discard the copy once this is applied.
type Unlist struct {
	Name string

	// Unmarked means that the copy may well be sound, and only lacks the mark that would show it (D8).
	Unmarked bool `cbor:",omitempty"`
}

func (c Unlist) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		d.Unlistings++
		t.revoke(d, t.by.Node, t.now, "its node's copy of the disk was damaged")
		unlist := func(members []cluster.Member) {
			if i := slices.Index(members, t.by); i >= 0 {
				members[i].Incarnation = 0
			}
		}
		if listed := slices.Contains(d.Replicas, t.by); t.Version >= Version5 && (listed || !c.Unmarked) {
			d.Unmarked = slices.DeleteFunc(slices.Clone(d.Unmarked), func(m cluster.Member) bool {
				return m.Node == t.by.Node || indexOf(d.Replicas, m.Node) < 0
			})
			if c.Unmarked {
				d.Unmarked = append(d.Unmarked, t.by)
			}
		}
		unlist(d.Replicas)
		if d.Attempt != nil {
			unlist(d.Attempt.Replicas)
		}
		return nil
	})
}

// AsListed gives a replica the incarnation back that it lost only for want of a mark.
func (d *Desktop) AsListed(m cluster.Member) cluster.Member {
	if i := indexOf(d.Unmarked, m.Node); i >= 0 && m.Incarnation == 0 {
		return d.Unmarked[i]
	}
	return m
}

// Rotten reports whether a resident's disk has a block of which no good copy can be found.
func (d *Desktop) Rotten() bool { return d.Presence == Resident && d.Rot != store.RotError{} }

// SetRot is a host's word on which block that is, if any.
type SetRot struct {
	Name  string
	Epoch cluster.Epoch
	Rot   store.RotError
}

func (c SetRot) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		d.Rot, d.Forfeited = c.Rot, false
		return nil
	})
}

// Forfeit lets the host put the newest version that is left in that block's place (X5).
type Forfeit struct {
	Name string
	Rot  store.RotError
}

func (c Forfeit) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		d.Forfeited = d.Forfeited || d.Rot == c.Rot
		return nil
	})
}

// Shun is a host's word on which nodes do not answer it.
type Shun struct {
	Name  string
	Epoch cluster.Epoch
	Nodes []cluster.Node
}

func (c Shun) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		d.Shunned = c.Nodes
		return nil
	})
}

// Resign is a host's word that it cannot write the disk, so that another should run the desktop.
type Resign struct {
	Name  string
	Epoch cluster.Epoch
	For   time.Duration

	// Isolated means that its own copy works, and that no other node answers it.
	Isolated bool `cbor:",omitempty"`
}

func (c Resign) after(wait time.Duration) Command { c.For += wait; return c }

func (c Resign) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if c.Isolated {
			t.revoke(d, t.by.Node, t.now.Add(-c.For), "its node could reach no other's disk")
			d.Shunned = []cluster.Node{t.by.Node}
		} else {
			t.revoke(d, t.by.Node, t.now.Add(-c.For), "its node could not write its disk")
		}
		return nil
	})
}

// recoverRevoked begins a failover (D3). The new epoch fences each replica as it learns of it.
func (t *txn) recoverRevoked(d *Desktop) {
	if d.Presence != Resident || !d.Revoked || d.Attempt != nil {
		return
	}
	if d.Host != t.Member(d.Host.Node) { // it has restarted, and has the room that the desktop had
		d.Heir = d.Host.Node
	}
	t.failOver(d)
	d.Overlap = d.Epoch
}

func (t *txn) failOver(d *Desktop) {
	d.Host, d.Revoked, d.Crowded = cluster.Member{}, false, false
	d.renew(t.Index)
}

// Yield is a crowded host's word that To has its disk now, and may have the memory. A second failover follows,
// which the levelled disks leave free to choose To. This host has run nothing, so its lease is not waited out (D6).
// If To is no replica, all that follows is that a node with the memory is recruited.
type Yield struct {
	Name  string
	Epoch cluster.Epoch
	To    cluster.Node
}

func (c Yield) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if !d.Crowded && !t.Unreadable(d) || !t.CanBoot(c.To, d) {
			return ErrStale
		}
		if indexOf(d.Replicas, c.To) < 0 {
			if t.recruit(d); d.Joining == "" {
				return t.errNoDisk(c.To)
			}
			return nil
		}
		d.Heir, d.Shunned = c.To, nil
		if t.failOver(d); d.Stopped { // the host may be serving its disk
			d.Overlap = d.Epoch
		}
		return nil
	})
}

// Assign ends a failover: Host has the newest disk of a quorum that was read in Epoch (D3).
type Assign struct {
	Name  string
	Epoch cluster.Epoch
	Host  cluster.Member

	Unlistings uint64
	Certainty  Certainty `cbor:",omitempty"`

	// Unsure means that too few replicas were read to rule out a later disk.
	Unsure bool `cbor:",omitempty"`

	// Spoiled means that a replica which was read is known to have lost writes, or to be a copy.
	Spoiled bool `cbor:",omitempty"`

	// Copied means that two of those are copies.
	Copied bool `cbor:",omitempty"`

	Provisional bool `cbor:",omitempty"` // as in a Desktop

	From store.Position `cbor:",omitzero"` // of Host's disk

	Mixture Mixture `cbor:",omitempty"` // likewise
}

func (c Assign) apply(t *txn) error {
	if c.Copied {
		t.distrust()
		t.noteCopied(c.Name)
	}
	return t.editSettled(c.Name, func(d *Desktop) error {
		i := indexOf(d.Replicas, c.Host.Node)
		if !d.Recovering() || d.Epoch != c.Epoch || d.Unlistings != c.Unlistings || i < 0 || !t.Live(c.Host) {
			return ErrStale
		}
		if c.Provisional && d.Provisional == nil {
			d.Provisional = slices.Clone(d.Replicas)
		}
		if t.noteResumption(d, c); c.Unsure {
			t.rewind(d)
		}
		if d.HasLeave() {
			if d.Floor, d.Leave = (store.Position{}), (Leave{}); t.Guarded() {
				d.Salvaged = d.Epoch
			}
			if c.Spoiled { // the operator may have accepted only that one could be
				t.noteCertainty(d, c.Certainty)
			}
		} else {
			t.noteCertainty(d, c.Certainty)
		}
		d.Host, d.Replicas[i], d.Term.Index, d.Salvage = c.Host, c.Host, t.Index, false
		d.Shunned, d.Crowded = nil, !d.Stopped && !t.CanBoot(c.Host.Node, d)
		d.skipIfThere(t.now)
		t.noteMixture(d, c.Mixture)
		return nil
	})
}

// Salvage is Permit for every failover, in a ledger that is not guarded yet.
type Salvage struct{}

func (Salvage) apply(t *txn) error { //nolint:unparam // Command needs the result
	t.editAll((*Desktop).Recovering, func(d *Desktop) { d.Salvage = true })
	return nil
}
