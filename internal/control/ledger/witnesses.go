package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A site whose nodes have all restarted cannot tell that from a restore. Its witnesses can: they keep its ledger's latest serial,
// and nothing that a restore must not undo leaves the site until enough of them have a serial that covers it (W1 to W5).

// A site has up to mostWitnesses. Of fewer than leastWitnesses none could be silent, so it then has none, but for W5.
const leastWitnesses, mostWitnesses = 3, 6

// A Serial stands for all that a ledger had when it was issued. Its Stamp tells it from one that a restored copy issues.
// A witness that has been sent two with one Count keeps no Stamp.
type Serial struct{ Count, Stamp uint64 }

// Witnessing is a ledger's serials, and those that it keeps for other sites.
type Witnessing struct {
	Witnesses          []cluster.Site `cbor:",omitempty"` // none until enough have answered once, which those of protocol version 4 never do
	Confirmed, Pending Serial         `cbor:",omitzero"`
	Due                bool           `cbor:",omitempty"` // another must follow those
	Highest            uint64         `cbor:",omitempty"` // the highest Count that this ledger or any copy is known to have issued
	Lost               int            `cbor:",omitempty"` // how many sites had been when Confirmed was
	View               uint64         `cbor:",omitempty"` // of the directory, when the latest was issued
	Disclosed          uint64         `cbor:",omitempty"` // the highest Count for which nothing need wait any longer
	Only               cluster.Site   `cbor:",omitempty"` // as in RelyOn

	Era       Era                  `cbor:",omitempty"`
	Eras      map[cluster.Site]Era `cbor:",omitempty"` // the others', as of when this ledger was known to be current
	Outlasted []cluster.Site       `cbor:",omitempty"` // those that have answered the review in the same one
	Assured   uint64               `cbor:",omitempty"` // as in Assure

	Kept map[cluster.Site]Serial `cbor:",omitempty"`
}

// Latest returns the last serial that the ledger has sent out.
func (w Witnessing) Latest() Serial { return cmp.Or(w.Pending, w.Confirmed) }

// Wanted returns the Count of the serial that the last WantSerial has asked for, or a later one.
func (w Witnessing) Wanted() uint64 {
	if w.Due {
		return w.Highest + 1
	}
	return w.Highest
}

// Covers reports whether what has waited for the serial of that Count may leave.
func (w Witnessing) Covers(count uint64) bool { return count <= w.Disclosed || len(w.Witnesses) == 0 }

// Spared returns how many of the witnesses a restarted site can do without.
func (w Witnessing) Spared() int { return spared(w.Witnesses) }

// spared returns how many of so many witnesses a restarted site can do without. One more confirms a serial, so that some witness does both.
func spared(witnesses []cluster.Site) int { return len(witnesses) / 3 }

// Onlookers returns the other sites that keep this one's logbooks, and are its witnesses if there are enough. The hash is part of the ledger's format.
func (s *State) Onlookers() []cluster.Site {
	others := Except(ranked("/"+string(s.Site), s.Directory.Sites), s.Site)
	return others[:min(len(others), mostWitnesses)]
}

func (s *State) rightfulWitnesses() []cluster.Site {
	if sites := s.Onlookers(); len(sites) >= leastWitnesses && s.Version >= Version5 {
		return sites
	}
	return s.onlyWitness()
}

// Jury returns the sites that may be sent the pending serial, and how many of them must confirm it.
// Agreed means that every other site has recorded the losses that this one has.
func (s *State) Jury(agreed bool) (sites []cluster.Site, needed int) {
	witnesses := s.Witnessing.Witnesses
	if len(witnesses) == 0 {
		sites = s.rightfulWitnesses()
		return sites, min(2*spared(sites)+1, len(sites))
	}
	sites = slices.DeleteFunc(slices.Clone(witnesses), func(site cluster.Site) bool { return s.LostSites[site] })
	// A witness that can vouch for no backup counts as having confirmed. One that is off answers none. One that is only lost
	// answers a backup from before that, which must then hear from a survivor, and so of the loss.
	void := len(witnesses) - len(Except(witnesses, s.SiteLeases.Off...))
	if agreed && len(sites) > spared(witnesses) {
		void = len(witnesses) - len(sites)
	}
	if needed = max(spared(witnesses)+1-void, 0); needed > len(sites) && len(s.UnfencedWitnesses()) == 0 { // or no serial would ever be confirmed again
		needed = len(sites)
	}
	return sites, needed
}

