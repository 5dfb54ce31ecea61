package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// What a standby can be worth. Up to Likely, a worth is the chance that its desktop comes here next.
const (
	Likely = 1.0
	Hinted = 2.0
	Coming = 4.0 // a move has been requested
)

const (
	// A hint, and a standby's worth above Likely, last this long.
	hintLife = 12 * time.Hour

	// A request counts as a hint after this long, even if its keeper has not said that it has lapsed.
	requestLife = time.Hour

	// A standby that nobody refreshes loses half its worth in this time, which is longer than a long weekend.
	halfLife = 7 * 24 * time.Hour
)

// WorthAt returns what the desktop's standby at this site is worth.
func (d *Desktop) WorthAt(now time.Time) float64 {
	age := max(now.Sub(d.Valued), 0)
	switch {
	case d.Worth > Likely && age < requestLife:
		return d.Worth
	case d.Worth > Likely && age < hintLife:
		return Hinted
	}
	return min(d.Worth, Likely) * math.Exp2(-age.Hours()/halfLife.Hours())
}

// Spread comes before the first copy of a desktop is sent to a site, so that the site hears of its deletion.
type Spread struct {
	Name string
	Site cluster.Site
}

func (c Spread) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		if d.Deletion != nil && d.Pending() == nil {
			return ErrStale
		}
		d.spread(c.Site)
		return nil
	})
}

func (h *History) spread(site cluster.Site) {
	if !slices.Contains(h.Standbys, site) {
		h.Standbys = append(h.Standbys, site)
	}
}

// HadStandby reports whether any of the site's nodes may have a copy of a desktop that is elsewhere.
func (s *State) HadStandby(d *Desktop) bool {
	return d.Presence == Away && len(d.Replicas)+len(d.Former)+len(s.KeepingAside(d.Name, d.Spec.ID)) > 0
}

// Keep gives a desktop that runs elsewhere a keeper and replicas here, to copy it into. It grants no rights.
type Keep struct {
	Sighting
	Spec Spec
	On   cluster.Node // empty leaves the choice to the site

	Worth float64
	Bytes int64 // about what a new copy takes on a node's disk

	// DiskOnly is for an off-site copy, which needs no room for the memory, and takes nothing from a standby that is there.
	DiskOnly bool `cbor:",omitempty"`
}

func (c Keep) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		_, err := c.change(t, d)
		return err
	})
}

// change returns the node that is to keep the standby, as rekeep does.
func (c Keep) change(t *txn, d *Desktop) (cluster.Node, error) {
	if d.Presence == Resident || d.Attempt != nil || d.Recovery != nil {
		return "", fmt.Errorf("desktop %s is %w at %s", c.Name, ErrBusy, t.Site)
	}
	if err := cmp.Or(t.Receives(c.On), d.learn(c.Sighting)); err != nil {
		return "", err
	}
	if d.Presence != Away || d.Spec.ID != c.ID || c.Epoch < d.Purged || t.Orphaned(d) {
		return "", t.errKnowsLater(d)
	}
	if err := t.respecify(d, c.Spec, c.Sighting); err != nil {
		return "", err
	}
	t.feed(d, c.Epoch)
	if d.Overhead = t.overhead(d.Spec); c.DiskOnly && t.Version >= Version6 {
		if d.DiskOnly = d.DiskOnly || len(d.Replicas) == 0; d.DiskOnly || d.WorthAt(t.now) < c.Worth {
			d.Worth, d.Valued = c.Worth, t.now
		}
		return t.rekeep(d, c.On, 0, t.storing(d.Spec, c.Bytes))
	}
	d.Worth, d.Valued, d.DiskOnly = c.Worth, t.now, false
	return t.rekeep(d, c.On, d.memory(), t.storing(d.Spec, c.Bytes))
}

// Lapse is a keeper's word that no transfer has lately used a standby for which a move was requested. It then counts as hinted.
type Lapse struct {
	Name   string
	Valued time.Time
}

func (Lapse) needs() int { return Version5 }

func (c Lapse) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if !d.KeptBy(t.by) || d.Attempt != nil || !d.Valued.Equal(c.Valued) {
			return ErrStale
		}
		d.Worth = min(d.Worth, Hinted)
		return nil
	})
}

// errKnowsLater says what keeps the site from taking a copy of a desktop from a host that may be stale.
func (s *State) errKnowsLater(d *Desktop) error {
	known := fmt.Sprintf("at site %s", d.Site)
	switch {
	case d.Presence == Deleted:
		known = "as erased"
	case s.Orphaned(d):
		known = "as lost"
	}
	return fmt.Errorf("the copy was %w: site %s knows of desktop %s %s in epoch %d, so its host may have a stale twin, or a ledger that was restored",
		ErrStale, s.Site, d.Name, known, max(d.Epoch, d.Purged))
}

// Discard gives up a standby, to make room for others.
type Discard struct {
	Name string
	Term store.Term

	// These are what its desktop's site has just said. By them each node tells whether to set its checkpoint aside (R7, R8).
	Descent     Descent     `cbor:",omitzero"`
	Setbacks    Setbacks    `cbor:",omitzero"`
	Resumptions Resumptions `cbor:",omitempty"`
}

func (c Discard) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Presence != Away || d.Attempt != nil || d.Term != c.Term || t.Orphaned(d) {
			return ErrStale
		}
		if d.vacate(); t.Guarded() {
			d.merge(c.Setbacks)
			d.Resumptions = c.Resumptions
		}
		if c.Descent.follows(d.Descent()) {
			t.trace(d, c.Descent)
		}
		return nil
	})
}
