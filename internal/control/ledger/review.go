package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Nowhere stands for a site in the sighting of a desktop that its own site's ledger has forgotten, or whose replicas are all lost. Such a desktop is lost, as with a site (R2).
const Nowhere cluster.Site = "(forgotten)"

// A Review is a name sync in which a ledger that may be old compares all its records with those of every other site (N4).
// That is one that was forced, or most of whose voters have restarted together, and so may have been restored.
type Review struct {
	Round uint64 // tells its answers from those to an earlier one; zero while there is none
	Old   bool   `cbor:",omitempty"` // the ledger is known to have lost entries, and its epochs have been lifted

	// Partial means that some nodes ran on through the restart, so that a desktop which has its process may be stale too.
	Partial bool `cbor:",omitempty"`

	// Wary means that some site has yet to answer any review in protocol version 3, so that any resident may have a twin (N6).
	Wary bool `cbor:",omitempty"`

	// Seeking means that it was begun only to account for a desktop that is Missing, and has questioned no resident (N10).
	Seeking bool `cbor:",omitempty"`

	// Vouched is the witnesses' word that nothing has left in lost entries (W3), and before Version5 an operator's. It ends the hold of a ledger that is not Old.
	Vouched bool `cbor:",omitempty"`

	// Excused is an operator's word that the site was not restored. Its desktops run, and stay held.
	Excused bool `cbor:",omitempty"`

	// Contradicted means that something has shown what the site has lost, such as a serial that the ledger does not know. No word outweighs that.
	Contradicted bool `cbor:",omitempty"`

	// Copied means that two of some desktop's replicas have come back as copies of their files, which no such word outweighs.
	Copied bool `cbor:",omitempty"`

	// Missing has the latest sighting here of each desktop that the ledger lacks.
	// A site that had answered before one was added may know better, so all are asked Again.
	Missing map[string]Sighting `cbor:",omitempty"`
	Again   bool                `cbor:",omitempty"`

	// Owned has the Proven sightings of those names at other sites.
	Owned map[string]Sighting `cbor:",omitempty"`
}

// Vanished reports whether a desktop that was last seen at the site is lost.
func (s *State) Vanished(at cluster.Site) bool {
	return s.LostSites[at] || at == Nowhere && s.Guarded()
}

// Forgotten reports whether the ledger has any desktop as last seen Nowhere.
func (s *State) Forgotten() bool { return s.forgotten > 0 }

// ErrIfHeld says why no other site may be told of a desktop, or sent it, for now.
func (s *State) ErrIfHeld(d *Desktop) error {
	if !d.Held {
		return s.ErrIfSuspended(d)
	}
	if err := s.errIfUnchosen(d); err != nil {
		return err
	}
	awaited := s.Directory.Awaited
	switch {
	case d.Rivalled:
		awaited = []cluster.Site{d.Twins[0].Site}
	case s.Reclaims(d):
		awaited = []cluster.Site{s.Registrar(d.Name)}
	case len(awaited) == 0:
		awaited = []cluster.Site{d.Rumour.Site}
	}
	return fmt.Errorf("site %s has restarted, and waits for %s to confirm that it still owns the desktop", s.Site, prose.Enumerate(awaited))
}

// Holding returns the names of the desktops that are Held.
func (s *State) Holding() []string { return s.matching(func(d *Desktop) bool { return d.Held }) }

// Discredited reports whether there is a sign of a restore, so that only every site's answer will do.
func (r Review) Discredited() bool { return r.Copied || r.Contradicted }

// MayBeStale reports whether a desktop may have left, or its tokens ended, in entries that were lost. It then does not boot, and lets no user in (N5, N7).
func (s *State) MayBeStale(d *Desktop) bool {
	r := s.Directory.Review
	cleared := r.Excused || r.Vouched && len(s.awaited(d.Bound)) == 0
	return d.Held && (!cleared || r.Discredited() || s.Version < Version5 || d.inQuestion())
}

