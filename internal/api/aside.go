package api

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
)

var doubts = map[ledger.Doubt]string{
	ledger.Damaged:  "are damaged, and may be the best that is left",
	ledger.Unlisted: "its ledger does not list",
	ledger.Stale:    "have moved, in changes that its ledger has lost",
	ledger.Later:    "may be later than the disks that their desktops went on from",
	ledger.Namesake: "belong to earlier desktops of these names",
}

// asideAlarms names the copies that the site's nodes have set aside. It is called on the loop.
func (s *server) asideAlarms() []string {
	state, found := s.Site.Agent.State(), findings{}
	asides := map[cluster.Node][]ledger.Aside{}
	maps.Copy(asides, state.Asides)
	asides[s.self] = s.Site.Agent.Copies().Aside()
	for node, copies := range asides {
		for _, c := range copies {
			if !state.LockedOut(node) {
				found.add(fmt.Sprintf("%s has set aside copies of disks that %s (they are in the folder aside of its data_dir: "+
					"save one with 'driftdesk node export', or remove it)", node, cmp.Or(doubts[c.Doubt], doubts[ledger.Unlisted])), realOne(state, c))
			}
		}
	}
	return found.sentences()
}

// weighAside keeps a removal from being done while its node has disks set aside, since their alarm would go with it.
func weighAside(state *ledger.State, node cluster.Node, drain *apiv1.Drain) {
	switch aside := asideOn(state, node); {
	case node == ledger.WholeSite:
		drain.Cautions = append(drain.Cautions, aside...)
	case len(aside) > 0 && drain.GetRemoving():
		if drain.Done, drain.Obstacles = false, aside; state.Nodes[node].Health != ledger.Up {
			drain.Obstacles = append(drain.Obstacles, fmt.Sprintf("start %s for that, or give them up with 'driftdesk site declare-lost %[1]s'", node))
		}
	}
}

// asideOn names the disks that are set aside on a node, or on any for the whole site. Another node's copy is no substitute, since it may be older.
func asideOn(state *ledger.State, leaving cluster.Node) []string {
	found := findings{}
	for node, copies := range state.Asides {
		for _, c := range copies {
			if !state.LockedOut(node) && (leaving == ledger.WholeSite || node == leaving) {
				found.add(fmt.Sprintf("%s has set aside disks (save them with 'driftdesk node export', and remove their folders)", node), c.Name)
			}
		}
	}
	return found.sentences()
}

// realOne names a copy's desktop, and for a stale one also the site at which the real one was last seen.
func realOne(state *ledger.State, c ledger.Aside) string {
	if d := state.Desktop(c.Name); c.Doubt == ledger.Stale && d.Spec.ID == c.ID && d.Presence == ledger.Away {
		return fmt.Sprintf("%s (at %s)", c.Name, d.Site)
	}
	return c.Name
}

// damagedAside adds to the plan for a failover that some of the disks which it would boot from were begun again.
func damagedAside(state *ledger.State, d *ledger.Desktop) string {
	if nodes := state.KeepingAside(d.Name, d.Spec.ID); len(nodes) > 0 {
		return fmt.Sprintf(", which may be all: the copy on %s has been set aside, so save it with 'driftdesk node export'", enumerate(nodes))
	}
	return ""
}

// outlived says what the review that follows a restart does to a resident whose name another site has seen since, unless it has just moved (N4).
func outlived(state *ledger.State, d *ledger.Desktop, seen ledger.Sighting) string {
	switch {
	case d.Presence != ledger.Resident || seen.Epoch <= d.Sighting().Epoch:
	case state.MayBeTwin(seen):
		return fmt.Sprintf("site %s has had desktops of these names, which may be twins, so these go on unless that site shows that they had moved", seen.Site)
	case seen.ID != d.Spec.ID:
		return "the names of these have gone to later desktops, so they are stopped, and their disks are set aside"
	case seen.Deleted:
		return "these have been erased, and stay so"
	}
	return ""
}

// startEmpty makes this the plan for nodes that have all lost their ledgers (L4).
func (p *recovery) startEmpty(r *site.Recovery) *recovery {
	p.risks.add("ledger")
	p.risks.add("every desktop")
	p.say("%s have no ledger, so an empty one starts: the site forgets its desktops and images, and sets their disks aside for 'driftdesk node export'", enumerate(r.Survivors))
	for _, node := range r.Silent {
		if p.risks.add(riskDisk, node); r.LockOut {
			p.risks.add(riskNode, node)
		}
		p.say("%s, which did not answer, may still have the ledger%s", node, either(r.LockOut, ", and is declared lost, for good", ""))
	}
	return p
}
