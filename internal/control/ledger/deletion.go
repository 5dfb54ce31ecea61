package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A desktop that can be restored is still a resident, and a stopped one. So it keeps its name
// and its layers, its disk fails over and is repaired, and drains move it, like any other's.

// ActionExpired is the event of a deleted desktop's time running out.
const ActionExpired = "desktop.expired"

// dateSlack is how far clocks may differ before the time that an operator was told is put off.
const dateSlack = time.Minute

// The reasons for which a command about a deletion is refused.
var (
	ErrDeleted    = errors.New("has been deleted")
	ErrNotDeleted = errors.New("has not been deleted")
)

// A Deletion marks a desktop that can be restored for a time.
type Deletion struct {
	By        string
	At, Until time.Time
	For       time.Duration // that was asked for

	// Dater is the node by whose clock Until was set, until another has checked that.
	Dater cluster.Node `cbor:",omitempty"`

	// Witness is the first node whose clock has passed Until.
	Witness cluster.Node `cbor:",omitempty"`

	// Count must run out too.
	Count Count `cbor:",omitzero"`
}

// indefinitely is 146 years. It is a time, and no flag, so that it holds at a site of any version.
const indefinitely time.Duration = 1 << 62

// Reprieved reports whether the desktop is kept until an operator decides.
func (d *Deletion) Reprieved() bool { return d != nil && d.For == indefinitely }

func (d *Deletion) unchecked(by cluster.Node) bool { return d.Dater != "" && d.Dater != by }

// awaits reports whether the node's clock has anything to add.
func (d *Deletion) awaits(node cluster.Node, now time.Time) bool {
	due := !now.Before(d.Until) && d.Count.Left == 0
	return d.unchecked(node) || due != (d.Witness == node)
}

// recount makes sure that the whole time is left, or very nearly.
func (d *Deletion) recount(now time.Time) {
	if until := now.Add(d.For); until.Sub(d.Until) > dateSlack {
		d.Until, d.Witness = until, ""
	}
	d.Dater = ""
}

// InUse reports whether the site owns the desktop, and it has not been deleted.
func (d *Desktop) InUse() bool { return d.Presence == Resident && d.Deletion == nil }

// ErrIfDeleted returns an error that wraps ErrDeleted, unless the desktop has no Deletion.
func (d *Desktop) ErrIfDeleted() error {
	if d.Deletion == nil {
		return nil
	}
	return fmt.Errorf("desktop %s %w, and keeps its name until %s: see 'driftdesk desktop restore' and 'driftdesk desktop erase'",
		d.Name, ErrDeleted, d.Deletion.Until.UTC().Format(time.RFC3339))
}

// Trash stops a desktop, ends its tokens, gives up its standbys, and keeps its disk and its off-site copy for a time.
// For one that is deleted already, it only counts that time afresh, and only if Renew is set.
type Trash struct {
	Name  string
	Epoch cluster.Epoch `cbor:",omitempty"`
	For   time.Duration
	Renew bool `cbor:",omitempty"`
}

func (c Trash) apply(t *txn) error {
	return t.editSeen(c.Name, c.Epoch, func(d *Desktop) error {
		was := d.Deletion
		if was != nil && !c.Renew {
			return nil
		}
		d.Deletion = &Deletion{By: t.actor, At: t.now, For: c.For, Until: t.now.Add(c.For), Dater: t.by.Node, Count: t.beginCount(c.For)}
		if d.renew(t.Index); was != nil {
			d.Deletion.By, d.Deletion.At = was.By, was.At
			delete(t.undue, c.Name)
			t.noteKept(d)
			return nil
		}
		d.Stopped, d.PoweredOff, d.Crowded, d.Outage, d.Tokens, d.Hints = true, false, false, Stall{}, nil, nil
		d.Rollback.Start = false
		d.Unasked, d.Presumed = nil, nil
		t.setTenancy(d, d.Generation, true)
		d.cancelMoves(t.now, reasonDeleted, func(m *Move) bool { return m.Drain == 0 })
		t.recall(d, d.Standbys) // which stay listed, so that whichever site ends the desktop asks them all
		d.Purged = d.Epoch
		t.noteTrashed(d)
		return nil
	})
}

const reasonDeleted = "the desktop was deleted"

