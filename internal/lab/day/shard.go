package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/policy"
)

// reportEvery is how often a shard's flow tells its schedulers how far it has come.
const reportEvery = 2 * time.Second

// A shard is some of a stepped world's desktops, with their flows and their events.
//
// Its desktops act at their exact times, and only demands and grants wait for a step's end. That is half a step too late on average,
// so a flow makes up half a step of each change in its rate. A link then carries as much as if plans took no time.
type shard struct {
	world   *world
	index   int
	step    time.Duration
	meters  map[*direction]*meter
	granted []*flow // in this step

	letters [shards][]letter // for each desk
}

// A steppedFlow is what only a shard keeps of a flow.
type steppedFlow struct {
	size    float64       // the bytes that it last began to send
	lead    time.Duration // that it has yet to make up
	reports timer
}

func newShard(whole *world, index int, step time.Duration) *shard {
	w := *whole
	w.shard = &shard{world: &w, index: index, step: step, meters: map[*direction]*meter{}}
	return w.shard
}

func (s *shard) receive(g *policy.Grant) {
	f := s.world.flows[g.Flow.Number/shards]
	f.granted(s.world.now, g)
	s.granted = append(s.granted, f)
}

// play acts on the grants that have been received, plays a step's events, and posts the demands that follow.
func (s *shard) play() {
	w := s.world
	for _, f := range s.granted {
		if rate := f.claim.Status(w.now).Rate; rate != f.rate && f.most == 0 {
			s.backdate(f, rate)
		}
		if f.heed(w.now); f.mustTell() {
			w.touch(f)
		}
	}
	s.granted = s.granted[:0]
	w.runUntil(w.now.Add(s.step), func() bool { return true })
	for _, f := range w.touched {
		if f.touched = false; f.open && f.mustTell() {
			w.tell(f, false)
		}
	}
	w.touched = w.touched[:0]
}

// backdate has a flow take a new rate as of half a step ago. One that has yet to send gains the time instead.
func (s *shard) backdate(f *flow, rate int64) {
	f.progress(s.world.now)
	if f.lead = 0; f.left > 0 {
		f.makeUp(rate-f.rate, s.step/2)
	} else if f.rate == 0 {
		f.lead = s.step / 2
	}
	if rate == 0 {
		f.reports.stop()
	} else if f.rate == 0 {
		s.reportLater(f)
	}
}

func (s *shard) reportLater(f *flow) {
	w := s.world
	f.reports.set(w, reportEvery, func() {
		if f.progress(w.now); f.hasProgressed(w.terse) {
			w.tell(f, false)
		}
		s.reportLater(f)
	})
}

// makeUp counts a rate as having been sent for a time, or takes that back if it is negative.
func (f *flow) makeUp(rate int64, d time.Duration) {
	f.count(max(min(float64(rate)*d.Seconds(), f.left), f.left-f.size))
}

// spend returns how much of a time the flow's lead covers.
func (f *flow) spend(d time.Duration) time.Duration {
	d = min(d, f.lead)
	f.lead -= d
	return d
}

func (s *shard) send(to *direction, seat policy.Seat, demand *policy.Demand, u urgency) {
	l := letter{to: to, seat: seat, urgency: u}
	if demand != nil {
		l.demand = *demand
	}
	s.letters[to.desk] = append(s.letters[to.desk], l)
}