// UnfencedWitnesses returns those that have been declared lost, and may still be on and hold a lease.
func (s *State) UnfencedWitnesses() []cluster.Site {
	return slices.DeleteFunc(s.Contenders(), func(site cluster.Site) bool { return !slices.Contains(s.Witnessing.Witnesses, site) })
}

// appoint follows a change of the directory's sites or the ledger's version. The old witnesses hand over by confirming a serial.
func (t *txn) appoint() {
	if t.Witnessing.Era == 0 {
		t.beginEra()
	}
	if !slices.Equal(t.Witnessing.Witnesses, t.rightfulWitnesses()) {
		t.Witnessing.Due = true
	}
}

// issueSerial ends each entry. A ledger that may be old issues none, so that the witnesses' answers are about the one that it started from.
func (t *txn) issueSerial() {
	if w := &t.Witnessing; w.Due && w.Pending.Count == 0 && !t.Unconfirmed() {
		w.Highest, w.View = w.Highest+1, t.Directory.View
		w.Pending, w.Due = Serial{w.Highest, scramble(t.daemon+t.Index) | 1}, false
	}
}

// withhold keeps a change to a record from other sites until it is witnessed.
func (t *txn) withhold(d *Desktop) {
	if w := &t.Witnessing; len(w.Witnesses) > 0 {
		d.Unwitnessed, w.Due = w.Highest+1, true
	}
}

// awaitWitnesses follows a record from one version to the next. What only ends somebody's access gets a serial too, but does not wait for it.
func (t *txn) awaitWitnesses(old, d *Desktop) {
	if !d.Held {
		d.Bound = nil
	}
	ended := func(token Token) bool { return !token.Revoked && d.Standing(token.ID) != Welcome }
	switch to := t.leavingFor(d); {
	case len(t.Witnessing.Witnesses) == 0:
	case d.Held && !old.Held && d.Presence == Resident:
		d.Bound = t.boundFor(d)
	case t.Version >= Version6 && d.outbound() && old.Attempt == nil:
		t.withhold(d)
	case to != "" && to != t.leavingFor(old), old.Presence == Resident && d.Presence == Deleted:
		t.withhold(d)
	case old.Presence != Resident || d.Presence != Resident:
	case old.User != d.User || old.Trashed != d.Trashed || slices.ContainsFunc(old.Tokens, ended):
		t.Witnessing.Due = true
	}
	if d.Presence == Resident && t.leavingFor(d) == "" && (t.Version < Version6 || !d.outbound()) {
		d.Unwitnessed = 0
	}
}

func (d *Desktop) outbound() bool { return d.Attempt != nil && !d.Attempt.Inbound() }

func (s *State) leavingFor(d *Desktop) cluster.Site {
	if m := d.Pending(); m != nil && d.Presence == Resident && m.To != s.Site {
		return m.To
	}
	return ""
}

// boundFor returns the sites that a resident could reach with no further serial.
func (s *State) boundFor(d *Desktop) (sites []cluster.Site) {
	if to := s.leavingFor(d); to != "" && s.Version < Version6 {
		sites = append(sites, to)
	}
	if d.Attempt != nil {
		sites = append(sites, d.Attempt.To.Site())
	}
	return sites
}

// Withheld returns the names whose moves, grants or erasures wait for the witnesses.
func (s *State) Withheld() []string {
	return s.matching(func(d *Desktop) bool { return d.Unwitnessed != 0 })
}

// WantSerial has one issued for something that is not in the ledger, such as a checkpoint.
type WantSerial struct{}

func (WantSerial) needs() int { return Version6 }

func (WantSerial) apply(t *txn) error { //nolint:unparam // it is a Command
	t.Witnessing.Due = true
	return nil
}

// Witness keeps another site's serial, unless it has a higher one.
type Witness struct {
	Site   cluster.Site
	Serial Serial
}

func (Witness) needs() int { return Version5 }

func (c Witness) apply(t *txn) error {
	kept := t.Witnessing.Kept[c.Site]
	if c.Serial.Count < max(kept.Count, 1) {
		return ErrStale
	} else if c.Serial.Count == kept.Count && c.Serial != kept {
		c.Serial.Stamp = 0
	}
	t.Witnessing.Kept = with(t.Witnessing.Kept, c.Site, c.Serial)
	return nil
}

// Witnessed records that enough of the Jury have confirmed the pending serial, while the directory had the given View.
type Witnessed struct {
	Serial Serial
	View   uint64
}

