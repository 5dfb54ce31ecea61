package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A move that has waited this long ranks as half its size, after twice as long as a third, and so on. So none
	// starves, and yet on an overloaded link each waits in proportion to its size: late first visits make no commuter late.
	ageing = 10 * time.Second

	// lookahead is how long before its end a flow begins to hand the link to the next. It hides the grant's round trip.
	lookahead = 40 * time.Millisecond

	// A flow gets nothing rather than less than this part of the link.
	smallestShare = 16
)

// A Class is a kind of traffic. A lower one goes first, but for what a share sets aside.
type Class uint8

// The classes, in order.
const (
	Cutover Class = iota
	Users         // between a desktop and a user at another site
	Move
	Ahead
	classes
)

// A Need is what a flow has to send.
type Need struct {
	Class Class
	Bytes int64   // on the link, before it is done
	Floor int64   // bytes a second that it will go on needing once those are sent
	Worth float64 // for Ahead: how much use each byte is likely to be
}

// A FlowID names a flow.
type FlowID struct {
	Node   cluster.Node
	Number uint64
}

// A Demand is a flow's state, as it tells the scheduler of one of its two uplinks.
type Demand struct {
	Flow FlowID
	Down bool         // the flow enters the scheduler's site
	Peer cluster.Site // at its other end
	Seq  uint64
	Done bool

	Need
	Waited time.Duration
	Limit  int64 // the most that it can use, for reasons that lie elsewhere
	Sent   int64 // bytes that it has written so far

	// Sample is set if the flow has been sending.
	Sample *Sample
}

// sane reports whether the demand's figures can be shared out and added up.
func (d Demand) sane() bool {
	amount := func(n int64) bool { return n >= 0 && n < 1<<48 }
	return amount(d.Bytes) && amount(d.Sent) && amount(d.Floor) && d.Limit >= 0 && d.Worth >= 0 && d.Waited >= 0 && d.Class <= Ahead && (d.Sample == nil || amount(d.Sample.Delivered))
}

// A Grant is a scheduler's answer. The flow may send at the lower of its two grants' rates.
type Grant struct {
	Flow FlowID
	Down bool
	Seq  uint64 // rises with time, for one scheduler

	Rate     int64 // bytes a second
	Capacity int64 // of the uplink, as it is now thought to be
	Ceiling  int64 // and as the operator has it
	Place    int   // how many moves are ahead
	Wait     time.Duration
}

// Mbit is a megabit a second, in bytes.
const Mbit = 1e6 / 8

// A Policy is what an operator has said about an uplink.
type Policy struct {
	Rate      int64 // bytes a second that it may carry each way, headers included
	CopyAhead bool
}

// A schedule shares out one direction of one uplink. It is soft state, rebuilt from demands within a second.
type schedule struct {
	flows    []*entry
	capacity capacity
	carried  map[traffic]average
	seq      uint64
}

type entry struct {
	Demand
	heard clock.Time
	grant Grant // the last sent
	asked bool  // it has yet to be answered
}

func (s *schedule) take(now clock.Time, d Demand) {
	i := slices.IndexFunc(s.flows, func(e *entry) bool { return e.Flow == d.Flow })
	if i < 0 {
		i, s.flows = len(s.flows), append(s.flows, new(entry))
	}
	if e := s.flows[i]; d.Seq > e.Seq {
		if e.Seq > 0 { // or a new scheduler would count all that the flow has ever sent
			s.count(now, traffic{d.Class, d.Flow.Node.Site()}, d.Sent-e.Sent)
		}
		e.Demand, e.heard, e.asked = d, now, !d.Done
	}
}

// rank orders flows within their class: moves by least remaining, and copies ahead by most expected use for a byte.
// Both of a flow's schedulers rank it alike, so they do not wait for each other.
func (e *entry) rank(now clock.Time) float64 {
	if e.Class == Ahead {
		return -e.Worth
	}
	return float64(e.Bytes) / (ageing + e.Waited + now.Sub(e.heard)).Seconds()
}

// appetite returns the rate that the flow would use, if nothing held it back.
func (e *entry) appetite() int64 { return int64(float64(e.Bytes)/lookahead.Seconds()) + e.Floor }

func (e *entry) use() int64 { return min(e.Limit, e.appetite()) }

// plan offers each flow all that those before it leave, and returns the grants that should be sent.
func (s *schedule) plan(now clock.Time, policy Policy) []Grant {
	s.flows = slices.DeleteFunc(s.flows, func(e *entry) bool {
		if e.grant.Rate > 0 && e.Limit > 0 && !e.Done && e.Class != Users {
			return now.Sub(e.heard) > 6*activeRepeat
		}
		return now.Sub(e.heard) > 3*waitingRepeat
	})
	slices.SortStableFunc(s.flows, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.rank(now), b.rank(now)), cmp.Compare(a.Flow.Number, b.Flow.Number))
	})
	ceiling := goodput(policy.Rate)
	total := s.capacity.update(now, ceiling, s.flows)
	s.seq = max(s.seq+1, uint64(now))

	var grants []Grant
	var place int
	var before, level int64
	users := newShare(s.flows, total)
	kept := users.kept(total)
	left, lanes, called := total-kept, newLanes(s.flows, total), map[cluster.Site]int{}
	for _, e := range s.flows {
		if e.Done {
			continue
		}
		g := Grant{Flow: e.Flow, Down: e.Down, Seq: s.seq, Capacity: s.capacity.found, Ceiling: ceiling, Place: place, Wait: duration(before, total)}
		if e.Class == Ahead && place > 0 {
			left = min(left, total/2) // room for the moves' last deltas, which come too suddenly to make way for
		}
		switch {
		case e.Class == Users:
			if level == 0 {
				left += kept
				// A user who has just begun shows little use, and must not be held to that.
				level = max(users.level(max(min(left, total-users.reserve), total/usersPart)), 1)
			}
			g.Rate = level
		case e.Class >= Move && e.Limit == 0 && called[e.Peer] >= mostLanes:
			// Its other end will take earlier flows first. An offer would only make it ask more often.
		case left >= total/smallestShare && (e.Class != Ahead || policy.CopyAhead):
			// A flow that is counted as using little is offered little more, since others are offered the same room.
			if g.Rate = min(left, max(2*e.use(), total/2)); e.short(total) {
				g.Rate = min(g.Rate, max(total/lanes.of(e), 2*e.Floor))
			}
			if e.Limit == 0 {
				called[e.Peer]++
			}
		}
		left -= min(g.Rate, e.use())
		if e.Class == Cutover || e.Class == Move {
			place, before = place+1, before+e.Bytes
		}
		if e.asked || differs(g.Rate, e.grant.Rate) {
			e.grant, e.asked = g, false
			grants = append(grants, g)
		}
	}
	return grants
}

// differs reports whether two rates are far enough apart to be worth a message.
func differs(a, b int64) bool { return max(a, b)-min(a, b) > max(a, b)/25 }

// Goodput returns the most that flows are granted under the policy.
func (p Policy) Goodput() int64 { return goodput(p.Rate) }

// goodput returns what flows may send on a link of the given rate. Headers take
// 3.7%, and the rest is room for acknowledgements, retransmissions and control.
func goodput(rate int64) int64 { return max(rate*945/1000, 1) }

func duration(bytes, rate int64) time.Duration {
	return time.Duration(float64(bytes) / float64(max(rate, 1)) * float64(time.Second))
}
