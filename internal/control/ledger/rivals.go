package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Restores can leave one desktop at two sites, and then neither epochs nor dates say which disk is wanted.
// So the site that finds such a twin holds its own copy. That gives way only to a disk which descends from it, or by an operator's choice (N6).

// A Rivalry is what a resident's record adds to its Twins. It is empty without them, but for Stood.
type Rivalry struct {
	// Rivalled keeps the desktop Held until its twins have gone.
	Rivalled bool `cbor:",omitempty"`

	// Stood is the branch on which the disk lay before it forked while it MayBeStale, and so with nothing written.
	Stood lineage.ID `cbor:",omitempty"`

	// Rivals are the twins whose sites have confirmed them. The slice is replaced, never changed.
	Rivals []Rival `cbor:",omitempty"`
}

// A Rival is a twin to which a desktop does not give way by itself.
type Rival struct {
	Site     cluster.Site
	Rivalled bool `cbor:",omitempty"` // there
	Loses    bool `cbor:",omitempty"` // an operator has chosen this site's copy over it

	User Tenant `cbor:",omitzero"` // as in its last Stance
}

// Rival returns the one at a site.
func (r *Rivalry) Rival(at cluster.Site) (Rival, bool) {
	if i := slices.IndexFunc(r.Rivals, func(r Rival) bool { return r.Site == at }); i >= 0 {
		return r.Rivals[i], true
	}
	return Rival{}, false
}

func (r *Rivalry) setRival(rival Rival) {
	r.Rivals = append(slices.DeleteFunc(slices.Clone(r.Rivals), func(r Rival) bool { return r.Site == rival.Site }), rival)
}

func (r *Rivalry) choose(chosen bool) {
	r.Rivals = slices.Clone(r.Rivals)
	for i := range r.Rivals {
		r.Rivals[i].Loses = chosen
	}
}

// UsableTwin returns where the twin is that may run while this copy is held.
func (s *State) UsableTwin(d *Desktop) (_ Sighting, ok bool) {
	for _, r := range d.Rivals {
		if twin, _ := d.Twin(r.Site); d.Rivalled && !r.Rivalled && !s.LostSites[r.Site] {
			return Sighting{Name: d.Name, ID: d.Spec.ID, Site: twin.Site, Epoch: twin.Epoch}, true
		}
	}
	return Sighting{}, false
}

// inQuestion reports whether another site may have the desktop, so that no end of a review, and no word, ends its hold.
func (d *Desktop) inQuestion() bool { return d.Rivalled || d.saidToHaveLeft() }

// ProvenEpoch leaves out the epochs that a desktop has taken while it was held.
func (d *Desktop) ProvenEpoch() cluster.Epoch {
	if d.Held {
		return d.Unproven
	}
	return d.Sighting().Epoch
}

// followRivals follows a record from one version to the next.
func (t *txn) followRivals(old, d *Desktop) {
	if t.Version < Version6 {
		return
	}
	d.Rivals = slices.DeleteFunc(slices.Clone(d.Rivals), func(r Rival) bool {
		_, ok := d.Twin(r.Site)
		return !ok
	})
	if d.Rivalled = d.Rivalled && len(d.Twins) > 0; d.Presence != Resident || !t.MayBeStale(d) {
		d.Stood = 0
	} else if d.Stood == 0 && d.Lineage.Tip() != old.Lineage.Tip() {
		d.Stood = old.Lineage.Tip()
	}
}

// doubles reports whether the site that answers a review has a resident too, and may not find that out by itself.
func (s *State) doubles(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	both := d.Presence == Resident && seen.ID == d.Spec.ID && seen.Site == by && !seen.Deleted
	return s.Version >= Version6 && both && (!seen.Defers || seen.Epoch >= d.ProvenEpoch())
}

// doublesArrival reports whether that site has a desktop that a restored ledger has on its way here, other than as the source of that very attempt.
func (s *State) doublesArrival(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	a := d.Attempt
	if s.Version < Version6 || d.Presence != Away || !a.Inbound() || a.Index > s.Directory.Review.Round || seen.ID != d.Spec.ID || seen.Site != by {
		return false
	}
	return seen.Claimed || seen.Leaving != 0 && (seen.Leaving != a.Epoch || by != a.From.Node.Site())
}

