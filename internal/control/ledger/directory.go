package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Exists reports whether, as far as this site knows, the name has a desktop.
func (s *State) Exists(d *Desktop) bool {
	return d.Presence == Resident || d.Presence == Away && !s.Vanished(d.Site)
}

// A Sighting says that Site owned a desktop in Epoch, or deleted it.
type Sighting struct {
	Name, ID string
	Site     cluster.Site
	Epoch    cluster.Epoch
	Deleted  bool
	Sole     bool `cbor:",omitempty"` // as in a Desktop
	Standby  bool `cbor:",omitempty"` // in an answer to a review: the site that answers has had a copy
	Claimed  bool `cbor:",omitempty"` // likewise: that site owns it, and no cutover or review of its own is left to show otherwise
	Proven   bool `cbor:",omitempty"` // likewise: it is Claimed, is not held, and can have had no twin
	Defers   bool `cbor:",omitempty"` // likewise: it is held there until the asker has answered that site's own review
	Setbacks

	Leaving cluster.Epoch `cbor:",omitempty"` // likewise: the epoch of a cutover that the site has open for it

	// Only protocol version 5 gives these, for NoteTwin.
	InUse bool      `cbor:",omitempty"`
	Idle  time.Time `cbor:",omitzero"`

	HandedOver Revocation `cbor:",omitzero"` // in a roll or a notice
}

// Sighting returns the latest that the record knows of.
func (d *Desktop) Sighting() Sighting {
	seen := Sighting{Name: d.Name, ID: d.Spec.ID, Site: d.Site, Epoch: max(d.Epoch, d.Outranks), Deleted: d.Presence == Deleted, Setbacks: d.Setbacks}
	seen.Sole = seen.Deleted && d.Sole
	if d.Held { // it may be a stale twin that was deleted
		seen.Trashed = 0
	}
	return seen
}

// News is Sighting with the latest handover.
func (d *Desktop) News() Sighting {
	seen := d.Sighting()
	seen.HandedOver = d.HandedOver
	return seen
}

// Knows reports whether the site has acted on a sighting of the epoch, or a later one.
// A name that it has registered to itself has yet to be granted.
func (s *State) Knows(name string, epoch cluster.Epoch) bool {
	d := s.Desktop(name)
	known := d.Sighting().Epoch
	if d.saidToHaveLeft() { // its own epochs may have been lifted past that of a grant
		known = d.Rumour.Epoch
	}
	return known > epoch || known == epoch && (d.Presence != Away || d.Site != s.Site)
}

// Register gives a free name to a desktop that Site is creating, and tells that site until it has taken or returned it.
type Register struct {
	Name, ID string
	Site     cluster.Site
}

func (c Register) apply(t *txn) error {
	if !t.Grants(c.Name) {
		return ErrStale
	}
	return t.edit(c.Name, func(d *Desktop) error {
		if !t.Exists(d) && d.Attempt == nil && d.Spec.ID != c.ID && (t.Version < Version7 || t.ErrIfSpent(c.Name, c.ID) == nil) {
			d.become(Spec{ID: c.ID})
			d.Highest++
			d.Presence, d.Site, d.Epoch = Away, c.Site, d.Highest
			t.withhold(d)
		}
		if d.Presence == Away && d.Spec.ID == c.ID && d.Site == c.Site { // perhaps by an earlier registrar
			d.tell(c.Site)
		}
		return nil
	})
}

// Learn records a sighting, unless the site knows of a later one.
type Learn struct{ Sighting }

func (c Learn) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error { return d.learn(c.Sighting) })
}

func (d *Desktop) learn(s Sighting) error {
	if s.ID == d.Spec.ID && d.Presence == Away {
		d.merge(s.Setbacks)
	}
	if s.Epoch <= d.Epoch {
		return nil
	}
	if d.Presence == Resident || d.Attempt != nil {
		return ErrBusy
	}
	if s.Deleted || s.ID != d.Spec.ID {
		early := d.HandedOver
		if d.become(Spec{ID: s.ID}); !s.Deleted && early.Handover.ID == s.ID {
			d.HandedOver = early
		}
	}
	d.Presence, d.Site, d.Epoch, d.Highest = Away, s.Site, s.Epoch, max(d.Highest, s.Epoch)
	if d.merge(s.Setbacks); s.Deleted {
		d.Presence, d.Sole = Deleted, s.Sole
	}
	return nil
}

// Told records that Site has learned the sighting of Epoch.
type Told struct {
	Name  string
	Site  cluster.Site
	Epoch cluster.Epoch
}

func (c Told) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if c.Epoch < d.Sighting().Epoch {
			return ErrStale
		}
		d.Tell = slices.DeleteFunc(d.Tell, func(s cluster.Site) bool { return s == c.Site })
		return nil
	})
}