// Stilled reports whether a desktop that has started must stand still, with its memory, since it MayBeStale.
func (s *State) Stilled(d *Desktop) bool {
	return (s.Directory.Review.Partial || d.Lingering == d.Epoch || d.inQuestion()) && d.Started && !d.Stopped && s.MayBeStale(d)
}

// ErrIfMayBeStale says why a desktop that is due to run must wait for other sites, if it must.
func (s *State) ErrIfMayBeStale(d *Desktop) error {
	switch {
	case d.Presence != Resident || d.Started && !s.Stilled(d) || d.Stopped:
	case s.MayBeStale(d):
		return s.ErrIfHeld(d)
	case d.Provisional != nil:
		return errProvisional
	case d.Unmatched && len(d.Twins) > 0:
		return d.errUnmatched()
	}
	return nil
}

// ErrIfDiskMayBeStale is ErrIfMayBeStale for a desktop's disk, which an operator can open while it is stopped too.
func (s *State) ErrIfDiskMayBeStale(d *Desktop) error {
	switch {
	case !d.Stopped:
	case s.MayBeStale(d):
		return s.ErrIfHeld(d)
	case d.Provisional != nil:
		return errProvisional
	case d.Unmatched && len(d.Twins) > 0:
		return d.errUnmatched()
	}
	return s.ErrIfMayBeStale(d)
}

// Unconfirmed reports whether a review has yet to show that the ledger knows all that became of its desktops and names.
// That takes the witnesses' word or else every site's, since one that was cut off may have told no other what it has.
func (s *State) Unconfirmed() bool {
	r := s.Directory.Review
	return r.Round != 0 && (r.Old || !r.Vouched)
}

// Vouch is an operator's word that the restart which began the review of Round was no restore (N5).
type Vouch struct{ Round uint64 }

func (Vouch) needs() int { return GuardedSince }

func (c Vouch) apply(t *txn) error {
	r := &t.Directory.Review
	if r.Round == 0 {
		return nil
	} else if r.Round != c.Round || !t.TakesWord() {
		return fmt.Errorf("the review of site %s %w: look at it again before you repeat the order", t.Site, ErrOvertaken)
	}
	if t.Version >= Version5 {
		r.Excused = true
		t.touchHeld()
		return nil
	}
	r.Vouched = true
	t.editAll(func(d *Desktop) bool { return d.Held }, func(d *Desktop) { d.Held = false })
	return nil
}

// TakesWord reports whether a Vouch would count. A ledger that was only forced is Old, and may yet have lost nothing.
func (s *State) TakesWord() bool {
	r := s.Directory.Review
	return !r.Discredited() && (!r.Old || s.Version >= Version5)
}

// touchHeld has the hosts of held desktops look at them again.
func (t *txn) touchHeld() {
	t.changed = append(t.changed, t.Holding()...)
	t.editAll(func(d *Desktop) bool { return d.Stood != 0 && !t.MayBeStale(d) }, func(d *Desktop) { d.Stood = 0 })
}

// distrust follows a sign that the site was restored. Its files may only have been moved, so that is no proof, and no epoch is lifted.
func (t *txn) distrust() {
	t.reprieveAll(func(*Desktop) bool { return true })
	t.distrustUnwitnessed()
	if r := &t.Directory.Review; r.Round != 0 {
		r.Copied, r.Vouched = true, false
		t.editAll(func(d *Desktop) bool { return d.Unproven != 0 && !d.Held }, func(d *Desktop) { d.Held = true })
	}
}