// Unheard returns the sites that a desktop's deletion or erasure waits for before it outlives this site (R7).
// There are none once a registrar of its name or a standby's site has confirmed it, or if no other site has a copy to recover.
func (s *State) Unheard(name, id string) []cluster.Site {
	d := s.Desktop(name)
	e, _ := s.Erasure(name, id)
	others := slices.DeleteFunc(s.Registrars(name), func(site cluster.Site) bool { return site == s.Site })
	switch {
	case d.Spec.ID != id || len(e.Sites) == 0 || e.Heard:
		return nil
	case d.Held:
		return slices.Clone(s.Directory.Awaited)
	case slices.ContainsFunc(others, func(site cluster.Site) bool { return !slices.Contains(d.Tell, site) }):
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(others, e.Sites...))))
}

// Undelete restores a deleted desktop, which stays stopped. It does nothing to any other.
type Undelete struct {
	Name  string
	Epoch cluster.Epoch `cbor:",omitempty"`
}

func (c Undelete) apply(t *txn) error {
	return t.editSeen(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Deletion != nil {
			d.Deletion = nil
			d.renew(t.Index)
			t.setTenancy(d, d.Generation, true) // if it was deleted in protocol version 4
			t.noteKept(d)
		}
		return nil
	})
}

// noteKept tells the registrars and the witnesses of an order that has changed a deletion, so that a review finds out if the ledger loses it.
func (t *txn) noteKept(d *Desktop) {
	if t.Version >= Version5 {
		t.announce(d)
		t.Witnessing.Due = t.Witnessing.Due || len(t.Witnessing.Witnesses) > 0
	}
}

// mayBeKept reports whether a review has yet to hear from those who would know of such an order. It waits for no serial, so the witnesses' word is not enough.
func (s *State) mayBeKept(d *Desktop) bool {
	return d.Held || d.Unproven != 0 && len(s.awaited(s.Registrars(d.Name))) > 0
}

// Unattested returns the deleted desktops that wait for a node's word on the time, given what its clock shows.
func (s *State) Unattested(node cluster.Node, now time.Time) (names []string) {
	for name := range s.deleted {
		if d := s.Desktops[name]; !s.mayBeKept(d) && d.Deletion.awaits(node, now) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Restorable returns how many of the site's desktops are deleted, and not yet erased.
func (s *State) Restorable() int { return len(s.deleted) }

// Attest is a node's word on the time. It takes two nodes' to begin a deleted desktop's time,
// and two to end it, so that one clock that is wrong either way loses no disk. None counts while a lost order may have kept the desktop.
type Attest struct{ Name string }

func (c Attest) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		node := t.by.Node
		if d.Deletion == nil || !d.Deletion.awaits(node, t.now) || t.mayBeKept(d) && t.Version >= Version5 {
			return ErrStale
		}
		d.Deletion = new(*d.Deletion)
		switch deletion := d.Deletion; {
		case deletion.unchecked(node):
			deletion.recount(t.now)
		case deletion.Witness == node: // its clock has been put back
			deletion.Witness = ""
		case deletion.Witness == "":
			deletion.Witness = node
		default:
			t.note(Event{Action: ActionExpired, Subject: c.Name})
			t.bury(d)
		}
		return nil
	})
}

// Erase ends a deleted desktop before its time. While an attempt is open, another site may own it and have deleted it.
type Erase Delete

func (c Erase) apply(t *txn) error {
	if d := t.Desktop(c.Name); d.InUse() && d.Attempt == nil {
		return fmt.Errorf("desktop %s %w", c.Name, ErrNotDeleted)
	}
	return Delete(c).apply(t)
}

// Delete ends a desktop for good, whether or not it was in use.
type Delete struct {
	Name  string
	Epoch cluster.Epoch `cbor:",omitempty"`
}

func (c Delete) apply(t *txn) error {
	return t.editSeen(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Rivalled { // the news would end the other copy's standbys
			return t.ErrIfHeld(d)
		}
		t.bury(d)
		return nil
	})
}

// bury frees the name, and has every copy of the desktop with the record's ID erased. Only an operator's order leads here (D7).
func (t *txn) bury(d *Desktop) {
	was := *d
	d.become(Spec{ID: d.Spec.ID})
	d.Presence, d.Site, d.Unproven, d.Held, d.Rumour = Deleted, t.Site, was.Unproven, was.Held, was.Rumour
	d.Sole = t.Guarded() && !t.Directory.Review.TwinsPossible && len(was.Twins) == 0
	d.renew(t.Index)
	t.recall(d, was.Standbys)
	t.announce(d)
}
