package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Nowhere stands for a site in the sighting of a desktop that its own site's ledger has forgotten, or whose replicas are all lost. Such a desktop is lost, as with a site (R2).
const Nowhere cluster.Site = "(forgotten)"

// Vanished reports whether a desktop that was last seen at the site is lost.
func (s *State) Vanished(at cluster.Site) bool {
	return s.LostSites[at] || at == Nowhere && s.Guarded()
}

// Forgotten reports whether the ledger has any desktop as last seen Nowhere.
func (s *State) Forgotten() bool { return s.forgotten > 0 }

// misplaced reports whether a record has a desktop at this site that is neither here nor coming. A name sync leaves that of one which the ledger has lost.
func (s *State) misplaced(d *Desktop) bool {
	_, claimed := s.Claims[d.Name]
	return d.Presence == Away && d.Site == s.Site && !claimed && d.Attempt == nil && d.Recovery == nil && len(d.Tell) == 0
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
