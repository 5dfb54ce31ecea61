// Package policy decides, from round trips alone, where a user enters the cluster and where their desktop should be.
//
// It has no clock, socket or goroutine. Its owner calls Tick at a steady pace, carries out the Orders,
// and reports how each went. The constants suit a tick of one second.
package policy

import (
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Ticks is the policy's only measure of time.
type Ticks int

const (
	// A site is clearly nearer than another if it saves leastMargin, and a share of the other's round trip.
	leastMargin = 6 * time.Millisecond
	marginShare = 4

	// It must stay so for this long. Changing gateway is free, and a move is not.
	gatewayDwell Ticks = 3
	moveDwell    Ticks = 10

	// A queue can make a site seem further, but nothing can make one seem closer. So unless the
	// better site has come closer, the worse one may only have a queue, and is given this long to recover.
	doubtDwell Ticks = 90

	// Going back to a site this soon after leaving it doubles the dwell, each time in a row.
	regretWithin Ticks = 900

	maxRegrets = 5 // doublings

	// The first few refusals in a row delay only the sites that gave them.
	freeRefusals = 3

	firstBackoff    Ticks = 15
	longestBackoff  Ticks = 600 // for one site
	longestHoldback Ticks = 120 // for all
)

// Orders are what one tick asks for. A site's name is empty where there is nothing to do.
type Orders struct {
	Probe []cluster.Site // answer each with Measured or Missed
	Use   cluster.Site   // as the gateway; answer with Using, whichever site it then is
	Hint  cluster.Site   // answer with HintDeclined if it fails
	Move  cluster.Site   // in place of any earlier move; answer with DesktopAt, MoveRefused or MoveDeclined
}

// A Policy follows one user.
type Policy struct {
	survey
	random *rand.Rand

	gateway, desktop *site
	heading          *site // where a move has been ordered to, or nil
	abandoned        *site // where the move before that was going, if it had not ended
	staying          bool
	switching        bool // an order to Use is unanswered
	astray           bool // since the start, a refusal or a move by someone else, some site has always been clearly nearer

	entering, leaving, coming streak

	left    map[*site]Ticks // when the desktop was last there, or on its way there
	regrets int

	moves, hints backoff
	refused      int // moves in a row
	nextHint     Ticks
}

// New returns the policy of a user who has entered at gateway, and has measured nothing.
func New(sites []cluster.Site, gateway, desktop cluster.Site, random *rand.Rand) *Policy {
	p := &Policy{survey: newSurvey(sites, random), random: random, astray: true, left: map[*site]Ticks{}}
	p.gateway, p.desktop = p.site(gateway), p.site(desktop)
	return p
}

// Know adds the sites that have joined the cluster.
func (p *Policy) Know(sites []cluster.Site) {
	for _, name := range sites {
		p.site(name)
	}
}

// Stay ends all moves and hints. Gateways are chosen as before.
func (p *Policy) Stay() { p.staying = true }

// Tick moves time on.
func (p *Policy) Tick() (o Orders) {
	p.advance()
	if !p.sweeping() {
		p.astray = p.astray && p.ranked[0].beats(p.bound())
		if to := p.entrance(); p.entering.holds(p.now, to, p.gatewayDwell(to)) && !p.switching {
			o.Use, p.switching = to.name, true
		}
		if to := p.destination(); p.leaving.holds(p.now, to, p.moveDwell(to)) && p.now >= p.moves.until {
			p.depart(to)
			o.Move = to.name
		}
		if to := p.hint(); to != nil && !p.staying {
			o.Hint = to.name
		}
	}
	if p.entering.site != nil || p.leaving.site != nil && p.now >= p.moves.until {
		p.stirred = p.now
	}
	o.Probe = p.probes(p.gateway, p.bound(), p.entering.site, p.leaving.site)
	return o
}

// bound returns where the desktop is going, or else where it is.
func (p *Policy) bound() *site {
	if p.heading != nil {
		return p.heading
	}
	return p.desktop
}

// entrance returns a better gateway, or nil. The desktop's own site is best if it is about as near as any, since it saves crossing the WAN.
func (p *Policy) entrance() *site {
	switch best := p.ranked[0]; {
	case p.desktop != p.gateway && p.desktop.trip != unreachable && p.desktop.trip-best.trip <= margin(p.desktop.trip)/2:
		return p.desktop
	case best.beats(p.gateway):
		return best
	}
	return nil
}

// destination returns a better site for the desktop, or nil: the nearest of those that have refused it least often.
func (p *Policy) destination() (to *site) {
	if p.staying {
		return nil
	}
	for _, s := range p.nearest() {
		s.refusals.forget(p.now, longestBackoff)
		// A move that is under way is not given up for a site that may well refuse again.
		barred := s.refusals.count > 0 && (p.heading != nil || p.now < s.refusals.until)
		if s.beats(p.bound()) && !barred && (to == nil || s.refusals.count < to.refusals.count) {
			to = s
		}
	}
	if g := p.gateway; to != nil && g.refusals.count == 0 && g.beats(p.bound()) && !to.beats(g) {
		return g
	}
	return to
}

func (p *Policy) regrettable(to *site) bool {
	left, ok := p.left[to]
	return ok && p.now-left < regretWithin
}

// sure reports whether a site's lead is more than another's bad moment.
func (p *Policy) sure(to *site) bool {
	return to == nil || p.astray || to.gain() > margin(to.usual)
}

func (p *Policy) gatewayDwell(to *site) Ticks {
	if p.sure(to) || to == p.desktop || p.gateway.trip == unreachable {
		return gatewayDwell
	}
	return doubtDwell
}

func (p *Policy) moveDwell(to *site) Ticks {
	dwell := moveDwell
	if p.regrettable(to) {
		dwell <<= min(p.regrets+1, maxRegrets)
	}
	// A site that was left for its queue does come closer, when that ends.
	if !p.sure(to) || p.regrettable(to) && to.trip > p.bound().trip/3 {
		return max(dwell, doubtDwell)
	}
	return dwell
}

func (p *Policy) depart(to *site) {
	if p.regrettable(to) {
		p.regrets++
	} else {
		p.regrets = max(p.regrets-1, 0)
	}
	p.left[p.bound()], p.abandoned, p.heading, p.leaving = p.now, p.heading, to, streak{}
	p.rebase()
	if to == p.desktop { // the order only calls off the move before
		p.heading = nil
	}
}

// Using says which site's gateway the user's connections go through.
func (p *Policy) Using(name cluster.Site) {
	p.gateway, p.switching, p.entering = p.site(name), false, streak{}
}

// DesktopAt says where the desktop runs. If someone else has moved it, it is left there for a while, and for longer each time.
func (p *Policy) DesktopAt(name cluster.Site) {
	s := p.site(name)
	switch s {
	case p.desktop:
		return
	case p.heading:
		p.heading, p.refused = nil, 0
	case p.abandoned: // too late
		p.abandoned = nil
	default:
		p.astray = true
		p.moves.extend(p.now, p.random, longestBackoff, 0)
	}
	p.desktop, s.refusals, s.hinted = s, backoff{}, 0
}

// MoveRefused says that the move to a site ended without arriving, as when the site is full. It returns how long that site is left alone.
func (p *Policy) MoveRefused(name cluster.Site) Ticks {
	s := p.site(name)
	p.heading, p.astray = nil, true
	if p.refused++; p.refused > freeRefusals {
		p.moves.extend(p.now, p.random, longestHoldback, 0)
	}
	return s.refusals.extend(p.now, p.random, longestBackoff, 0)
}

// MoveDeclined says that the move came to nothing for a reason that holds for any site, such as a pin.
// It returns how long no move is ordered, which is at least wait.
func (p *Policy) MoveDeclined(wait Ticks) Ticks {
	p.heading, p.astray = nil, true
	return p.moves.extend(p.now, p.random, longestHoldback, wait)
}

// HintDeclined is MoveDeclined for a hint.
func (p *Policy) HintDeclined(name cluster.Site, wait Ticks) Ticks {
	p.site(name).hinted = 0
	return p.hints.extend(p.now, p.random, longestBackoff, wait)
}
