package site

import (
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ErrRemoved is why the daemon of a node that is no longer in the roster stops.
var ErrRemoved = errors.New("an operator has removed this node from the cluster")

// RosterChanged must be called, once the agent has started, after each change to its roster.
func (a *Agent) RosterChanged() {
	if a.cfg.Roster.Removed(a.cfg.Self.Node) {
		a.quit(ErrRemoved)
		return
	}
	a.member.SetSite(a.group())
}

// group keeps the nodes that have been removed, since the ledger may still have to shed them.
func (a *Agent) group() consensus.Site {
	roster, site := a.cfg.Roster, a.site()
	founders := roster.Founders(site) // first, since a roster that has them has their site's nodes
	nodes := slices.Concat(roster.Nodes(site), roster.Former(site))
	slices.Sort(nodes)
	return consensus.Site{Nodes: slices.Compact(nodes), Founders: founders}
}

// followRoster has the ledger lose the nodes that have been removed, and count the sites that have formed.
func (w *failureDetector) followRoster() {
	a := w.a
	if w.following > 0 {
		return
	}
	propose := func(c ledger.Command) {
		w.following++
		a.Propose(c, func(error) { w.following-- })
	}
	for _, node := range a.cfg.Roster.Former(a.site()) {
		if !a.ledger.LockedOut(node) {
			propose(ledger.LoseNode{Node: node})
		}
	}
	if sites := a.cfg.Roster.Sites(); a.joined != 0 && slices.ContainsFunc(sites, func(site cluster.Site) bool {
		_, known := slices.BinarySearch(a.ledger.Directory.Sites, site)
		return !known && !a.ledger.LostSites[site]
	}) {
		propose(ledger.AddSites{Sites: sites})
	}
}
