package policy

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Passage is a Claim that may go round a cut path, through a third site. It then crosses that site's uplink twice,
// and takes its turn there in both directions, as a flow of that site's own would.
type Passage struct {
	Claim
	third *Claim // nil while the flow crosses no third site
}

// Through names the node of a third site that passes the flow on, or none. A site that is left forgets the flow by itself.
func (p *Passage) Through(third cluster.Node) {
	if p.third != nil && p.third.to.Site() != third.Site() {
		p.third, p.news = nil, true
	}
	if third == "" {
		return
	}
	if p.third == nil {
		p.third = &Claim{ID: p.ID}
	}
	p.third.Redirect(third)
}

// atThird returns the claim on the third site, with the flow's present need.
func (p *Passage) atThird() *Claim {
	p.third.need, p.third.since, p.third.stalled = p.need, p.since, p.stalled
	return p.third
}

// Granted takes the answer of any of the schedulers, and reports whether it is the latest.
func (p *Passage) Granted(now clock.Time, from cluster.Node, g Grant) bool {
	switch site := from.Site(); {
	case site == p.ID.Node.Site() || site == p.to.Site():
		return p.Claim.Granted(now, from, g)
	case p.third != nil && site == p.third.to.Site():
		return p.third.Granted(now, from, g)
	}
	return false
}

// Status returns the flow's standing. A third site that holds it back counts as far.
func (p *Passage) Status(now clock.Time) Status {
	s := p.Claim.Status(now)
	if p.third == nil {
		return s
	}
	t := p.third.Status(now)
	if !s.Known || !t.Known {
		return Status{}
	}
	s.Far, s.Place, s.Wait = s.Far || t.Rate < s.Rate, max(s.Place, t.Place), max(s.Wait, t.Wait)
	s.Rate, s.Capacity, s.Ceiling = min(s.Rate, t.Rate), min(s.Capacity, t.Capacity), min(s.Ceiling, t.Ceiling)
	return s
}

// Due returns when Tell should next be called.
func (p *Passage) Due(now clock.Time) clock.Time {
	if p.third == nil {
		return p.Claim.Due(now)
	}
	return min(p.Claim.Due(now), p.atThird().Due(now))
}

// Tell is Claim.Tell. Any demands for a third site go to pass. The ends hear what that site has offered, and it hears what they have.
func (p *Passage) Tell(now clock.Time, usage Usage, done bool, pass func(cluster.Node, Demand)) (up, down Demand, via cluster.Node) {
	if p.third == nil || p.need == nil {
		return p.Claim.Tell(now, usage, done)
	}
	within := func(other *Claim) Usage {
		return Usage{Sent: usage.Sent, Usable: min(usage.Usable, other.Status(now).Rate), Sample: usage.Sample}
	}
	out, in, scheduler := p.atThird().Tell(now, within(&p.Claim), done)
	out.Peer, in.To = p.to.Site(), p.to
	pass(scheduler, in)
	pass(scheduler, out)
	return p.Claim.Tell(now, within(p.third), done)
}
