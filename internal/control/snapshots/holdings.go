package snapshots

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Holdings returns the node's part of the inventory, for some names or else for all. It reports false while it has yet to read an album.
func (s *Shelf) Holdings(names []string) (held []inventory.Holding, whole bool) {
	albums := s.all()
	if len(names) > 0 {
		albums = nil
		for _, name := range names {
			albums = append(albums, s.albums[name]...)
		}
	}
	whole = true
	for _, a := range albums {
		if a.ending || s.node.State().Ended(a.Name, a.ID) {
			continue
		}
		whole = whole && a.archive != nil
		of := inventory.Holding{Desktop: a.Name, DesktopID: a.ID, Node: s.node.Self.Node}
		for _, snap := range a.held {
			h := of
			if h.Item, h.Damaged = uint64(snap.ID), slices.Contains(a.suspect, snap.ID); snap.Kind != Scheduled {
				h.Name, h.Lasting = snap.Name, true
			}
			held = append(held, h)
		}
		if a.stored.Count > 0 && a.passed != a.stored {
			of.Item, of.Lasting = a.stored.Sum, true
			held = append(held, of)
		}
	}
	return held, whole
}

// followDrain has every album ask for a survey once the site waits only for what it alone has.
func (s *Shelf) followDrain() {
	state, was := s.node.State(), s.closing
	s.closing = state.Draining(ledger.WholeSite) && !slices.ContainsFunc(state.Names(), func(name string) bool { return state.Desktop(name).Presence == ledger.Resident })
	if s.closing && !was {
		for _, a := range s.all() {
			a.record = nil
		}
	}
}

// Drained returns the sites that take no desktop.
func (c *Catalog) Drained() []cluster.Site {
	return SitesOf(c.nodes(func(h Holder) bool { return h.drained }))
}

// stranded returns the named snapshots and undos that a site's drain waits for. They go like its moves, also while copying ahead is off.
func (c *Catalog) stranded() (ids []ID) {
	for _, snap := range c.Snapshots {
		staying := c.nodes(func(h Holder) bool { return !h.closing && !h.drained && h.sound(snap.ID) })
		if snap.Kind != Scheduled && len(staying) < inventory.SafeCopies && slices.ContainsFunc(c.Holders, func(h Holder) bool { return h.closing && h.holds(snap.ID) }) {
			ids = append(ids, snap.ID)
		}
	}
	return ids
}