// suspect notes the epoch in which the ledger has each of its desktops, before it takes any other, and begins a review.
func (t *txn) suspect() {
	t.editAll(func(d *Desktop) bool { return len(d.Rivals) > 0 }, func(d *Desktop) { d.choose(false) }) // a choice may be from a backup
	t.editAll(func(d *Desktop) bool { return !d.Assigned.IsZero() && d.UserUnproven == 0 }, func(d *Desktop) { d.UserUnproven = d.Unproven })
	t.editAll(func(d *Desktop) bool { return d.Presence == Resident && !d.Held }, func(d *Desktop) {
		if d.Unproven == 0 && d.UserUnproven == 0 {
			d.UserUnproven = d.Sighting().Epoch
		}
		d.Unproven, d.Held = d.Sighting().Epoch, true
	})
	t.editAll(func(d *Desktop) bool { return len(t.Witnessing.Witnesses) > 0 && t.leavingFor(d) != "" }, t.withhold) // a copy of the ledger may go on from the same serial
	t.beginEra()
	r := &t.Directory.Review
	r.Round, r.Vouched, r.Excused, r.Seeking = max(t.Index, r.Round+1), false, false, false
	for _, name := range t.matching(t.misplaced) {
		r.miss(t.Desktop(name).Sighting())
	}
}

// misplaced reports whether a record has a desktop at this site that is neither here nor coming. A name sync leaves that of one which the ledger has lost.
func (s *State) misplaced(d *Desktop) bool {
	_, claimed := s.Claims[d.Name]
	return d.Presence == Away && d.Site == s.Site && !claimed && d.Attempt == nil && d.Recovery == nil && len(d.Tell) == 0
}

func (r *Review) miss(seen Sighting) {
	if r.Missing == nil {
		r.Missing = map[string]Sighting{}
	}
	if seen.Epoch > r.Missing[seen.Name].Epoch {
		r.Missing[seen.Name] = seen
	}
}

// reviewRestarted follows a restart of most of the site's voters. A desktop that is held is compared with an epoch from before its failover already.
func (t *txn) reviewRestarted(partial bool) {
	t.Directory.Review.Partial = t.Directory.Review.Partial || partial
	failingOver := t.matching(func(d *Desktop) bool { return d.Recovering() && !d.Held })
	t.suspect()
	t.editAll(func(d *Desktop) bool { return slices.Contains(failingOver, d.Name) }, t.repeatFailover)
	t.editAll(func(d *Desktop) bool { return t.Version >= Version5 && d.Held && d.Started }, func(d *Desktop) { d.Lingering = d.Epoch })
	t.noteUnwitnessed()
	t.reprieveAll(func(*Desktop) bool { return len(t.Directory.Sites) == 1 }) // no other site can tell a restore from a power cut
	t.startNameSync()
}

// questionArrival is suspect for a desktop that was on its way from another site as the review began. It may have come and gone in entries that were lost.
func (t *txn) questionArrival(d *Desktop, a *Attempt) {
	r := t.Directory.Review
	if r.Round != 0 && a.Index <= r.Round && a.From.Node.Site() != t.Site {
		d.Unproven, d.UserUnproven, d.Held = d.Epoch, d.Epoch, t.Unconfirmed()
	}
}

// repeatFailover takes a new epoch for one that is under way, since a lost entry may have booted its own.
func (t *txn) repeatFailover(d *Desktop) {
	d.renew(t.Index)
	d.Overlap = d.Epoch
}

// beforeReboot takes the failover out of the epoch of a resident that has yet to boot after its host's restart. For any other it returns zero.
func (d *Desktop) beforeReboot(epoch cluster.Epoch) cluster.Epoch {
	if d.Started || !d.Outage.Rebooted {
		return 0
	}
	return max(epoch, 2) - 1
}

// reviewUpgraded begins the review that a ledger could not hold if it was restored or forced in an earlier version.
// An upgrade to version 3 waited for no other site, and so held nothing. The boot after a restore has taken an epoch already, so that one is not proof either.
// Only a desktop whose host has just restarted is in question, but any may have a twin.
func (t *txn) reviewUpgraded() {
	t.suspect()
	t.editAll(func(d *Desktop) bool { return d.Held }, func(d *Desktop) {
		d.Unproven = d.beforeReboot(d.Unproven)
		d.Held = d.Unproven != 0 && t.Version >= Version5
	})
	t.Directory.Review.Vouched, t.Directory.Review.Wary = t.Version < Version5, true
	t.startNameSync()
}

