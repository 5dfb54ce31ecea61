package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A desktop that resumes from the pause of a cutover in doubt is recovered, with that pause for its checkpoint (R6, S5).
// It loses what it did afterwards, but not what other sites have recorded of that. A deletion among it counts as having MovedOn.

// An Aftermath is what sites have recorded of a desktop since an attempt.
type Aftermath struct {
	Standbys   []cluster.Site `cbor:",omitempty"` // replaced, never changed
	HandedOver Revocation     `cbor:",omitzero"`
}

// Add takes in a site's record of the name of a desktop that has an attempt open.
func (m *Aftermath) Add(d *Desktop, by cluster.Site, seen Sighting) {
	if seen.Standby && seen.ID == d.Spec.ID && seen.Epoch >= d.Attempt.Epoch && !slices.Contains(m.Standbys, by) {
		m.Standbys = append(slices.Clip(m.Standbys), by)
	}
	m.addHandover(d.Spec.ID, d.Attempt, seen.HandedOver)
}

func (m *Aftermath) addHandover(id string, since *Attempt, r Revocation) {
	if r.Handover.ID == id && r.Handover.Epoch >= since.Epoch && r.follows(m.HandedOver) {
		m.HandedOver = r
	}
}

const causePredecessor = "its memory was its last user's"

// catchUp follows resume.
func (t *txn) catchUp(d *Desktop, a *Attempt, m Aftermath) {
	if t.Version < Version5 {
		return
	}
	for _, site := range m.Standbys {
		d.spread(site)
		d.tell(site)
	}
	if m.addHandover(d.Spec.ID, a, d.HandedOver); m.HandedOver.Handover.ID == "" { // this site may have been the one to confirm it
		return
	}
	d.HandedOver = m.HandedOver
	h, was, access := m.HandedOver.Handover, d.Tenant(), d.RecoveredAccess(Checkpoint{Epoch: a.Epoch, Access: d.Access})
	if h.supplants(&d.Access) {
		t.changeUser(d, h.User)
		access.Predecessor = d.Predecessor
		t.note(Event{Action: "desktop.reassigned", Subject: d.Name, Detail: "by an order that was given after its cutover"})
		if shared := h.Memory != 0 && h.Memory == d.Booted; !d.Off() && h.User != "" && !was.Is(h.User, h.Generation) && !shared {
			t.forfeit(d, causePredecessor)
		}
	}
	d.Access = access
	d.Lapsed = d.Lapsed || d.User != "" && t.Generations[d.User]/PerPerson > d.Generation/PerPerson // they have been removed since
	t.handOver(d)
}
