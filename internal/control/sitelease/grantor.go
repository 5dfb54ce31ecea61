package sitelease

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// version5Lease is what a daemon of protocol version 5 grants by default. No word that a site is off ends such a daemon's wait.
	version5Lease = time.Minute

	// The ledger is told what is left of a lost site's lease whenever this much more has gone. So much may be waited again after a restart.
	countEvery = 10 * time.Minute
)

// A Grantor is a node's part in the leases that its site grants. Its methods are called on the loop.
//
// Only the leader grants one, after a read barrier that follows the question. So every lease was asked for before its holder's loss
// was committed, and any node can tell by its own clock when the last has run out. It waits from the loss, and not from the last grant, since a waiver may be later.
type Grantor struct {
	node   *port.Node
	port   Port
	holder *Holder
	bounds

	term  uint64                      // the latest in which this node has led
	since clock.Time                  // when it began to
	lost  map[cluster.Site]clock.Time // by when each lost site's leases have run out, from what this node has seen in the ledger
	poll  poll

	release release
}

// NewGrantor returns the grantor of a holder's node, whose leases are as long as those that it takes.
func NewGrantor(h *Holder, m Memento) *Grantor {
	return &Grantor{node: h.node, port: h.port, holder: h, bounds: newBounds(m, h.node.Now()), lost: map[cluster.Site]clock.Time{}}
}

// Asked takes another site's request for a lease, or its poll. It goes to the leader and back through the node that was asked, since the leader may be off the WAN.
func (g *Grantor) Asked(from cluster.Node, q directory.AmILost) {
	local, leader := from.Site() == g.node.Site(), g.port.Leader()
	switch {
	case !g.node.Current() || !local && q.For != from:
	case g.leads() && len(q.Ended) > 0:
		if g.ended(q.Ended) {
			g.node.Send(from, testimony(g.node.State(), q))
		}
	case g.leads():
		g.port.Refresh(func(fresh bool) {
			if fresh {
				g.grant(from, q)
			}
		})
	case !local && leader != "":
		g.node.Send(leader, q)
	}
}

func (g *Grantor) grant(through cluster.Node, q directory.AmILost) {
	state, site := g.node.State(), q.For.Site()
	switch leases := state.SiteLeases; {
	case !g.leads() || !slices.Contains(state.Directory.Sites, site) || state.MayHaveLost(site):
	case state.ListsLessees() && !slices.Contains(leases.Lessees, site):
		port.ProposeOnce(g.node, ledger.NoteLessee{Site: site}, nil)
	default:
		g.hearConfirmation(site, q.Confirm)
		g.node.Send(through, directory.NotLost{
			Waits: state.Version >= ledger.Version6, Confirm: g.confirm(),
			Nonce: q.Nonce, For: q.For, Lease: g.grantable(), Owes: state.Revoked.Owes(site), Strangers: state.Strangers(),
			Off: ledger.Except(q.Off, ledger.Except(q.Off, leases.Off...)...),
		})
	}
}

// Answered takes another site's grant or its answer to a poll, or the leader's to a request that came through this node.
func (g *Grantor) Answered(from cluster.Node, answer directory.NotLost) {
	switch {
	case answer.For == "":
	case from.Site() == g.node.Site() && answer.For.Site() != g.node.Site():
		g.node.Send(answer.For, answer)
	case answer.Nonce == g.poll.nonce && len(g.poll.about) > 0:
		g.poll.answers[from.Site()] = answer
	case g.node.Current():
		for _, site := range g.node.State().Contenders() {
			if slices.Contains(answer.Off, site) {
				port.ProposeOnce(g.node, ledger.SwitchedOff{Site: site}, nil)
			}
		}
	}
}

func (g *Grantor) leads() bool {
	if !g.node.Leading() {
		return false
	}
	if term := g.port.Term(); term != g.term {
		g.term, g.since = term, g.node.Now()
	}
	return true
}

// recorded returns the most that the ledger allows to be left of a lost site's leases.
func (g *Grantor) recorded(site cluster.Site) time.Duration {
	if left, counted := g.node.State().SiteLeases.Left[site]; counted {
		return left
	}
	return g.longest()
}

// Left returns how long the leases that this site has granted to some lost ones may still run. One that is off has lost them with its memory.
func (g *Grantor) Left(sites []cluster.Site) (left time.Duration) {
	now := g.node.Now()
	for _, site := range g.node.State().Contenders() {
		if !slices.Contains(sites, site) {
			continue
		}
		end := now.Add(g.recorded(site))
		if seen, ok := g.lost[site]; ok {
			end = min(end, seen)
		}
		g.lost[site], left = end, max(left, end.Sub(now))
	}
	return left
}

// NoteLosses follows each change of the ledger, so that the wait for a lost site begins at once.
func (g *Grantor) NoteLosses() { g.Left(g.node.State().SiteLeases.Running) }

// ended reports whether the sites are lost and hold no lease from this one.
func (g *Grantor) ended(sites []cluster.Site) bool {
	return !slices.ContainsFunc(sites, func(site cluster.Site) bool { return !g.node.State().LostSites[site] }) && g.Left(sites) == 0
}

// Follow is called several times a second while the node is current. It tells the ledger how the lost sites' leases run out, and of a change in their length.
func (g *Grantor) Follow() {
	state := g.node.State()
	leases, leads := state.SiteLeases, g.leads()
	for _, site := range state.Contenders() {
		left := g.Left([]cluster.Site{site})
		if left = (left + countEvery - 1).Truncate(countEvery); leads && left < g.recorded(site) && state.Version >= ledger.Version6 {
			port.ProposeOnce(g.node, ledger.CountLease{Site: site, Left: left}, nil)
		}
	}
	if leads && len(leases.Running) > 0 && g.ended(leases.Running) {
		g.canvass(leases.Running)
	}
	g.followLength(leads)
}