// noteDouble records a twin, and holds the desktop. One that is in use goes on until the twin's site has confirmed an earlier epoch, which may be the end of a cutover.
// It reports false if it must wait for an attempt's verdict.
func (t *txn) noteDouble(seen Sighting) bool {
	d := t.Desktop(seen.Name)
	later := seen.Epoch > d.ProvenEpoch()
	if _, known := d.Twin(seen.Site); !known && d.Attempt == nil && d.Unproven != 0 && seen.Epoch > d.Unproven && !t.Directory.Review.TwinsPossible {
		t.lift()
	}
	return t.editSettled(seen.Name, func(d *Desktop) error {
		d.addTwin(Twin{seen.Site, seen.Epoch, d.Unproven != 0})
		if later || t.MayBeStale(d) {
			d.hold()
		}
		if d.Rumour.Site == seen.Site && d.Rumour.Epoch <= seen.Epoch {
			d.Rumour = Sighting{}
		}
		return nil
	}) == nil
}

func (d *Desktop) hold() {
	d.Unproven = cmp.Or(d.Unproven, d.Sighting().Epoch)
	d.Held, d.Rivalled = true, true
}

// Confront is the word of a twin's site, from a fresh ledger that has no cutover of the desktop open.
type Confront struct {
	By cluster.Site
	Sighting
	Stance Stance `cbor:",omitzero"`
}

// A Stance is what a site adds about its own copy. A site in protocol version 5 gives none.
type Stance struct {
	Proven   cluster.Epoch // as ProvenEpoch
	Lineage  Lineage       `cbor:",omitempty"`
	Rivalled bool          `cbor:",omitempty"`
	Chosen   bool          `cbor:",omitempty"` // over the asker's

	// User is whom the copy admits, and Heard is whom the asker's did, as far as this site knows.
	User, Heard Tenant `cbor:",omitzero"`
}

// Stance returns a resident's, for a site that has a twin of it.
func (d *Desktop) Stance(to cluster.Site) Stance {
	rival, _ := d.Rival(to)
	return Stance{d.ProvenEpoch(), d.Lineage, d.Rivalled || d.Unmatched, rival.Loses, d.admitted(), rival.User}
}

func (Confront) needs() int { return Version6 }

// Owns reports whether that site has this very desktop.
func (c Confront) Owns(d *Desktop) bool { return c.Site == c.By && !c.Deleted && c.ID == d.Spec.ID }

// maySucceed reports whether the twin has gone on from the held copy's branch. Its epoch is the later too, so the two never give way to each other.
// Once an operator has been asked nothing else decides, since the twin may be giving way already.
func (c Confront) maySucceed(d *Desktop) bool {
	_, asked := d.Rival(c.By)
	return d.Rivalled && !asked && c.Stance.Proven > d.Unproven && c.Stance.Lineage.Has(cmp.Or(d.Stood, d.Lineage.Tip()))
}

// succeeds reports whether it has every write of the held copy.
func (c Confront) succeeds(d *Desktop) bool {
	at := d.Resumed.Position
	if at == (store.Position{}) || at == startOf(math.MaxInt64) { // no failover has read the disk
		at = startOf(d.Unproven + 1)
	}
	return c.maySucceed(d) && c.Stance.Lineage.Judge(cmp.Or(d.Stood, d.Lineage.Tip()), at) == lineage.Ancestor
}

// wins reports whether an operator has chosen the twin. If both were chosen at once, the sites' names decide.
// The choice counts only once the twin's site knows this copy's user, since it could not ask afterwards.
func (c Confront) wins(d *Desktop) bool {
	rival, _ := d.Rival(c.By)
	return c.Stance.Chosen && c.Stance.Heard == d.admitted() && (!rival.Loses || c.By < d.Site)
}

