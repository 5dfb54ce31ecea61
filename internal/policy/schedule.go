package policy

import (
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Schedule shares out one direction of one uplink. It is soft state, which demands rebuild.
//
// Flows are not given fair shares. The first in rank gets all that it can use, so each move
// sees the whole link and converges, and the second gets what is left, which hides round trips.
// A queue of short flows is served a few at a time, for the same reason. Users are the exception:
// they come before moves, and share equally when there is too little.
//
// A plan costs by the number of moves and users, and hardly by the copies ahead that wait.
type Schedule struct {
	// Reliable says that no message is lost and no flow dies, as in the simulator. Nothing then expires or is repeated.
	Reliable bool

	// Terse lets an offer stand to a copy ahead that its other end holds back, so that plans need not visit it. The flow learns its true rate as it takes the offer up.
	// That saves most grants. It is off on real nodes, where the flow would send at the old rate for a round trip. Set it before the first demand,
	// and only if grants take no time, as in a simulated month. See journal/month-simulator.md.
	Terse bool

	flows    map[FlowID]*entry
	waiting  []*entry // that someone waits for: cutovers, users and moves
	ahead    backlog
	attended []*entry // that hold a grant, or are owed an answer
	peers    map[cluster.Site]*peer
	ends     map[cluster.Node]*end
	allEnds  []*end
	scratch  scratch
	swamped  bool // see swampedAfter
	swept    clock.Time

	capacity capacity
	pressure pressure
	rushes   rushLog
	carried  map[traffic]average
	seq      uint64
	inUse    int64
}

// scratch is memory that each plan uses again.
type scratch struct {
	moves, kept  []*entry
	before, uses []int64
}

// A peer is what a schedule counts of the flows to or from one other site, and an end of those of one of its own nodes.
type (
	peer struct {
		called, heldMoves tally
		heldAhead         int64
	}
	end struct {
		sessions, wanted tally
		able, ableWeight int64 // the able copies ahead that need a session, and how many of the mostSessions they would take
	}
)

// A tally is a count that lasts for one plan.
type tally struct {
	plan uint64
	n    int64
}

func (t *tally) in(plan uint64) *int64 {
	if t.plan != plan {
		*t = tally{plan: plan}
	}
	return &t.n
}

func lookUp[K comparable, V any](m *map[K]*V, key K) *V {
	if *m == nil {
		*m = map[K]*V{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(V)
	}
	return (*m)[key]
}

type entry struct {
	Demand
	peer       *peer
	end        *end
	attended   bool
	parked     bool   // see Schedule.Terse
	asked      bool   // it has yet to be answered
	planned    uint64 // the latest plan that has dealt with it
	rank       rank
	impatience float64
	waited     time.Duration // as of the latest plan
	slack      time.Duration // and what was then left for a move's rounds, if it is to be in time
	heard      clock.Time
	grant      Grant      // the last sent
	sent       clock.Time // when that was
	offered    clock.Time // when it last rose from nothing
}

// Take notes a demand, unless it is out of date or makes no sense.
func (s *Schedule) Take(now clock.Time, d Demand) {
	e := s.flows[d.Flow]
	if e == nil {
		e = NewSeat().entry
	}
	s.TakeAt(Seat{e}, now, &d)
}

// A Seat is one flow's place in one schedule. A Reliable schedule forgets no flow, so its caller may keep the seats, and spare it a search at each demand.
type Seat struct{ entry *entry }

// NewSeat returns one that has had no demand.
func NewSeat() Seat { return Seat{&entry{Demand: Demand{Done: true}}} }

// TakeAt is Take for the flow that has the seat.
func (s *Schedule) TakeAt(seat Seat, now clock.Time, d *Demand) {
	e := seat.entry
	switch known := e.peer != nil; {
	case !d.sane() || known && d.Seq <= e.Seq:
		return
	case !known:
		if s.flows == nil {
			s.flows = map[FlowID]*entry{}
		}
		s.flows[d.Flow] = e
	case d.Sent != e.Sent: // but not at first, or a new scheduler would count all that the flow has ever sent
		s.count(now, traffic{d.Class, d.Flow.Node.Site()}, d.Sent-e.Sent)
	}
	parked := s.parks(d, e.grant)
	e.heard, e.asked = now, !d.Done && !parked
	switch same := d.Done == e.Done && d.Class == e.Class && d.Worth == e.Worth && d.Spare == e.Spare; {
	case !same:
		s.unlist(e)
		s.update(e, d)
		e.parked = parked
		s.list(e)
	case !d.Done && d.Class == AheadClass:
		s.ahead.count(e, -1)
		s.update(e, d)
		s.ahead.count(e, 1)
		s.ahead.park(e, parked)
	default:
		s.update(e, d)
	}
	if d.Done {
		e.grant = Grant{}
	}
	s.attend(e)
}

// parks reports whether a flow's offer may stand, with no plan's attention.
func (s *Schedule) parks(d *Demand, offer Grant) bool {
	return s.Terse && d.Class == AheadClass && !d.Done && d.Limit == 0 && offer.Rate > 0
}

func (s *Schedule) update(e *entry, d *Demand) {
	if e.peer == nil || d.Peer != e.Peer || d.node() != e.node() {
		if e.peer, e.end = lookUp(&s.peers, d.Peer), lookUp(&s.ends, d.node()); len(s.ends) > len(s.allEnds) {
			s.allEnds = append(s.allEnds, e.end)
		}
	}
	e.Demand = *d
}

func (s *Schedule) list(e *entry) {
	switch {
	case e.Done:
	case e.Class == AheadClass:
		s.ahead.insert(e)
	default:
		s.waiting = append(s.waiting, e)
	}
}

func (s *Schedule) unlist(e *entry) {
	switch {
	case e.Done:
	case e.Class == AheadClass:
		s.ahead.remove(e)
	default:
		i := slices.Index(s.waiting, e)
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
}

func (s *Schedule) attend(e *entry) {
	if !e.attended {
		e.attended, s.attended = true, append(s.attended, e)
	}
}

// Idle reports whether the schedule has no reason to plan before the next demand.
func (s *Schedule) Idle() bool { return len(s.flows) == 0 }

// appetite returns the rate that the flow would use, if nothing held it back.
func (e *entry) appetite() int64 { return e.Bytes*int64(time.Second/lookahead) + e.Floor }

func (e *entry) use() int64 { return min(e.Limit, e.appetite()) }

// sending reports whether room is being kept for the flow, so that it should be heard from often.
func (e *entry) sending() bool { return e.grant.Rate > 0 && e.Limit > 0 && e.Class != UserClass }

// unheard reports whether the flow has yet to show that it knows of its offer.
func (e *entry) unheard() bool { return e.grant.Rate > 0 && e.heard < e.offered }

// expire forgets the flows that have fallen silent. One that has ended is kept until then, so that a late demand cannot revive it.
func (s *Schedule) expire(now clock.Time) {
	if s.Reliable || now.Sub(s.swept) < activeRepeat {
		return
	}
	s.swept = now
	for id, e := range s.flows {
		since, life := e.heard, missedWaiting*waitingRepeat+e.grant.Quiet
		if e.sending() || e.unheard() {
			since, life = max(e.heard, e.offered), missedActive*activeRepeat
		}
		if now.Sub(since) > life {
			s.unlist(e)
			e.Done = true
			delete(s.flows, id)
		}
	}
	if s.Idle() {
		s.peers, s.ends, s.allEnds = nil, nil, nil
	}
}

// Plan offers each flow all that those before it leave, and returns the grants that should be sent.
func (s *Schedule) Plan(now clock.Time, uplink Uplink) []Grant { return s.AppendPlan(nil, now, uplink) }

// AppendPlan is Plan for a caller that has a slice to use again.
func (s *Schedule) AppendPlan(grants []Grant, now clock.Time, uplink Uplink) []Grant {
	s.expire(now)
	s.seq = max(s.seq+1, uint64(now))
	total := s.capacity.update(now, uplink.Goodput(), s.attended)
	s.notePressure(now, uplink.Scale, uplink.Goodput())
	urgent := s.rankWaiting(now, uplink, total)
	useful, spare := s.ahead.awake.split()
	p := newPlan(s, now, uplink, total)
	p.grants = grants
	p.offerAll(s.waiting[:urgent])
	p.offerAhead(useful)
	p.offerLate(s.waiting[urgent:])
	p.offerAhead(spare)
	s.attended = slices.DeleteFunc(s.attended, func(e *entry) bool {
		if !e.Done && !e.parked {
			if e.planned != s.seq {
				p.answer(e, 0)
			}
			s.ahead.park(e, s.parks(&e.Demand, e.grant))
		}
		e.attended = !e.Done && !e.parked && e.grant.Rate > 0
		return !e.attended
	})
	s.inUse = p.total - p.left
	return p.grants
}

// InUse returns the rate that the latest plan has given out.
func (s *Schedule) InUse() int64 { return s.inUse }

const (
	unlimited = math.MaxInt64
	never     = time.Duration(math.MaxInt64 / 4)
)
