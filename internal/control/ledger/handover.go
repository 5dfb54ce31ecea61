package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A change of user must outlive a checkpoint or a backup that is older. So other sites keep the latest, and hand it back (R7, N4).

// A Handover says that a desktop was given to User, or to nobody. It travels as a Revocation.
type Handover struct {
	Name, ID string
	Epoch    cluster.Epoch
	User     string `cbor:",omitempty"`

	// As in Tenancy.
	Generation uint64 `cbor:",omitempty"`
	Lapsed     bool   `cbor:",omitempty"`

	// Memory is the desktop's Booted, if it was handed over running.
	Memory cluster.Epoch `cbor:",omitempty"`
}

// follows orders the handovers of one name.
func (r Revocation) follows(other Revocation) bool {
	return cmp.Or(cmp.Compare(r.Handover.Epoch, other.Handover.Epoch), r.Before.Compare(other.Before)) > 0
}

// handOver records that a resident has its present user, as later than any handover that it knows of, whatever the clocks say.
func (t *txn) handOver(d *Desktop) {
	if !t.Guarded() {
		return
	}
	epoch, last := d.Sighting().Epoch, d.HandedOver
	if d.Held { // a stale twin's epochs must not overrule the real desktop's
		epoch = d.Unproven
	}
	d.HandedOver = Revocation{Before: t.now, Handover: Handover{d.Name, d.Spec.ID, max(epoch, last.Handover.Epoch), d.User, d.Generation, d.Lapsed, 0}}
	if t.Version >= Version5 && d.hasMemory() {
		d.HandedOver.Handover.Memory = d.Booted
	}
	t.noteGeneration(d.User, d.Generation)
	if !d.HandedOver.follows(last) {
		d.HandedOver.Before = last.Before.Add(time.Nanosecond)
	}
	t.tellHandover(d)
}

func (t *txn) tellHandover(d *Desktop) {
	t.owe(d.HandedOver, slices.Concat(d.Standbys, t.Registrars(d.Name)))
}

// HandoverSites returns the sites of which one must record a desktop's change of user, if any could recover the desktop.
func (s *State) HandoverSites(d *Desktop) []cluster.Site {
	absent := append(s.Lost(), s.Site)
	if !s.Guarded() || len(Except(d.Standbys, absent...)) == 0 {
		return nil
	}
	return Except(append(Except(d.Standbys, s.Registrars(d.Name)...), s.Registrars(d.Name)...), absent...)
}

// HandoverHeard reports whether one of those has.
func (s *State) HandoverHeard(name string) bool {
	d := s.Desktop(name)
	sites := s.HandoverSites(d)
	return len(sites) == 0 || slices.ContainsFunc(sites, func(site cluster.Site) bool { return !slices.ContainsFunc(s.Revoked.Owed[site], d.HandedOver.equal) })
}

// hear keeps another site's word, which may come ahead of the news of the desktop's creation, or of the verdict on its leaving. It reports whether it did.
func (t *txn) hear(d *Desktop, r Revocation) bool {
	h := r.Handover
	ended := (d.Presence == Deleted || d.Spec.ID != h.ID) && h.Epoch <= d.Epoch
	if !t.Guarded() || ended || !r.follows(d.HandedOver) || d.Presence == Resident && (d.Attempt == nil || h.Epoch < d.Attempt.Epoch) {
		return false
	}
	d.HandedOver = t.keptRevocation(r)
	return true
}

func (t *txn) noteHandover(r Revocation) {
	t.noteGeneration(r.Handover.User, r.Handover.Generation)
	_ = t.edit(r.Handover.Name, func(d *Desktop) error {
		if !t.hear(d, r) {
			return ErrStale
		}
		return nil
	})
}

// missedHandover reports whether a roll has a later handover of a desktop that is elsewhere. A registrar passes that on to the site that recovers it.
func (s *State) missedHandover(seen Sighting) bool {
	d := s.Desktop(seen.Name)
	ahead := s.onlyHandover(seen) && d.Presence != Resident && slices.Contains(s.Registrars(seen.Name), s.Site) // of another site's roll that has the desktop
	return (ahead || d.Presence == Away && seen.HandedOver.Handover.ID == d.Spec.ID) && seen.HandedOver.follows(d.HandedOver)
}

