package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// The events with which an Erasure ends.
const (
	ActionErased        = "desktop.erased" // at the site that ended the desktop, once no copy is left anywhere
	ActionStandbyErased = "standby.erased" // for any other
)

// An Erasure lists the copies of a deleted desktop that are not yet known to be gone.
// It is kept apart from the desktop's record, since the name may be given to another meanwhile.
type Erasure struct {
	Sighting           // of the deletion, if this site made it; otherwise only Name and ID are set
	Since    time.Time // when it began
	Index    uint64    // of the entry that last added to Nodes

	Nodes []cluster.Node `cbor:",omitempty"` // of this site; sorted
	Sites []cluster.Site `cbor:",omitempty"` // others, each of which answers for all its nodes; sorted
	Lost  []string       `cbor:",omitempty"` // nodes and sites that were declared lost before they had answered

	// Heard means that some other site has confirmed this deletion.
	Heard bool `cbor:",omitempty"`

	// Ended means that the desktop can no longer be restored, so that the copies which have been set aside go as well.
	Ended bool `cbor:",omitempty"`

	// Layer, unless it is Absent, is the desktop's private layer, which goes as well.
	Layer page.Hash `cbor:",omitzero"`
}

// Key returns the erasure's place in State.Erasures.
func (e Erasure) Key() string { return e.Name + "." + e.ID }

// Erasure returns the erasure of a desktop, if any of its copies is waited for.
func (s *State) Erasure(name, id string) (Erasure, bool) {
	empty := Erasure{Sighting: Sighting{Name: name, ID: id}}
	if e, ok := s.Erasures[empty.Key()]; ok {
		return e, true
	}
	return empty, false
}

// keptErasedLayers bounds State.ErasedLayers. An older layer that comes back is left to collection.
const keptErasedLayers = 4096

// amend changes the erasure of a desktop, which exists for as long as it waits for someone.
func (t *txn) amend(name, id string, change func(*Erasure)) {
	e, existed := t.Erasure(name, id)
	if !existed {
		e.Since = t.now
	}
	if change(&e); slices.Contains(t.ReplacedLayers, e.Layer) { // what an image has published is not private
		e.Layer = page.Absent
	}
	if t.Guarded() && e.Layer != page.Absent && !slices.Contains(t.ErasedLayers, e.Layer) {
		t.ErasedLayers = keepLast(append(slices.Clip(t.ErasedLayers), e.Layer), keptErasedLayers)
	}
	e.Nodes = living(e.Nodes, t.LockedOut, &e.Lost)
	e.Sites = living(e.Sites, func(site cluster.Site) bool { return t.LostSites[site] }, &e.Lost)
	if len(e.Nodes)+len(e.Sites) > 0 {
		t.Erasures[e.Key()] = e
		return
	}
	if delete(t.Erasures, e.Key()); !existed {
		return
	}
	event := Event{Action: ActionStandbyErased, Subject: name, Detail: "its standbys are gone", Length: max(t.now.Sub(e.Since), 0)}
	if e.Deleted {
		event.Action, event.Detail = ActionErased, "every copy is gone"
	}
	if len(e.Lost) > 0 {
		event.Detail += fmt.Sprintf(", but for any on %v, declared lost", e.Lost)
	}
	t.note(event)
}

// living returns a new sorted set of the places that are not lost, and adds the others to gone.
func living[Place ~string](places []Place, lost func(Place) bool, gone *[]string) (left []Place) {
	for _, p := range slices.Compact(slices.Sorted(slices.Values(places))) {
		if !lost(p) {
			left = append(left, p)
		} else if !slices.Contains(*gone, string(p)) {
			*gone = append(slices.Clip(*gone), string(p))
		}
	}
	return left
}

// abandon stops waiting for the nodes and sites that have been declared lost.
func (t *txn) abandon() {
	for _, e := range t.ErasuresOf(func(Erasure) bool { return true }) {
		t.amend(e.Name, e.ID, func(*Erasure) {})
	}
}

