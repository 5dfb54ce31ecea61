package snapshots

import (
	"cmp"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// mostWants keeps an order within a few packets. A node asks for the next when it has done.
const mostWants = 4

// An Order is what a curator wants of one node. It holds only if the node is as the survey found it.
type Order struct {
	Desktop
	Round   uint64
	Drop    []ID   `cbor:",omitempty"`
	Deleted []ID   `cbor:",omitempty"`
	Fetch   []Want `cbor:",omitempty"` // in place of any that it has yet to begin

	Teller cluster.Node `cbor:",omitempty"` // to be asked for its deletions
	Passed Tally        `cbor:",omitzero"`  // its deletions, which two nodes of a site keep beside their replicas
}

// A Want is a snapshot to be fetched.
type Want struct {
	Snapshot Snapshot
	Lenders  []cluster.Node
	Haste    Haste `cbor:",omitempty"`
}

// A plan turns a catalog into orders. Each snapshot is to be on every node that has a replica, at two sites.
// It stays at whichever two it has reached, so it crosses a link once however often its desktop does.
type plan struct {
	*Catalog
	spent  []ID
	needed []ID // at home, at once

	// spentAmong returns what would be spent if there were only those snapshots.
	spentAmong func([]Snapshot) []ID

	// homes are the sites that may be given a snapshot, best first. The first is the curator's own.
	homes []cluster.Site

	// presumed counts the silent sites that probably have a snapshot.
	presumed func(Snapshot) int

	orders  map[cluster.Node]*Order
	wanting bool // some snapshot is not yet where it should be
}

func (p *plan) order(node cluster.Node) *Order {
	if p.orders[node] == nil {
		p.orders[node] = &Order{Round: p.round}
	}
	return p.orders[node]
}

func (p *plan) make() {
	p.orders = map[cluster.Node]*Order{}
	p.spreadDeletions()
	// An order itself brings only the deletions that some node has yet to act on. A node of protocol version 6 learns no others.
	fresh := slices.DeleteFunc(slices.Clone(p.deleted), func(id ID) bool { return len(p.Nodes(id)) == 0 })
	for _, h := range p.Holders {
		if gone := slices.DeleteFunc(slices.Concat(fresh, p.outlived(h), p.replaced()), func(id ID) bool { return !h.holds(id) }); len(gone) > 0 || h.Standing.counts() && len(without(fresh, h.deleted)) > 0 {
			p.order(h.Node).Drop, p.order(h.Node).Deleted = gone, fresh
		}
	}
	for _, urgent := range []bool{true, false} {
		for _, snap := range p.Snapshots {
			if !slices.Contains(p.spent, snap.ID) && slices.Contains(p.needed, snap.ID) == urgent {
				safe := p.nodes(func(h Holder) bool { return h.sound(snap.ID) && h.Standing.counts() })
				p.place(snap, SitesOf(safe), urgent)
				p.release(snap, safe)
			}
		}
	}
	p.wanting = p.wanting || len(p.orders) > 0
}

// outlived returns the spent snapshots that a node may drop. Only those later ones count which no loss elsewhere can take away:
// its own, and those that two nodes of its site have, or two sites.
func (p *plan) outlived(h Holder) []ID {
	if h.Standing == Leaving || !slices.ContainsFunc(p.spent, h.holds) {
		return p.spent
	}
	lasting := slices.DeleteFunc(slices.Clone(p.Snapshots), func(s Snapshot) bool {
		return !h.holds(s.ID) && len(p.Sound(s.ID, h.Node.Site())) < 2 && len(SitesOf(p.Nodes(s.ID))) < 2
	})
	return without(p.spent, without(p.spent, p.spentAmong(lasting)))
}

// place has a snapshot fetched by the nodes that lack it: at the sites where it is safe, and at more until those are two.
func (p *plan) place(snap Snapshot, sites []cluster.Site, urgent bool) {
	takers := func(at cluster.Site) []cluster.Node {
		lent := len(p.Sound(snap.ID, at)) > 0
		return p.nodes(func(h Holder) bool {
			willing := h.Standing == Keeping && snap.Serial > h.thinned || h.Standing.counts() && urgent && at == p.homes[0]
			return h.Node.Site() == at && willing && !h.holds(snap.ID) && (lent || h.seeded)
		})
	}
	for i, site := range p.homes { // one where a node that has lost its replica still has it takes it at no cost
		near := urgent && i == 0 || len(sites) < 2 && len(p.Sound(snap.ID, site)) > 0
		if near && !slices.Contains(sites, site) && len(takers(site)) > 0 {
			sites = append(sites, site)
		}
	}
	for _, site := range p.homes {
		if len(sites)+p.presumed(snap) < 2 && !slices.Contains(sites, site) && len(takers(site)) > 0 {
			sites = append(sites, site)
		}
	}
	p.wanting = p.wanting || len(sites) < min(2, len(p.homes))
	for _, site := range sites {
		w, nodes := Want{Snapshot: snap, Lenders: p.Sound(snap.ID, site)}, takers(site)
		if len(w.Lenders) == 0 { // one node fetches it over the link, and then lends it to the others
			w.Lenders, nodes = p.Nodes(snap.ID), nodes[:min(len(nodes), 1)]
		}
		if urgent && site == p.homes[0] {
			w.Haste = Awaited
		} else if snap.Kind != Scheduled {
			w.Haste = Soon
		}
		for _, node := range nodes {
			if o := p.order(node); len(o.Fetch) < mostWants {
				o.Fetch = append(o.Fetch, w)
			}
		}
	}
}

// release lets the nodes that do not count drop a snapshot, once it is as safe without them.
// A suspect copy goes sooner, since its node can fetch a sound one only then.
func (p *plan) release(snap Snapshot, safe []cluster.Node) {
	at := func(site cluster.Site) int {
		return len(slices.DeleteFunc(slices.Clone(safe), func(n cluster.Node) bool { return n.Site() != site }))
	}
	sites := slices.DeleteFunc(SitesOf(safe), func(site cluster.Site) bool { return at(site) < 2 })
	first := true
	for _, h := range p.Holders {
		switch {
		case !h.holds(snap.ID) || slices.Contains(safe, h.Node):
		case len(sites) >= 2, at(h.Node.Site()) >= 2, h.Standing != Bystander && len(safe) >= 2, h.Standing == Keeping && len(safe) == 1 && first:
			p.order(h.Node).Drop, first = append(p.order(h.Node).Drop, snap.ID), false
		default:
			p.wanting = true
		}
	}
}

// obey carries out a curator's order.
func (s *Shelf) obey(from cluster.Node, o Order) {
	a, standing := s.album(o.Desktop), s.standingOf(o.Desktop)
	if a == nil && standing.counts() {
		a = s.newAlbum(o.Desktop)
		a.contact = contact{asker: from, round: o.Round, standing: standing, record: s.node.State().Desktop(o.Name)}
	}
	if a == nil || a.ending || a.round != o.Round || a.standing != standing {
		return
	}
	a.round, a.wants, a.passed, a.teller = 0, slices.Clone(o.Fetch), o.Passed, cmp.Or(o.Teller, a.teller)
	mending := len(a.suspect) > 0
	dropped := func(err error) {
		if err == nil && mending {
			a.nudge()
		}
	}
	if a.noteDeleted(o.Deleted) || slices.ContainsFunc(o.Drop, func(id ID) bool { return a.deleted[id] }) {
		a.dropDeleted(o.Drop, dropped)
	} else if len(o.Drop) > 0 {
		a.drop(o.Drop, dropped)
	}
	if o.Teller != "" {
		a.loaded(func() { s.node.Send(o.Teller, AskDeletions{a.Desktop, a.tally}) })
	}
	a.nextFetch()
}