// onlyHandover reports whether a sighting is from a site that knows nothing else of the name. One that is listed among the Standbys may never have had a copy.
func (s *State) onlyHandover(seen Sighting) bool {
	return s.Version >= Version5 && seen.Epoch == 0 && seen.HandedOver.Handover.ID != ""
}

// RecoveredAccess returns who may use a desktop that is recovered from the checkpoint.
func (d *Desktop) RecoveredAccess(c Checkpoint) Access {
	a := c.Access
	if h := d.HandedOver.Handover; h.Epoch >= c.Epoch && h.ID == d.Spec.ID && d.HandedOver.follows(c.HandedOver) {
		if h.supplants(&a) {
			a = Access{User: h.User, Pin: a.Pin}
		}
		a.Lapsed = h.Lapsed
		a.Tenancy = h.tenancy(a.Tenancy)
	}
	return a
}

// EarlierUser returns whose files a checkpoint has, if its recovery would give them to somebody else.
func (d *Desktop) EarlierUser(c Checkpoint) string {
	if now, was := d.RecoveredAccess(c), c.Access.Tenant(); now.User != "" && !was.Is(now.User, now.Generation) {
		return was.User
	}
	return ""
}

// supplants reports whether the handover is to another name, or to a later user of the same.
func (h Handover) supplants(a *Access) bool { return h.User != a.User || h.Generation > a.Generation }

// forgotHandover reports whether an answer to a review has a handover of a resident from entries that the ledger has lost.
func (s *State) forgotHandover(seen Sighting) bool {
	d, r := s.Desktop(seen.Name), seen.HandedOver
	asked := d.UserUnproven != 0 || d.Unproven != 0
	return asked && d.Presence == Resident && (seen.Site == s.Site || s.onlyHandover(seen)) && len(d.Twins) == 0 && r.Handover.ID == d.Spec.ID && r.Handover.Epoch >= d.UserUnproven && r.follows(d.HandedOver)
}

// recallHandover carries such a one out again, unless the desktop has been assigned since. It reports false if that must wait for an attempt's verdict.
func (t *txn) recallHandover(r Revocation) bool {
	return t.editSettled(r.Handover.Name, func(d *Desktop) error {
		if d.HandedOver, d.Highest = t.keptRevocation(r), max(d.Highest, r.Handover.Epoch); d.UserUnproven == 0 {
			return nil
		}
		switch user := r.Handover.User; {
		case d.User == user && (!d.Assigned.IsZero() || !d.HandedOver.Handover.supplants(&d.Access)):
		case !d.Assigned.IsZero() && t.Version >= Version5: // only clocks could say which came last
			t.note(Event{Action: "desktop.reassigned", Subject: d.Name, Detail: fmt.Sprintf("to nobody, since nothing shows whether it was last given to %q or to %q: see 'driftdesk desktop assign'", d.User, user)})
			t.changeUser(d, "")
			t.forfeitPredecessors(d)
			return nil
		case !d.Assigned.IsZero() && d.Assigned.After(r.Before):
			t.endTokens(d, "a change of user that the site's ledger had lost, and which seems to be from before its present one")
			return nil
		default:
			t.changeUser(d, user)
			t.forfeitPredecessors(d)
			t.note(Event{Action: "desktop.reassigned", Subject: d.Name, Detail: fmt.Sprintf("to user %q, by an order that the site's ledger had lost", user)})
		}
		if h := d.HandedOver.Handover; d.Assigned.IsZero() || d.Generation == 0 {
			d.Lapsed = h.Lapsed
			d.Tenancy = h.tenancy(d.Tenancy)
			t.noteGeneration(d.User, d.Generation)
		}
		t.tellHandover(d)
		return nil
	}) == nil
}

// settleUser ends a review for a desktop. An order that was given meanwhile is told again, as later than all that the review has found.
func (t *txn) settleUser(d *Desktop) {
	if d.Presence == Resident && (d.UserUnproven == 0 || !d.Assigned.IsZero()) {
		t.handOver(d)
	}
	d.UserUnproven, d.Assigned = 0, time.Time{}
}