// ErasuresOf returns the erasures that match, by name. They may be kept.
func (s *State) ErasuresOf(match func(Erasure) bool) (found []Erasure) {
	for _, e := range s.Erasures {
		if match(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, func(a, b Erasure) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return found
}

// track follows a record from one version to the next. It remembers each node that gives a copy up, since that node may
// be away and know nothing of it. Once the desktop is purged or has ended, all such nodes must say that they have none.
func (t *txn) track(old, d *Desktop) {
	held, kept := slices.Concat(old.Former, old.Copies()), d.Copies()
	if d.Presence == Away {
		d.Unproven, d.Held, d.Offsite = 0, false, Offsite{}
	}
	if len(d.Stale) > 0 {
		d.Stale = slices.DeleteFunc(slices.Clone(d.Stale), func(n cluster.Node) bool { return slices.Contains(kept, n) })
	}
	if d.Former = nil; old.Spec.ID != d.Spec.ID || d.Presence == Deleted {
		t.end(old, d, held)
		if old.Presence == Deleted {
			d.remember(old.Spec.ID)
		}
		if t.Version >= GuardedSince && d.Presence == Deleted && (old.Presence != Deleted || old.Spec.ID != d.Spec.ID) {
			t.eraseAside(d.Name, d.Spec.ID)
		}
		return
	}
	if t.Guarded() && old.Presence == Deleted { // it was a twin that was erased, and other sites' copies are the real one's
		t.amend(d.Name, d.Spec.ID, func(e *Erasure) { e.Sites = nil })
	}
	former := slices.DeleteFunc(held, func(n cluster.Node) bool { return slices.Contains(kept, n) })
	switch {
	case len(former) == 0:
	case d.Purged == old.Purged:
		d.Former = former
	default:
		t.amend(d.Name, d.Spec.ID, func(e *Erasure) { e.Nodes, e.Index = slices.Concat(e.Nodes, former), t.Index })
	}
}

// end has the site's nodes erase a desktop that can no longer be restored. Its private layer goes only
// now, since the owner's peers may still have been fetching that when the desktop was deleted.
func (t *txn) end(old, d *Desktop, held []cluster.Node) {
	var layer page.Hash
	if spec := old.Spec; spec.Private && len(spec.Layers) > 0 {
		layer = top(spec.Layers)
		t.dropUpload(spec.Image, layer)
		for node, n := range t.Nodes { // an import goes to them all
			if n.Health != Lost {
				held = append(held, node)
			}
		}
		if slices.Equal(t.Images[spec.Image].Layers, spec.Layers) { // left by an import that was interrupted
			delete(t.Images, spec.Image)
		}
	}
	if len(held) == 0 {
		return
	}
	t.amend(old.Name, old.Spec.ID, func(e *Erasure) {
		if e.Nodes, e.Index, e.Layer = slices.Concat(e.Nodes, held), t.Index, layer; old.Presence == Resident {
			e.Sighting = d.Sighting()
		}
	})
}

// recall has other sites erase what they hold of a desktop that has just been deleted.
func (t *txn) recall(d *Desktop, sites []cluster.Site) {
	t.amend(d.Name, d.Spec.ID, func(e *Erasure) {
		e.Sighting, e.Heard = d.Sighting(), false
		e.Sites = slices.DeleteFunc(slices.Concat(e.Sites, sites), func(s cluster.Site) bool { return s == t.Site })
	})
}

// Heeded reports whether the site has given up all that it was sent of a desktop before its deletion, which is sighted.
func (s *State) Heeded(deletion Sighting) bool {
	d := s.Desktop(deletion.Name)
	if d.Spec.ID != deletion.ID || d.Presence != Away {
		return d.Epoch >= deletion.Epoch
	}
	return d.Purged >= deletion.Epoch
}

// Purge gives up the standby of a desktop that another site has deleted, unless that has been sent to since a restore.
type Purge struct{ Sighting }

func (c Purge) apply(t *txn) error { return t.purge(c, false) }

// PurgeMemory is Purge for the standby that is the desktop's off-site copy, whose disk stays until the desktop is erased.
// Its nodes must still say that the memory has gone.
type PurgeMemory Purge

func (PurgeMemory) needs() int { return Version6 }

func (c PurgeMemory) apply(t *txn) error { return t.purge(Purge(c), true) }

func (t *txn) purge(c Purge, sparesDisk bool) error {
	if t.Heeded(c.Sighting) {
		return nil
	}
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Presence == Resident || d.Attempt != nil {
			return ErrBusy
		}
		if d.Spec.ID == c.ID && (d.Fed > c.Epoch || t.Guarded() && t.Orphaned(d) && d.Epoch > c.Epoch) { // it was restored, and this may be its last copy
			d.Purged = c.Epoch
			return nil
		}
		err := d.learn(c.Sighting)
		if sparesDisk && d.Presence == Away && len(d.Replicas) > 0 {
			if !d.DiskOnly && err == nil {
				t.amend(d.Name, d.Spec.ID, func(e *Erasure) { e.Nodes, e.Index = slices.Concat(e.Nodes, d.Copies()), t.Index })
			}
			d.Purged, d.DiskOnly, d.Worth, d.Valued = c.Epoch, true, OffsiteWorth, t.now
			return err
		}
		if d.vacate(); t.Guarded() {
			d.Recovery = nil
		}
		d.Purged = c.Epoch
		return err
	})
}

// Purged records that another site has heeded a deletion, and that all its nodes have erased their copies.
type Purged struct {
	Sighting
	By cluster.Site
}

func (c Purged) apply(t *txn) error {
	t.amend(c.Name, c.ID, func(e *Erasure) {
		if e.Epoch == c.Epoch {
			e.Sites = slices.DeleteFunc(slices.Clone(e.Sites), func(s cluster.Site) bool { return s == c.By })
			e.Heard = t.Version >= Version4
		}
	})
	return nil
}

// Erased is a node's word that it has nothing left of what an erasure named as of Index, but for what the ledger wants again.
type Erased struct {
	Name, ID string
	Index    uint64
}

func (c Erased) apply(t *txn) error {
	t.amend(c.Name, c.ID, func(e *Erasure) {
		if e.Index == c.Index {
			e.Nodes = slices.DeleteFunc(slices.Clone(e.Nodes), func(n cluster.Node) bool { return n == t.by.Node })
		}
	})
	return nil
}

// Precedes reports whether a deletion can only have followed the attempt. One by a ledger that has been forced since may be a stale twin's.
func (a *Attempt) Precedes(deletion Sighting) bool {
	return deletion.Epoch > a.Epoch && deletion.Epoch-a.Epoch < epochLead/2
}

// feed notes that a standby is being given its desktop's disk of the epoch.
func (t *txn) feed(d *Desktop, epoch cluster.Epoch) {
	if t.Version >= GuardedSince {
		d.Fed = max(d.Fed, epoch)
	}
}
