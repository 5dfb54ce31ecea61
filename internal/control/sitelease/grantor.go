package sitelease

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A Grantor is a node's part in the leases that its site grants. Its methods are called on the loop.
//
// Only the leader grants one, after a read barrier that follows the question. So every lease was asked for before its holder's loss
// was committed, and before the next leader was elected, and a leader can tell by its own clock when the last has run out.
type Grantor struct {
	node   *port.Node
	port   Port
	length time.Duration

	term    uint64     // the latest in which this node has led a ledger that records leases
	since   clock.Time // when it began to
	granted map[cluster.Site]clock.Time
	lost    map[cluster.Site]clock.Time // when this node first saw each loss
	poll    poll
}

// NewGrantor returns a grantor of leases of the given length.
func NewGrantor(node *port.Node, p Port, length time.Duration) *Grantor {
	return &Grantor{node: node, port: p, length: length, granted: map[cluster.Site]clock.Time{}, lost: map[cluster.Site]clock.Time{}}
}

// Asked takes another site's request for a lease, or its poll. It goes to the leader and back through the node that was asked, since the leader may be off the WAN.
func (g *Grantor) Asked(from cluster.Node, q directory.AmILost) {
	local, leader := from.Site() == g.node.Site(), g.port.Leader()
	switch {
	case !g.node.Current() || !local && q.For != from:
	case g.node.State().Version < ledger.Version5 && !local:
		g.node.Send(from, directory.NotLost{Nonce: q.Nonce, Strangers: g.node.State().Strangers()})
	case g.leads() && len(q.Ended) > 0:
		if g.ended(q.Ended) {
			g.node.Send(from, testimony(g.node.State(), q))
		}
	case g.leads():
		g.port.Refresh(func(fresh bool) {
			if state := g.node.State(); fresh && g.leads() && slices.Contains(state.Directory.Sites, q.For.Site()) && !state.MayHaveLost(q.For.Site()) {
				g.granted[q.For.Site()] = g.node.Now()
				g.node.Send(from, directory.NotLost{Nonce: q.Nonce, For: q.For, Lease: min(g.length, state.SiteLeases.Longest), Owes: state.Revoked.Owes(q.For.Site()), Strangers: state.Strangers()})
			}
		})
	case !local && leader != "":
		g.node.Send(leader, q)
	}
}

// Answered takes another site's answer to a poll, or the leader's to a request that came through this node.
func (g *Grantor) Answered(from cluster.Node, answer directory.NotLost) {
	if from.Site() == g.node.Site() && answer.For != "" && answer.For.Site() != g.node.Site() {
		g.node.Send(answer.For, answer)
	} else if answer.Nonce == g.poll.nonce && len(g.poll.about) > 0 {
		g.polled(from.Site(), answer)
	}
}

func (g *Grantor) leads() bool {
	if !g.node.Leading() || g.node.State().Version < ledger.Version5 {
		return false
	}
	if term := g.port.Term(); term != g.term {
		g.term, g.since = term, g.node.Now()
	}
	return true
}

// over reports whether any lease that was asked for by the given time has run out.
func (g *Grantor) over(asked clock.Time) bool {
	longest := max(g.node.State().SiteLeases.Longest, g.length)
	return g.node.Now().Sub(asked) > longest+drift(longest)
}

// ended reports, at the leader, whether the sites are lost and hold no lease from this one.
func (g *Grantor) ended(sites []cluster.Site) bool {
	state := g.node.State()
	return !slices.ContainsFunc(sites, func(site cluster.Site) bool {
		if !slices.Contains(state.SiteLeases.Running, site) {
			return !state.LostSites[site]
		}
		lost, seen := g.lost[site]
		return !seen || !g.over(min(lost, max(g.since, g.granted[site])))
	})
}

// Follow is called several times a second while the node is current. It tells the ledger of the leases that have run out, and of a change in their length.
func (g *Grantor) Follow() {
	leases := g.node.State().SiteLeases
	for _, site := range leases.Running {
		g.lost[site] = cmp.Or(g.lost[site], g.node.Now())
	}
	if !g.leads() {
		return
	}
	if len(leases.Running) > 0 && g.ended(leases.Running) {
		g.canvass(leases.Running)
	}
	if g.length > leases.Longest || g.length < leases.Longest && g.over(g.since) {
		port.ProposeOnce(g.node, ledger.BoundSiteLeases{Longest: g.length, Look: ledger.Look{Term: g.term}}, nil)
	}
}