// Decides reports whether the word changes anything. SettleTwin says that the twin of a desktop which is not held has gone.
func (c Confront) Decides(s *State) bool {
	d := s.Desktop(c.Name)
	twin, ok := d.Twin(c.By)
	rival, known := d.Rival(c.By)
	switch {
	case !ok || d.Attempt != nil || s.Version < Version6:
		return false
	case known && s.LostSites[c.By] && twin.Epoch <= d.Unproven: // a later one becomes a rumour, which waits likewise
		return d.Rivalled && rival.Loses && !s.LostMayRun()
	case !c.Owns(d):
		return d.Rivalled
	case c.maySucceed(d) && d.Recovering(): // which has yet to read how far the disk had come
		return c.succeeds(d)
	}
	return !known || rival.Rivalled != c.Stance.Rivalled || rival.User != c.Stance.User || !d.Rivalled && !c.Stance.Rivalled || c.wins(d)
}

func (c Confront) apply(t *txn) error {
	if !c.Decides(t.State) {
		return ErrStale
	}
	d := t.Desktop(c.Name)
	twin, _ := d.Twin(c.By)
	switch {
	case !c.Owns(d):
		return t.outlive(twin, c.Sighting)
	case c.succeeds(d):
		if c.Epoch = c.Stance.Proven; t.Directory.Review.TwinsPossible {
			t.liftFor(twin)
		}
		t.surrenderFor(c.Sighting, fmt.Sprintf("site %s has it, with all that this site's disk had", c.By))
		return nil
	case c.wins(d):
		c.Epoch = max(c.Stance.Proven, d.ProvenEpoch()) + 1 // which is news to every site that has heard of either
		t.surrenderFor(c.Sighting, fmt.Sprintf("an operator has chosen the copy at site %s", c.By))
		return nil
	}
	return t.edit(c.Name, func(d *Desktop) error {
		rival, known := d.Rival(c.By)
		if !known {
			t.note(Event{Action: "desktop.contested", Subject: d.Name, Detail: fmt.Sprintf("site %s has it too", c.By)})
		}
		d.addTwin(Twin{Site: c.By, Epoch: c.Stance.Proven})
		heard := Rival{c.By, c.Stance.Rivalled, rival.Loses, c.Stance.User}
		if heard.Loses && heard.User != rival.User {
			t.matchUser(d, heard)
		}
		if d.setRival(heard); !c.Stance.Rivalled || d.Unmatched {
			d.hold()
		}
		return nil
	})
}

// outlive follows the word that a held desktop's twin has gone. One that was later, and has not given way to this, is pursued like any rumour (N10).
func (t *txn) outlive(twin Twin, seen Sighting) error {
	was := t.Desktop(seen.Name)
	rival, confirmed := was.Rival(twin.Site)
	if seen.Epoch < twin.Epoch {
		seen = Sighting{Name: was.Name, ID: was.Spec.ID, Site: twin.Site, Epoch: twin.Epoch}
	}
	same := seen.ID == was.Spec.ID
	defer t.releaseUnbound()
	return t.edit(seen.Name, func(d *Desktop) error {
		if d.dropTwin(twin.Site); d.Contested == twin.Site {
			d.Contested = ""
		}
		switch erasedTwin := same && seen.Deleted && !seen.Sole && confirmed; {
		case same && !seen.Deleted && seen.Site != t.Site && seen.Site != twin.Site && !t.Vanished(seen.Site):
			d.addTwin(Twin{seen.Site, seen.Epoch, twin.Fresh})
			return nil
		case erasedTwin && d.InUse():
			t.halt(d, fmt.Sprintf("site %s has erased its twin", twin.Site))
		case !erasedTwin && seen.Epoch > d.Unproven && (seen.Site != t.Site || seen.Deleted):
			if seen.Epoch > d.Rumour.Epoch {
				d.Rumour = seen
			}
			return nil
		}
		if confirmed && t.LostSites[twin.Site] { // whose last word may not have been heard
			t.dismissUser(d, twin.Site)
		} else if confirmed && !rival.Loses {
			t.matchUser(d, rival)
		}
		if confirmed { // the standbys may have the other's checkpoints
			t.rewind(d)
		}
		if confirmed || d.Unmatched || seen.Epoch > d.Unproven { // or it was a record of this desktop's own past
			t.prevail(d, Twin{Site: twin.Site, Epoch: seen.Epoch})
		}
		if len(d.Twins) == 0 && !d.saidToHaveLeft() && t.Directory.Review.Round == 0 {
			t.prove(d)
		}
		return nil
	})
}

