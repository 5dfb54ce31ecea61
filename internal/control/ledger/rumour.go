package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Only the site at which a desktop is placed can say that it is there, since that site may have been restored too.
// Any other word that a review brings is a rumour, which is pursued until that site has confirmed it or said what became of the desktop (N10).

// Rumoured returns where a desktop is said to be, if that is yet to be confirmed. A resident is held meanwhile.
func (s *State) Rumoured(d *Desktop) (_ Sighting, ok bool) {
	if d.Presence == Away {
		return d.Rumour, d.Rumour.Epoch != 0 && d.Rumour.Epoch == d.Epoch && d.Site != s.Site && !s.Vanished(d.Site)
	}
	return d.Rumour, d.saidToHaveLeft()
}

func (d *Desktop) saidToHaveLeft() bool { return d.Held && d.Rumour.Epoch > d.Unproven }

// Reclaims reports whether the site asks the name's registrar for a resident that had left it, and has been lost since.
func (s *State) Reclaims(d *Desktop) bool {
	return d.Presence == Resident && d.saidToHaveLeft() && d.Rumour.Site == Nowhere && s.Directory.Review.Round == 0
}

// hearsay reports whether a site's answer places a resident at some other site. If that is lost, an operator answers for it.
func (s *State) hearsay(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	return s.Version >= Version5 && d.Presence == Resident && seen.ID == d.Spec.ID && seen.Site != by && !seen.Deleted && (!s.LostSites[seen.Site] || s.Version >= Version6)
}

func (t *txn) noteRumour(seen Sighting) {
	_ = t.edit(seen.Name, func(d *Desktop) error {
		if seen.Epoch > d.Rumour.Epoch {
			d.Rumour, d.Held = seen, true
		}
		return nil
	})
}

// Unowned returns the ledger's sightings at a site that a part of that site's roll has not caught up with.
// The part begins after the given name, and goes to the last of all unless it is full.
func (s *State) Unowned(at cluster.Site, roll []Sighting, after string, full bool) (unowned []Sighting) {
	answers := map[string]Sighting{}
	for _, seen := range roll {
		answers[seen.Name] = seen
	}
	for _, name := range s.matching(func(d *Desktop) bool {
		covered := d.Name > after && (!full || d.Name <= roll[len(roll)-1].Name)
		granting := slices.Contains(d.Tell, at)
		return s.Version >= Version5 && covered && d.Presence == Away && d.Site == at && !granting
	}) {
		switch seen, answer := s.Desktop(name).Sighting(), answers[name]; {
		case seen.Epoch == answer.Epoch && answer.Site != at && !answer.Deleted: // two histories have used the epoch, and only a higher one is news to that site
			seen.Epoch++
			fallthrough
		case seen.Epoch > answer.Epoch:
			unowned = append(unowned, seen)
		}
	}
	return unowned
}

// placeElsewhere records a sighting of a desktop that is away, and has it pursued.
func (t *txn) placeElsewhere(seen Sighting) {
	_ = t.edit(seen.Name, func(d *Desktop) error {
		if d.Presence == Resident || d.learn(seen) != nil || d.Epoch != seen.Epoch {
			return ErrStale
		}
		d.Rumour = seen
		return nil
	})
}

// Pursue is the word of the site that a rumour names, or of the name's registrar if it names none.
type Pursue struct {
	By cluster.Site
	Sighting
}

func (Pursue) needs() int { return Version5 }

// Decides reports whether the word changes anything.
func (c Pursue) Decides(s *State) bool {
	d := s.Desktop(c.Name)
	rumour, ok := s.Rumoured(d)
	switch {
	case !ok || d.Attempt != nil:
		return false
	case d.Presence == Deleted || s.LostSites[rumour.Site] && s.Version < Version6:
		return true
	case s.Vanished(rumour.Site): // which only a grant undoes
		return c.Epoch > rumour.Epoch && (c.Site != s.Site || c.Deleted)
	}
	namesake := c.Site == c.By && c.ID != rumour.ID && !c.Deleted
	return c.By == rumour.Site && (c.Epoch >= rumour.Epoch || namesake)
}

