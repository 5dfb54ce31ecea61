package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A grant reads like any other news that a desktop is at this site, and a ledger that has gone back cannot tell what became of its claims.
// So nothing that is done about a name erases a desktop, and no ID is given to a second one (N12).

// Sighting returns what the grant says of its desktop, to the site that it was sent to.
func (c Grant) Sighting(to cluster.Site) Sighting {
	return Sighting{Name: c.Name, ID: c.ID, Site: to, Epoch: c.Epoch, Setbacks: Setbacks{Trashed: c.Trashed}, HandedOver: c.HandedOver}
}

// Asked reports whether the ledger has a record of asking for the name, for this very desktop. One that has granted it to itself has.
func (c Grant) Asked(s *State) bool {
	d := s.Desktop(c.Name)
	recovering := d.Spec.ID == c.ID && (s.Orphaned(d) || s.Reclaims(d))
	return recovering || s.Claims[c.Name].ID == c.ID || s.Refused[c.Name] == c.ID || c.By == s.Site
}

// seekUnasked accounts for a desktop that another site places here. That site repeats itself until the ledger knows better.
func (t *txn) seekUnasked(seen Sighting) error {
	d := t.Desktop(seen.Name)
	misplaced := t.misplaced(d) && d.Epoch == seen.Epoch && len(t.Directory.Awaited) == 0
	if !misplaced && !(Seek{seen}).IsNews(t.State) {
		return ErrStale
	}
	t.seek(seen)
	return nil
}

// noteRefusal follows the end of a claim. A repeat of one that was refused may still be on its way, and be granted.
func (t *txn) noteRefusal(c Grant) {
	if delete(t.Refused, c.Name); c.Epoch == 0 && t.Version >= Version7 {
		t.Refused = with(t.Refused, c.Name, c.ID)
	}
}

// giveBack frees a name that was granted in vain. From Version7 the news names no desktop, so a site that has a copy after all sets it aside.
func (t *txn) giveBack(d *Desktop, c Grant) {
	if d.Spec.ID, d.Highest = c.ID, max(d.Highest, c.Epoch); t.Version >= Version7 {
		d.Spec.ID = ""
		t.spend(c.Name, c.ID)
	}
	t.bury(d)
}

// outlivesClaim reports whether an answer to a review shows that a desktop which waits for its name has existed.
func (s *State) outlivesClaim(seen Sighting) bool {
	claim, claimed := s.Claims[seen.Name]
	return s.Version >= Version7 && claimed && claim.ID == seen.ID && seen.Epoch != 0 && (seen.Standby || seen.Site != s.Site || seen.Deleted)
}

// recallGrant drops such a claim, which would make a blank desktop with the real one's ID.
func (t *txn) recallGrant(seen Sighting) {
	if !t.outlivesClaim(seen) {
		return
	}
	t.countClaim(t.Claims[seen.Name], -1)
	delete(t.Claims, seen.Name)
	_ = t.edit(seen.Name, func(d *Desktop) error {
		d.Tell = without(d.Tell, t.Site)
		return nil
	})
	if seen.Site == t.Site && !seen.Deleted {
		t.lift()
		t.seek(seen)
	}
}

func (t *txn) spend(name, id string) {
	if t.Version >= Version7 && id != "" && !slices.Contains(t.SpentIDs[name], id) {
		t.SpentIDs = with(t.SpentIDs, name, append(t.SpentIDs[name], id))
	}
}

// ErrIfSpent refuses an ID that an earlier desktop of the name has had. That one's erasure would reach the new one's copies, and its copies would pass for the new one's.
func (s *State) ErrIfSpent(name, id string) error {
	d := s.Desktop(name)
	_, erasing := s.Erasure(name, id)
	spent := d.Presence == Deleted
	if d.Spec.ID != id {
		spent = erasing || d.Grave(id).Deleted || slices.Contains(s.SpentIDs[name], id)
	}
	if !spent {
		return nil
	}
	return fmt.Errorf("the name %s %w: its desktop has been erased, and only a new order creates another", name, ErrOvertaken)
}
