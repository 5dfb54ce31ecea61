package policy

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A plan is one pass down a schedule's flows, in order.
type plan struct {
	*Schedule
	now    clock.Time
	uplink Uplink
	total  int64 // the rate to share out
	left   int64
	grants []Grant

	users share
	level int64 // that no user may pass; zero until the first has been dealt with
	lanes lanes

	// crowded says that the useful copies ahead would take longer than a move may. Idle moments then make
	// someone late, so the link is kept full at some cost to the moves that are under way.
	crowded bool

	place  int   // moves so far
	before int64 // and their bytes
	filled bool  // some copy ahead has found no room
	behind bool  // before now includes the useful copies ahead
}

func newPlan(s *Schedule, now clock.Time, uplink Uplink, total int64) plan {
	p := plan{Schedule: s, now: now, uplink: uplink, total: total, users: newShare(s.waiting, total, s.scratch.uses[:0]), lanes: lanes{total: total}}
	s.scratch.uses = p.users.uses
	p.crowded = s.isCrowded(uplink, total)
	if p.crowded && len(s.waiting) == 0 {
		p.total = total * fullPerMille / goodputPerMille
	}
	p.total = min(p.total, uplink.besideAcknowledgements())
	p.left = p.total - p.users.kept(total)
	return p
}

func (s *Schedule) isCrowded(uplink Uplink, total int64) bool {
	return uplink.CopyAhead && s.ahead.usefulBytes > carried(total, uplink.OnTime)
}

// Acknowledgements and grants take this part of a flow's rate, the other way.
const acknowledgingPart = 36

// besideAcknowledgements returns the most that fits. A queue in either direction is in every flow's round trip, so it would slow both.
func (u Uplink) besideAcknowledgements() int64 {
	return max(u.Rate*fullPerMille/1000-min(u.Reverse, u.Rate)/acknowledgingPart, 1)
}

func (p *plan) full() bool { return p.left < p.total/smallestSharePart }

func (p *plan) offerAll(flows []*entry) {
	for _, e := range flows {
		p.offer(e)
	}
}

// offerLate deals with the moves that wait for the useful copies ahead, and tells them of that wait.
func (p *plan) offerLate(flows []*entry) {
	if p.behind = len(flows) > 0 && p.uplink.CopyAhead; p.behind {
		p.before += p.ahead.usefulBytes
	}
	p.offerAll(flows)
}

// offerAhead deals with copies ahead until the link is full.
func (p *plan) offerAhead(flows queue) {
	if p.place > 0 && !p.crowded {
		held := max(p.left-p.total/2, 0) // room for the moves' last deltas, which come too suddenly to make way for
		p.left -= held
		defer func() { p.left += held }()
	}
	for place := range flows {
		if p.full() || !p.uplink.CopyAhead {
			p.filled = true
			return
		}
		if e := flows.at(place); e.attended || !p.uncalled(e) { // most of a long queue has nothing, and gets nothing
			p.offer(e)
		}
	}
}

func (p *plan) offer(e *entry) {
	rate := p.rateFor(e)
	p.answer(e, rate)
	switch {
	case rate == 0:
	case e.Limit == 0:
		*e.peer.called.in(p.seq)++
	default:
		p.left -= min(rate, p.useOf(e))
		takeSession(e.end.sessions.in(p.seq), e)
	}
	if e.Class == CutoverClass || e.Class == MoveClass {
		p.place, p.before = p.place+1, p.before+e.Bytes
	}
}

// handOver is the lookahead of a copy ahead on a crowded link. The next begins about half of that before its end, which hides its greeting too.
const handOver = 160 * time.Millisecond

func (p *plan) useOf(e *entry) int64 {
	if p.crowded && e.Class == AheadClass {
		return min(e.use(), int64(float64(e.Bytes)/handOver.Seconds()))
	}
	return e.use()
}

// takeSession counts the flow against its node's sessions if it needs one, and reports false if none is left.
func takeSession(taken *int64, e *entry) bool {
	free := !e.Session || *taken < mostSessions
	if free && e.Session {
		*taken += e.weight()
	}
	return free
}