func (c Pursue) apply(t *txn) error {
	if !c.Decides(t.State) {
		return ErrStale
	}
	d := t.Desktop(c.Name)
	seen, leadsOn := c.Sighting, c.Epoch > d.Rumour.Epoch && c.Site != c.By
	if c.Epoch < d.Rumour.Epoch {
		seen = d.Rumour
	}
	switch here := seen.Site == t.Site && !seen.Deleted; {
	case d.Presence == Away:
		return t.edit(c.Name, func(d *Desktop) error {
			if d.Rumour = (Sighting{}); here {
				return nil
			} else if leadsOn {
				d.Rumour = seen
			}
			return d.learn(seen)
		})
	case here && seen.ID == d.Spec.ID && d.Presence == Resident:
		t.reclaim(seen)
	case here:
		t.surrender(d.Rumour)
	case leadsOn && t.hearsay(c.By, seen):
		t.noteRumour(seen)
	case t.doubles(c.By, c.Sighting):
		t.noteDouble(c.Sighting)
		return t.edit(c.Name, func(d *Desktop) error {
			d.Rumour = Sighting{}
			return nil
		})
	default:
		t.surrender(seen)
	}
	return nil
}

// reclaim lets a resident go on that had left in entries which were lost, since no site has it now.
func (t *txn) reclaim(seen Sighting) {
	rumour := t.Desktop(seen.Name).Rumour
	seen.Site = t.Site
	seen.merge(rumour.Setbacks)
	t.recallDeletion(seen)
	for _, seen.HandedOver = range []Revocation{rumour.HandedOver, seen.HandedOver} {
		if t.forgotHandover(seen) {
			t.recallHandover(seen.HandedOver)
		}
	}
	t.overrule(seen)
	_ = t.edit(seen.Name, func(d *Desktop) error {
		if t.Directory.Review.Round == 0 && !d.Rivalled {
			t.prove(d)
		}
		t.tellAll(d)
		return nil
	})
	t.note(Event{Action: "desktop.prevailed", Subject: seen.Name, Detail: "it had left this site, for one that has lost it"})
}

// Seek is another site's word that a desktop is here, of which the ledger has no such record.
// It begins a review that holds nothing, and that ends by saying where the desktop is, or that it is lost.
type Seek struct{ Sighting }

func (Seek) needs() int { return Version5 }

// IsNews reports whether the command would change anything.
func (c Seek) IsNews(s *State) bool {
	d := s.Desktop(c.Name)
	_, claimed := s.Claims[c.Name]
	lacked := d.Presence != Resident && !d.Held && !claimed && d.Attempt == nil && d.Recovery == nil
	return s.Version >= Version5 && lacked && c.Site == s.Site && !c.Deleted && c.Epoch > d.Sighting().Epoch && len(s.Directory.Awaited) == 0
}

func (c Seek) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return ErrStale
	}
	t.seek(c.Sighting)
	return nil
}

// seek has a review account for a desktop that was last seen here. If one is under way, the sites that have answered it are asked again.
func (t *txn) seek(seen Sighting) {
	r := &t.Directory.Review
	if r.Round != 0 {
		r.miss(seen)
		r.Again = true
		return
	}
	*r = Review{Round: t.Index, Vouched: true, Seeking: true}
	r.miss(seen)
	t.startNameSync()
}

// account says what became of a desktop that was last seen here, and that the ledger lacks.
// A site that has it in an earlier epoch has it from a restore which undid the later ones, and is told to outrank those.
func (t *txn) account(missing, owned Sighting) {
	if owned.Epoch == 0 {
		t.disown(missing, "it was at this site in entries that the ledger has lost")
	} else if t.lacks(missing) {
		owned.Epoch = missing.Epoch + 1
		t.placeElsewhere(owned)
	}
}

// unheardLoss reports whether a registrar places a desktop here that the ledger has had as lost since a backup. It would grant no claim, so the site accounts for the desktop again.
func (s *State) unheardLoss(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	lost := d.Presence == Away && d.Site == Nowhere && d.Attempt == nil && d.Recovery == nil && !slices.Contains(d.Tell, by)
	here := seen.ID == d.Spec.ID && seen.Site == s.Site && !seen.Deleted && seen.Epoch <= d.Epoch
	return s.Version >= Version6 && lost && here && slices.Contains(s.Registrars(seen.Name), by)
}
