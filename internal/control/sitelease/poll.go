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

	// unrecorded is since when each site that records no leases is known to grant none.
	unrecorded map[cluster.Site]clock.Time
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
	lost, on, against := p.about, p.about, 0
	for _, a := range p.answers {
		lost, on = ledger.Except(lost, a.Fenced...), ledger.Except(on, a.Stopped...)
	}
	for _, a := range p.answers {
		if len(ledger.Except(on, a.Heedless...)) == len(on) {
			against++
		}
	}
	return len(on) == 0 || against > len(lost) || against == 1 && len(lost) == 1
}

func (g *Grantor) polled(by cluster.Site, answer directory.NotLost) {
	p := &g.poll
	since, known := p.unrecorded[by]
	switch {
	case answer.For != "":
		p.answers[by] = answer
	case known && g.over(since):
		p.answers[by] = directory.NotLost{Heedless: p.about}
	case !known && !slices.Contains(g.node.State().Directory.Awaited, by): // so it has the same losses
		p.unrecorded[by] = g.node.Now()
	}
}

// canvass asks the sites that have yet to say that the lost ones hold no lease of theirs, and tells the ledger once all have.
// While that fences nobody it goes on asking, since any of them may get an operator's word.
func (g *Grantor) canvass(lost []cluster.Site) {
	p, now, state := &g.poll, g.node.Now(), g.node.State()
	if !slices.Equal(p.about, lost) {
		*p = poll{about: lost, nonce: g.node.Rand.Uint64() | 1, began: now, answers: map[cluster.Site]directory.NotLost{}, unrecorded: map[cluster.Site]clock.Time{}}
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
		port.ProposeOnce(g.node, ledger.EndSiteLease{Site: last}, nil)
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