// reviewWith asks sites that are new to the ledger whether they have twins of its desktops, and holds nothing.
// A site that was restored with its roster from before they formed has ended its review without them.
func (t *txn) reviewWith(sites []cluster.Site) {
	if t.Guarded() && len(sites) > 0 && len(t.matching(func(d *Desktop) bool { return d.Presence == Resident })) > 0 {
		t.Directory.Review, t.Directory.Awaited = Review{Round: t.Index, Vouched: true, Wary: true}, sites
	}
}

// lift follows the proof that entries were lost, which may have used any of the next epochs.
func (t *txn) lift() {
	if t.Directory.Review.Contradicted = t.Version >= Version5; t.Directory.Review.Old {
		return
	}
	t.Directory.Review.Old = true
	t.editAll(func(*Desktop) bool { return true }, func(d *Desktop) {
		d.Highest, d.Held, d.Stale = d.Highest+epochLead, d.Unproven != 0, d.Former
		if d.Presence == Resident && !d.Started && d.Attempt == nil {
			d.renew(t.Index)
		} else if d.Presence == Away && d.Attempt == nil && d.Recovery == nil {
			t.fenceKeeper(d)
		}
		if d.Presence == Resident { // its disk was most likely restored with the ledger
			t.rewind(d)
			t.reprieve(d)
		}
		if d.Save != nil && !d.Dozing() && d.Attempt == nil { // Z4
			t.forfeit(d, "its site's ledger had gone back, and it may have woken meanwhile")
		}
	})
}

// Outdated is a node's word that its replica was last written in a Term that the ledger has not reached, as when only the ledgers were restored.
type Outdated struct {
	Name, ID string
	Term     store.Term
}

func (Outdated) needs() int { return GuardedSince }

func (c Outdated) apply(t *txn) error {
	if d := t.Desktop(c.Name); d.Spec.ID != c.ID || d.Attempt != nil {
		return ErrStale
	}
	reviewing := t.Directory.Review.Round != 0 && !t.Directory.Review.Wary && !t.Directory.Review.Seeking
	if !reviewing {
		t.suspect()
	}
	t.lift()
	err := t.edit(c.Name, func(d *Desktop) error {
		switch d.Highest = max(d.Highest, c.Term.Epoch); {
		case d.Presence == Resident && d.Epoch <= c.Term.Epoch:
			d.renew(t.Index)
		case d.Presence == Away && d.Epoch < c.Term.Epoch: // it may have come here since, and this be its only disk
			d.Stale = slices.Concat(d.Stale, d.Copies())
			d.vacate()
		}
		return nil
	})
	if !reviewing {
		t.startNameSync()
	}
	return err
}

// Concerns reports whether a sighting from a site's answer to a review is worth a place in the ledger.
func (s *State) Concerns(by cluster.Site, seen Sighting) bool {
	d := s.Desktop(seen.Name)
	if _, missing := s.Directory.Review.Missing[seen.Name]; missing || d.Unproven != 0 && seen.Epoch > d.Unproven || s.doubles(by, seen) || s.doublesArrival(by, seen) || s.rivals(by, seen) || s.undead(by, seen) || s.forgotStandby(by, seen) {
		return true
	}
	return s.forgotHandover(seen) || s.missedHandover(seen) || s.unheardLoss(by, seen) || seen.Epoch > d.Epoch && (d.Presence != Unknown || seen.Site == s.Site || slices.Contains(s.Registrars(seen.Name), s.Site))
}

