package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// A desktop that was lost with no standby keeps its user's name, so that their tokens open its replacement. But it can never be deleted.
// So it counts as deleted with the next of their desktops that is deleted or taken away.

// keptFor returns the name that the desktop keeps, as far as the site has heard.
func (d *Desktop) keptFor() string {
	switch h := &d.HandedOver.Handover; {
	case d.InUse() && !d.Lapsed:
		return d.User
	case d.Presence == Away && !h.Lapsed && h.ID == d.Spec.ID && d.Trashed < d.Epoch:
		return h.User
	}
	return ""
}

// followKeeping keeps Outlived. The registrars and standbys do too, since the desktop's site may be silent when it matters.
func (t *txn) followKeeping(old, d *Desktop) {
	moved := old.Presence != d.Presence && d.Presence != Deleted
	if t.Version < Version5 || len(t.LostSites) == 0 || moved || t.LostSites[old.Site] {
		return
	}
	if user := old.keptFor(); user != "" && d.keptFor() != user {
		t.Outlived = with(t.Outlived, user, t.Lost())
	}
}

// Recoverable returns the lost sites at which a desktop keeps a user's name and has its standby here.
// A standby that was made after the last change of user has not heard whose it is, and so counts for anybody.
func (s *State) Recoverable(user string) (sites []cluster.Site) {
	for _, name := range s.matching(func(d *Desktop) bool {
		return s.LostSites[d.Site] && len(d.Replicas) > 0 && (d.keptFor() == user || d.HandedOver.Handover.ID != d.Spec.ID)
	}) {
		sites = append(sites, s.Desktops[name].Site)
	}
	return sites
}
