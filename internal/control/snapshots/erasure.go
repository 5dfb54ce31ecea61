package snapshots

import "github.com/driftdesk/driftdesk/internal/control/ledger"

// An erasure reaches the sites that its desktop lists. A recovery forgets those that had only snapshots, until a survey or their nudge finds them again.
// So the erasure of a recovered desktop is told to every node, and any node that knows of an erasure answers a nudge with it.

// Erased tells a node that a desktop has been erased, by a site that knew it to have no twin.
type Erased struct{ Desktop }

func (s *Shelf) knowsErased(d Desktop) bool {
	rec := s.node.State().Desktop(d.Name)
	return rec.Spec.ID == d.ID && rec.Sighting().Sole || rec.Grave(d.ID).Sole
}

// announceErasure is called with each record that has changed, while its last curator is still listed.
func (s *Shelf) announceErasure(rec *ledger.Desktop) {
	c := s.curators[rec.Name]
	if c == nil || c.seen.Revival.Epoch == 0 || !s.knowsErased(c.Desktop) {
		return
	}
	for _, site := range ledger.Except(s.node.Roster.Sites(), s.node.State().Lost()...) {
		for _, node := range s.node.Roster.Nodes(site) {
			s.node.Send(node, Erased{c.Desktop})
		}
	}
}

// erased leaves the snapshots beside a replica, whose site's ledger will hear of the erasure itself.
func (s *Shelf) erased(d Desktop) {
	if a := s.album(d); a != nil && s.node.Current() && !s.wanted(d) {
		a.ending = true
		a.tend()
	}
}

// askForGrave asks the sites that know of an erasure even if the name has another desktop by now. Once no site has the desktop, that may be any.
func (a *album) askForGrave() {
	sites := a.node.State().Registrars(a.Name)
	if a.disowned > 0 {
		sites = ledger.Except(a.node.Roster.Sites(), a.node.State().Lost()...)
	}
	for _, site := range sites {
		a.node.SendSite(site, a.nudges, Nudge{a.Desktop})
	}
}