func (Witnessed) needs() int { return Version5 }

func (c Witnessed) apply(t *txn) error {
	w := &t.Witnessing
	if c.Serial != w.Pending || c.Serial.Count == 0 || c.View != t.Directory.View || t.Unconfirmed() {
		return ErrStale
	}
	old := w.Witnesses
	if len(old) > 0 && w.View != c.View { // a backup may know this serial and not the change, and would ask the old witnesses
		w.Confirmed, w.Pending, w.Due = c.Serial, Serial{}, true
		return nil
	}
	w.Witnesses, w.Confirmed, w.Pending, w.Lost = t.rightfulWitnesses(), c.Serial, Serial{}, len(t.LostSites)
	if len(old) > 0 && len(w.Witnesses) > 0 && !slices.Equal(old, w.Witnesses) {
		w.Due = true // a later backup would ask only the new ones
	} else {
		t.disclose()
	}
	return nil
}

func (t *txn) disclose() {
	if t.Version >= Version6 {
		t.Witnessing.Disclosed = t.Witnessing.Confirmed.Count
	}
	w := t.Witnessing
	t.editAll(func(d *Desktop) bool {
		return d.Unwitnessed != 0 && (d.Unwitnessed <= w.Confirmed.Count || len(w.Witnesses) == 0)
	}, func(d *Desktop) { d.Unwitnessed = 0 })
}

// Dismiss is an operator's leave to go on without witnesses that have not confirmed the Serial, until they answer (W4).
type Dismiss struct{ Serial Serial }

func (Dismiss) needs() int { return Version5 }

func (c Dismiss) apply(t *txn) error {
	w := &t.Witnessing
	if c.Serial != w.Pending || c.Serial.Count == 0 {
		return fmt.Errorf("the witnesses of site %s have answered, so the order was %w", t.Site, ErrStale)
	}
	w.Witnesses, w.Pending, w.Due = nil, Serial{}, true
	t.disclose()
	return nil
}

// compareSerial takes in the one that a site has kept, from its answer to a review.
func (t *txn) compareSerial(kept Serial) {
	w := &t.Witnessing
	if kept.Count < max(w.Confirmed.Count, 1) || kept == w.Confirmed || kept == w.Pending {
		return
	}
	t.Directory.Review.Contradicted = true
	t.editAll(func(d *Desktop) bool { return d.Unproven != 0 && d.Deletion != nil }, t.reprieve)
	w.Highest, w.Pending, w.Due = max(w.Highest, kept.Count), Serial{}, true
}

// Corroborated reports whether enough witnesses have answered the review to show that no lost entry has let anything leave.
func (s *State) Corroborated() bool {
	r, witnesses := s.Directory.Review, s.Witnessing.Witnesses
	if r.Round == 0 || r.Vouched || r.Discredited() || len(witnesses) == 0 {
		return false
	}
	lost := len(s.LostSites) - s.Witnessing.Lost
	if !slices.Equal(witnesses, s.rightfulWitnesses()) { // lost entries may have had any others, but never so few that all of them are silent or lost
		return len(s.unsure(s.Directory.Sites))+lost <= spared(witnesses)
	}
	if len(witnesses) == mostWitnesses { // a site that came and went in lost entries was a witness only if it outranks the last
		lost = min(lost, slices.Index(ranked("/"+string(s.Site), slices.Concat(witnesses, s.Lost())), witnesses[mostWitnesses-1])+1-mostWitnesses)
	}
	return len(s.unsure(witnesses))+lost <= spared(witnesses)
}

// awaited returns those of the sites that have yet to answer the name sync.
func (s *State) awaited(sites []cluster.Site) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool { return !slices.Contains(s.Directory.Awaited, site) })
}

// Corroborate ends the hold of a review that is Corroborated, but for desktops whose destinations are silent. Those of a forced ledger only boot.
type Corroborate struct{}

func (Corroborate) needs() int { return Version5 }

func (Corroborate) apply(t *txn) error {
	if !t.Corroborated() {
		return ErrStale
	}
	t.Directory.Review.Vouched = true
	t.releaseUnbound()
	return nil
}

func (t *txn) releaseUnbound() {
	if t.Version < Version5 || !t.Directory.Review.Vouched {
		return
	}
	if t.touchHeld(); !t.Unconfirmed() {
		t.editAll(func(d *Desktop) bool { return d.Held && len(t.awaited(d.Bound)) == 0 && !d.inQuestion() }, func(d *Desktop) { d.Held = false })
	}
}
