package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Concerns reports whether a sighting from a site's answer to a review is worth a place in the ledger.
func (s *State) Concerns(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	if _, missing := s.Directory.Review.Missing[seen.Name]; missing || d.Unproven != 0 && seen.Epoch > d.Unproven || s.doubles(by, seen) || s.doublesArrival(by, seen) || s.rivals(by, seen) || s.undead(by, seen) || s.forgotStandby(by, seen) {
		return true
	}
	return s.outlivesClaim(seen) || s.forgotHandover(seen) || s.missedHandover(seen) || s.unheardLoss(by, seen) || seen.Epoch > d.Epoch && (d.Presence != Unknown || seen.Site == s.Site || slices.Contains(s.Registrars(seen.Name), s.Site))
}

func (t *txn) weighAll(c Enrol) (err error) {
	for _, seen := range c.Roll {
		t.recallGrant(seen)
		if t.recallDeletion(seen); !t.weigh(c.Site, seen) || t.forgotHandover(seen) && !t.recallHandover(seen.HandedOver) {
			err = fmt.Errorf("desktop %s is %w", seen.Name, ErrBusy)
		} else if t.forgotStandby(c.Site, seen) {
			t.recallStandby(c.Site, seen.Name)
		}
	}
	for _, seen := range c.Leads {
		if t.doubles(seen.Site, seen) && !t.noteDouble(seen) {
			err = fmt.Errorf("desktop %s is %w", seen.Name, ErrBusy)
		}
	}
	return err
}

// forgotStandby reports whether a site has a copy of one of this one's desktops, and would be told of neither its deletion nor its setbacks.
// The copy may be a twin's unless the desktop is in question.
func (s *State) forgotStandby(at cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	return seen.Standby && seen.ID == d.Spec.ID && d.Unproven != 0 && len(d.Twins) == 0 && !slices.Contains(d.Standbys, at)
}

// recallStandby has a site told what it has missed.
func (t *txn) recallStandby(at cluster.Site, name string) {
	_ = t.edit(name, func(d *Desktop) error {
		if d.spread(at); d.Rewound != 0 {
			d.tell(at)
		}
		if d.Deletion != nil || d.Presence == Deleted {
			t.recall(d, []cluster.Site{at})
		}
		return nil
	})
}

// weigh takes in one sighting. It reports false if that must wait for an attempt's verdict.
func (t *txn) weigh(by cluster.Site, seen Sighting) bool {
	d := t.Desktop(seen.Name)
	same, here := seen.ID == d.Spec.ID, seen.Site == t.Site && !seen.Deleted
	switch {
	case t.Stranded(d): // whose doubt has a question of its own
	case d.Attempt != nil && (seen.Epoch > d.Attempt.Epoch || d.Unproven != 0 && seen.Epoch > d.Unproven && !here):
		return false
	case d.Attempt != nil && d.Presence == Away && same && here && seen.Epoch == d.Attempt.Epoch: // it did arrive, whatever restored replicas may say
		return false
	case t.unheardLoss(by, seen):
		r := &t.Directory.Review
		_, missing := r.Missing[seen.Name]
		seen.Epoch, r.Again = d.Epoch+1, r.Again || !missing
		r.miss(seen)
	case t.doublesArrival(by, seen):
		return false
	case t.doubles(by, seen):
		return t.noteDouble(seen)
	case t.rivals(by, seen):
		return NoteTwin{seen}.apply(t) == nil
	case t.undead(by, seen):
		seen.ID = "" // so that its disk is set aside, with what has been written since
		t.surrender(seen)
	case d.Unproven == 0 || seen.Epoch <= d.Unproven || t.LostSites[seen.Site] && seen.Epoch <= d.Outranks:
		t.compare(seen)
	case same && here:
		if d.Held || seen.Epoch > d.Sighting().Epoch { // or it is news that this ledger has sent since
			t.outrank(seen)
		}
	case d.Presence == Deleted && (!same || seen.Deleted):
		t.compare(seen)
	case t.hearsay(by, seen):
		t.lift()
		t.noteRumour(seen)
	default:
		t.lift()
		t.surrender(seen)
	}
	return true
}

// compare takes in a sighting of a desktop that the ledger does not own.
func (t *txn) compare(seen Sighting) {
	d, r := t.Desktop(seen.Name), &t.Directory.Review
	known, missing := r.Missing[seen.Name]
	awaited := t.Claims[seen.Name].ID == seen.ID || d.Recovery != nil || d.Attempt != nil
	if missing && seen.Proven {
		r.Owned = with(r.Owned, seen.Name, seen)
	}
	switch {
	case seen.Epoch <= d.Sighting().Epoch || d.Presence == Resident:
	case seen.Site != t.Site || seen.Deleted:
		_ = Learn{seen}.apply(t) // refused for a desktop that is on its way, and so exists
	case !awaited && seen.Epoch > known.Epoch:
		t.lift()
		r.miss(seen)
		r.Again = r.Again || !missing
	}
}

// outrank makes the ledger's word on a desktop that has stayed later than what other sites have heard from its lost entries.
func (t *txn) outrank(seen Sighting) {
	t.lift()
	t.overrule(seen)
}

func (t *txn) overrule(seen Sighting) {
	_ = t.edit(seen.Name, func(d *Desktop) error {
		d.Unproven, d.Highest = seen.Epoch, max(d.Highest, seen.Epoch)+1
		if d.Outranks = d.Highest; d.Presence == Resident { // an earlier restore from the same backup has used the mark that lift gave it
			d.Rewound = max(d.Rewound, seen.Rewound)
			t.rewind(d)
		}
		t.announce(d)
		return nil
	})
}