func (t *txn) weighAll(c Enrol) (err error) {
	for _, seen := range c.Roll {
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

// surrender gives up a desktop that had left, or ended, in entries that were lost. Its nodes set its disk aside, unless it was erased here.
func (t *txn) surrender(seen Sighting) {
	t.surrenderFor(seen, fmt.Sprintf("this site's copy was stale, since site %s had the name in epoch %d", seen.Site, seen.Epoch))
}

func (t *txn) surrenderFor(seen Sighting, cause string) {
	old := t.Desktop(seen.Name)
	if seen.Deleted && seen.Site != t.Site {
		seen.ID = "" // it may have been a stale twin that was erased
	}
	if !seen.Deleted && seen.ID == old.Spec.ID { // what was ordered here since was not for the real one
		t.amend(seen.Name, seen.ID, func(e *Erasure) { e.Sites = nil })
	}
	_ = t.edit(seen.Name, func(d *Desktop) error {
		t.letGo(d, seen)
		return nil
	})
	t.note(Event{Action: "desktop.surrendered", Subject: seen.Name, Detail: cause})
	if t.compare(seen); old.saidToHaveLeft() && old.Rumour.Epoch > seen.Epoch {
		t.placeElsewhere(old.Rumour)
	}
}

// letGo makes a record ready to learn the sighting, and has every node set its copy aside.
func (t *txn) letGo(d *Desktop, seen Sighting) {
	d.Stale, d.Doubted, d.Unmatched = slices.Concat(d.Former, d.Copies()), time.Time{}, false
	d.Rumour, d.Outlived = Sighting{}, ""
	d.vacate()
	d.Presence, d.Site, d.Epoch, d.Outranks, d.Purged = Away, seen.Site, 0, 0, 0
	d.Term, d.Attempt, d.Tell, d.History = store.Term{Epoch: max(d.Highest, seen.Epoch), Index: t.Index}, nil, nil, History{}
}

// reviewed follows a site's answer, and ends the review after the last.
func (t *txn) reviewed() {
	dir := &t.Directory
	t.releaseUnbound()
	if r := &dir.Review; len(dir.Awaited) == 0 && r.Again {
		r.Round, r.Again = r.Round+1, false
		t.startNameSync()
	} else if len(dir.Awaited) == 0 {
		missing, owned := r.Missing, r.Owned
		*r = Review{}
		t.leaveGap()
		t.editAll(func(d *Desktop) bool {
			return (d.Unproven != 0 || d.UserUnproven != 0 || !d.Assigned.IsZero()) && !d.inQuestion()
		}, t.prove)
		for _, name := range slices.Sorted(maps.Keys(missing)) {
			t.account(missing[name], owned[name])
		}
	}
}

// prove ends the doubt that a review began.
func (t *txn) prove(d *Desktop) {
	d.Unproven, d.Held, d.Lingering, d.Rumour = 0, false, 0, Sighting{}
	t.settleUser(d)
}

// lacks reports whether the ledger knows nothing of a desktop since it was seen here.
func (s *State) lacks(seen Sighting) bool {
	d := s.Desktop(seen.Name)
	return d.Sighting().Epoch < seen.Epoch || d.Sighting().Epoch == seen.Epoch && s.misplaced(d)
}

// disown tells every site that a desktop which was last seen here is lost, so that it can be recovered from a standby, or its name used again.
func (t *txn) disown(seen Sighting, cause string) {
	if !t.lacks(seen) {
		return
	}
	seen.Site, seen.Epoch = Nowhere, seen.Epoch+epochLead
	if t.edit(seen.Name, func(d *Desktop) error {
		err := d.learn(seen)
		d.Disowned = true
		d.Tell = slices.DeleteFunc(slices.Clone(t.Directory.Sites), func(site cluster.Site) bool { return site == t.Site })
		return err
	}) == nil {
		t.note(Event{Action: "desktop.forgotten", Subject: seen.Name, Detail: cause + ": see 'driftdesk desktop recover'"})
	}
}