// uncalled reports whether the flow's other end will take enough earlier flows first.
func (p *plan) uncalled(e *entry) bool {
	return e.Limit == 0 && (!p.Terse || e.Class != AheadClass) && *e.peer.called.in(p.seq) >= mostLanes
}

func (p *plan) rateFor(e *entry) int64 {
	queued := e.Class >= MoveClass
	switch {
	case e.Class == UserClass:
		if p.level == 0 {
			p.left += p.users.kept(p.total)
			// A user who has just begun shows little use, and must not be held to that.
			p.level = max(p.users.level(max(min(p.left, p.total-p.users.reserve), p.total/usersPart)), 1)
		}
		return p.level
	case p.full():
		return 0
	case queued && p.uncalled(e):
		return 0
	case queued && e.Session && *e.end.sessions.in(p.seq) >= mostSessions:
		return 0
	}
	// A flow that is counted as using little is offered little more, since others are offered the same room.
	rate := min(p.left, max(2*e.use(), p.total/2))
	if lane, narrow := p.lane(e); narrow {
		rate = min(rate, max(lane, 2*e.Floor))
	}
	return rate
}

// lane returns the most that a flow should have, if it is to leave room for those after it.
func (p *plan) lane(e *entry) (rate int64, narrow bool) {
	move := e.Class == MoveClass
	switch {
	case move && e.rank.standing == starved && (p.swamped && p.crowded || slices.ContainsFunc(p.waiting, func(e *entry) bool { return e.rank.standing == timely || e.rank.standing == pressing })):
		return p.total / starvedPart, true
	case !e.short(p.total):
		return 0, false
	case move && e.rank.standing == timely:
		return max(p.total/p.lanesOf(e), int64(dueMargin*float64(e.Bytes)/max(e.slack, lookahead).Seconds())), true
	}
	return p.total / p.lanesOf(e), true
}

// answer sends a grant if the flow has asked, if its rate or its nearness is news, or if it seems not to have heard that its turn has come.
func (p *plan) answer(e *entry, rate int64) {
	e.planned = p.seq
	unheard := !p.Reliable && e.unheard() && p.now.Sub(e.sent) >= 2*activeRepeat
	soon := e.Class == MoveClass && p.place < soonPlace && e.grant.Place >= soonPlace
	if !e.asked && !unheard && !soon && !differs(rate, e.grant.Rate) {
		return
	}
	if e.grant.Rate == 0 {
		e.offered = p.now
	}
	g := Grant{
		Flow: e.Flow, Down: e.Down, Seq: p.seq, Rate: rate,
		Capacity: p.capacity.found, Ceiling: p.capacity.ceiling, Place: p.place, Wait: p.wait(e),
	}
	if g.Quiet = quiet(e, g); e.Class == AheadClass {
		g.Pressure, g.Back, g.Usual, g.Rushes = p.Pressure(), p.uplink.Back, p.pressure.toldUsual, p.uplink.Rushes
	}
	if e.grant, e.sent, e.asked, p.grants = g, p.now, false, append(p.grants, g); rate > 0 {
		p.attend(e)
	}
}

// wait returns how long the link would take for all that comes before a flow.
func (p *plan) wait(e *entry) time.Duration {
	before := p.before
	switch {
	case e.Class != AheadClass:
	case !p.filled:
		return 0
	case !p.behind: // a copy's place among the others is not worked out
		before += max(p.ahead.usefulBytes, e.Bytes)
	}
	if p.behind && e.Replaces != 0 {
		if own := p.flows[FlowID{e.Flow.Node, e.Replaces}]; own != nil && !own.Done && own.Class == AheadClass && !own.Spare {
			before -= own.Bytes
		}
	}
	return OnLink(before, p.total)
}

// quiet returns how long a flow may stay silent. A successor to the scheduler hears of it only after that, so a move near its turn may not.
func quiet(e *entry, g Grant) time.Duration {
	switch {
	case e.Class < MoveClass || g.Rate > 0 && e.Limit > 0:
		return 0
	case e.Class == AheadClass || g.Rate > 0: // its other end decides
		return longestQuiet
	}
	return min(g.Wait/quietPart, longestQuiet)
}
