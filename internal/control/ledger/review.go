package ledger

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Review is a name sync in which a ledger that may be old compares all its records with those of every other site (N4).
// That is one that was forced, or most of whose voters have restarted together, and so may have been restored.
type Review struct {
	Round uint64 // tells its answers from those to an earlier one; zero while there is none
	Old   bool   `cbor:",omitempty"` // the ledger is known to have lost entries, and its epochs have been lifted

	// Partial means that some nodes ran on through the restart, so that a desktop which has its process may be stale too.
	Partial bool `cbor:",omitempty"`

	// TwinsPossible means that some site has yet to answer any review in protocol version 3, so that any resident may have a twin (N6).
	TwinsPossible bool `cbor:"Wary,omitempty"`

	// Seeking means that it was begun only to account for a desktop that is Missing, and has questioned no resident (N10).
	Seeking bool `cbor:",omitempty"`

	// Vouched is the witnesses' word that nothing has left in lost entries (W3), and before Version5 an operator's. It ends the hold of a ledger that is not Old.
	Vouched bool `cbor:",omitempty"`

	// OperatorSaidNotRestored is an operator's word that the site was not restored. Its desktops run, and stay held.
	OperatorSaidNotRestored bool `cbor:"Excused,omitempty"`

	// Contradicted means that something has shown what the site has lost, such as a serial that the ledger does not know. No word outweighs that.
	Contradicted bool `cbor:",omitempty"`

	// Copied means that two of some desktop's replicas have come back as copies of their files, which no such word outweighs.
	Copied bool `cbor:",omitempty"`

	// WentBack means that the ledger has acted on that, since the site last restarted.
	WentBack bool `cbor:",omitempty"`

	// Missing has the latest sighting here of each desktop that the ledger lacks.
	// A site that had answered before one was added may know better, so all are asked Again.
	Missing map[string]Sighting `cbor:",omitempty"`
	Again   bool                `cbor:",omitempty"`

	// Owned has the Proven sightings of those names at other sites.
	Owned map[string]Sighting `cbor:",omitempty"`
}

// Discredited reports whether there is a sign of a restore, so that only every site's answer will do.
func (r Review) Discredited() bool { return r.Copied || r.Contradicted }

// Unconfirmed reports whether a review has yet to show that the ledger knows all that became of its desktops and names.
// That takes the witnesses' word or else every site's, since one that was cut off may have told no other what it has.
func (s *State) Unconfirmed() bool {
	r := s.Directory.Review
	return r.Round != 0 && (r.Old || !r.Vouched)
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
	t.Refused = nil // any of them may have been claimed again
	r := &t.Directory.Review
	r.Round, r.Vouched, r.OperatorSaidNotRestored, r.Seeking, r.WentBack = max(t.Index, r.Round+1), false, false, false, false
	for _, name := range t.matching(t.misplaced) {
		r.miss(t.Desktop(name).Sighting())
	}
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
	t.Directory.Review.Vouched, t.Directory.Review.TwinsPossible = t.Version < Version5, true
	t.startNameSync()
}

// reviewWith asks sites that are new to the ledger whether they have twins of its desktops, and holds nothing.
// A site that was restored with its roster from before they formed has ended its review without them.
func (t *txn) reviewWith(sites []cluster.Site) {
	if t.Guarded() && len(sites) > 0 && len(t.matching(func(d *Desktop) bool { return d.Presence == Resident })) > 0 {
		t.Directory.Review, t.Directory.Awaited = Review{Round: t.Index, Vouched: true, TwinsPossible: true}, sites
	}
}

// reviewed follows a site's answer, and ends the review after the last.
func (t *txn) reviewed() {
	dir := &t.Directory
	t.followEvidence()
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
