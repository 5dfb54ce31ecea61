package sitelease

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A poll is the question to the other sites whether their leases to the lost ones have run out.
type poll struct {
	about      []cluster.Site
	nonce      uint64
	began, due clock.Time
	answers    map[cluster.Site]directory.NotLost
}

// testimony is a site's answer to a poll.
func testimony(state *ledger.State, q directory.AmILost) directory.NotLost {
	leases := state.SiteLeases
	mayRun := slices.Concat(leases.Running, ledger.Except(leases.Presumed, q.Presumed...))
	q.Stopped, q.Heedless = ledger.Except(q.Ended, ledger.Except(mayRun, leases.Off...)...), ledger.Except(q.Ended, leases.Heeding...)
	q.Fenced = ledger.Except(q.Ended, mayRun...)
	return directory.NotLost(q)
}

// fences reports whether the answers leave the lost sites too few to keep each other running (R12).
// A tie would, but either side could then fence the other. It counts only in a cluster of two, which has no other way.
// Sites that are off count unless all are: they may have fenced this side with the others, and have granted those leases of any length.
func (p *poll) fences() bool {
	lost, on := p.about, p.about
	for _, a := range p.answers {
		lost, on = ledger.Except(lost, a.Fenced...), ledger.Except(on, a.Stopped...)
	}
	against := p.heeded(on)
	return len(on) == 0 || against > len(lost) || against == 1 && len(lost) == 1
}

// heeded returns how many of the sites that have answered are counted by all of some lost ones.
func (p *poll) heeded(by []cluster.Site) (sites int) {
	for _, a := range p.answers {
		if len(ledger.Except(by, a.Heedless...)) == len(by) {
			sites++
		}
	}
	return sites
}

// fencedFirst reports whether the lost sites whose leases have lapsed are enough to have fenced this one, before they were switched off.
// They may have passed its desktops to a site that it has never heard of. In a cluster of two, the operator's order answers for that (X5).
func (g *Grantor) fencedFirst(lost []cluster.Site) bool {
	state := g.node.State()
	lapsed := g.holder.Lapsed(ledger.Except(lost, state.Heedless(lost...)...))
	return state.Version >= ledger.Version6 && len(state.Directory.Sites)+len(lost) > 2 && len(lapsed) >= g.poll.heeded(lapsed)
}

// canvass asks the sites that have yet to say that the lost ones hold no lease of theirs, and tells the ledger once all have.
// While that fences nobody it goes on asking, since any of them may get an operator's word.
func (g *Grantor) canvass(lost []cluster.Site) {
	p, now, state := &g.poll, g.node.Now(), g.node.State()
	if !slices.Equal(p.about, lost) {
		*p = poll{about: lost, nonce: g.node.Rand.Uint64() | 1, began: now, answers: map[cluster.Site]directory.NotLost{}}
	}
	q := directory.AmILost{Nonce: p.nonce, For: g.node.Self.Node, Ended: lost, Presumed: state.SiteLeases.Presumed}
	p.answers[state.Site] = testimony(state, q)
	asked := slices.DeleteFunc(slices.Clone(state.Directory.Sites), func(site cluster.Site) bool {
		_, answered := p.answers[site]
		return answered
	})
	switch last := lost[len(lost)-1]; {
	case len(asked) > 0:
	case p.fences():
		port.ProposeOnce(g.node, ledger.EndSiteLease{Site: last, Lapsed: g.fencedFirst(lost)}, nil)
	case !state.SiteLeases.Unfenced:
		port.ProposeOnce(g.node, ledger.EndSiteLease{Site: last, Unfenced: len(state.Contenders())}, nil)
	default:
		asked = ledger.Except(state.Directory.Sites, state.Site)
	}
	if now < p.due {
		return
	}
	p.due = now.Add(port.BackOff(now.Sub(p.began)))
	for _, site := range asked {
		g.node.SendSite(site, g.node.Rand.IntN(1<<16), q)
	}
}