// LeftForLost returns the lost site for which a held resident had left, or at which its twin was. Only an operator may say what replaces that site's desktop.
func (s *State) LeftForLost(d *Desktop) (_ cluster.Site, ok bool) {
	for _, r := range d.Rivals {
		if d.Rivalled && !r.Loses && s.LostSites[r.Site] {
			return r.Site, true
		}
	}
	return d.Rumour.Site, s.Version >= Version6 && d.Presence == Resident && d.saidToHaveLeft() && s.LostSites[d.Rumour.Site]
}

// ErrNoRival refuses a choice for which there is no occasion.
var ErrNoRival = errors.New("has no other copy to choose from")

// Choose is an operator's word that the copy at Site goes on. That is this site, or the lost one for which the desktop had left.
type Choose struct {
	Name string
	Site cluster.Site
}

func (Choose) needs() int { return Version6 }

func (c Choose) apply(t *txn) error {
	d := t.Desktop(c.Name)
	lost, left := t.LeftForLost(d)
	if left && c.Site == lost && d.Attempt == nil {
		seen := Sighting{Name: d.Name, ID: d.Spec.ID, Site: lost, Epoch: max(d.Rumour.Epoch, d.Unproven+1), Setbacks: d.Rumour.Setbacks}
		t.surrenderFor(seen, fmt.Sprintf("an operator has chosen to recover it as it was at site %s", lost))
		return nil
	}
	return t.editSettled(c.Name, func(d *Desktop) error {
		if c.Site != t.Site || !left && len(d.Rivals) == 0 {
			return fmt.Errorf("desktop %s at site %s %w", d.Name, t.Site, ErrNoRival)
		}
		if left {
			t.dismissUser(d, lost)
		}
		for _, rival := range d.Rivals {
			if !rival.Loses {
				t.matchUser(d, rival)
			}
		}
		if d.choose(true); t.LostSites[d.Rumour.Site] { // so that it claims the name, as a recovery does
			d.Rumour.Site = Nowhere
		}
		return nil
	})
}

// errIfUnchosen says what an operator must choose between before a held desktop can go on, if anything.
func (s *State) errIfUnchosen(d *Desktop) error {
	const advice = "see 'driftdesk desktop choose'"
	if lost, left := s.LeftForLost(d); left {
		return fmt.Errorf("desktop %s at site %s %w: it had left for site %s, which is lost: %s", d.Name, s.Site, ErrUnchosen, lost, advice)
	} else if d.Rivalled && len(d.Rivals) > 0 && !d.Rivals[0].Loses {
		return fmt.Errorf("desktop %s at site %s %w: site %s has it too: %s", d.Name, s.Site, ErrUnchosen, d.Rivals[0].Site, advice)
	}
	return nil
}

// ErrDisputed is ErrIfDisputed's.
var ErrDisputed = errors.New("keeps its user until an operator chooses")

// ErrIfDisputed refuses to give one copy to another user, since the choice of either would then leave the desktop to nobody.
func (d *Desktop) ErrIfDisputed() error {
	if i := slices.IndexFunc(d.Rivals, func(r Rival) bool { return !r.Loses }); i >= 0 {
		return fmt.Errorf("desktop %s %w, since site %s has it too: see 'driftdesk desktop choose', or shut its user out with 'driftdesk token revoke'", d.Name, ErrDisputed, d.Rivals[i].Site)
	}
	return nil
}

// ErrUnchosen refuses what would take a choice between two copies from the operator.
var ErrUnchosen = errors.New("is held until an operator chooses")
