package policy

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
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

	flows    map[FlowID]*entry
	waiting  []*entry // that someone waits for: cutovers, users and moves
	ahead    []*entry // in order
	attended []*entry // that hold a grant, or are owed an answer
	scratch  []*entry
	swept    clock.Time

	capacity capacity
	carried  map[traffic]average
	seq      uint64
}

type entry struct {
	Demand
	heard    clock.Time
	grant    Grant      // the last sent
	sent     clock.Time // when that was
	offered  clock.Time // when it last rose from nothing
	asked    bool       // it has yet to be answered
	attended bool
	planned  uint64 // the latest plan that has dealt with it
	rank     rank
	waited   time.Duration // as of the latest plan
}

// Take notes a demand, unless it is out of date or makes no sense.
func (s *Schedule) Take(now clock.Time, d Demand) {
	e := s.flows[d.Flow]
	switch {
	case !d.sane() || e != nil && d.Seq <= e.Seq:
		return
	case e == nil:
		if e = (&entry{Demand: Demand{Done: true}}); s.flows == nil {
			s.flows = map[FlowID]*entry{}
		}
		s.flows[d.Flow] = e
	case d.Sent != e.Sent: // but not at first, or a new scheduler would count all that the flow has ever sent
		s.count(now, traffic{d.Class, d.Flow.Node.Site()}, d.Sent-e.Sent)
	}
	if e.heard, e.asked = now, !d.Done; d.Done == e.Done && d.Class == e.Class && d.Worth == e.Worth && d.Spare == e.Spare {
		e.Demand = d
	} else {
		s.unlist(e)
		e.Demand = d
		s.list(e)
	}
	if d.Done {
		e.grant = Grant{}
	}
	s.attend(e)
}

func (s *Schedule) list(e *entry) {
	switch {
	case e.Done:
	case e.Class == AheadClass:
		i, _ := slices.BinarySearchFunc(s.ahead, e, compareAhead)
		s.ahead = slices.Insert(s.ahead, i, e)
	default:
		s.waiting = append(s.waiting, e)
	}
}

func (s *Schedule) unlist(e *entry) {
	list := &s.waiting
	if e.Class == AheadClass {
		list = &s.ahead
	}
	if e.Done {
		return
	}
	i := slices.Index(*list, e)
	*list = slices.Delete(*list, i, i+1)
}

func (s *Schedule) attend(e *entry) {
	if !e.attended {
		e.attended, s.attended = true, append(s.attended, e)
	}
}

// useful returns the copies ahead that are not spare.
func (s *Schedule) useful() []*entry {
	return s.ahead[:sort.Search(len(s.ahead), func(i int) bool { return s.ahead[i].Spare })]
}

// Idle reports whether the schedule has no reason to plan before the next demand.
func (s *Schedule) Idle() bool { return len(s.flows) == 0 }

// appetite returns the rate that the flow would use, if nothing held it back.
func (e *entry) appetite() int64 { return int64(float64(e.Bytes)/lookahead.Seconds()) + e.Floor }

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
}

// Plan offers each flow all that those before it leave, and returns the grants that should be sent.
func (s *Schedule) Plan(now clock.Time, uplink Uplink) []Grant {
	s.expire(now)
	s.seq = max(s.seq+1, uint64(now))
	total := s.capacity.update(now, uplink.Goodput(), s.attended)
	urgent := s.rankWaiting(now, uplink, total)
	useful := len(s.useful())
	p := newPlan(s, now, uplink, total)
	p.offerAll(s.waiting[:urgent])
	p.offerAhead(s.ahead[:useful])
	p.offerLate(s.waiting[urgent:], s.ahead[:useful])
	p.offerAhead(s.ahead[useful:])
	s.attended = slices.DeleteFunc(s.attended, func(e *entry) bool {
		if !e.Done && e.planned != s.seq {
			p.answer(e, 0)
		}
		e.attended = !e.Done && e.grant.Rate > 0
		return !e.attended
	})
	return p.grants
}

const (
	unlimited = math.MaxInt64
	never     = time.Duration(math.MaxInt64 / 4)
)
