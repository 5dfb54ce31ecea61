package day

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// mostExchanges bounds the messages of one instant, should two schedulers fail to agree.
const mostExchanges = 16

// A network carries flows' demands and grants. They are never lost, and take no time unless it is a shard's.
type network struct {
	shard *shard // or nil
	terse bool   // its flows are

	flows   []*flow // in the order of their numbers
	touched []*flow // whose claims may have news
	spare   []*flow // takes turns with that
	stale   []*direction
	grants  []policy.Grant
}

func (w *world) newFlow(from, to *site, ends [2]int, changed func()) *flow {
	f := &flow{from: from, to: to, changed: changed, meters: [2]*meter{w.meterOf(&from.up), w.meterOf(&to.down)}}
	f.seats = [2]policy.Seat{policy.NewSeat(), policy.NewSeat()}
	number := len(w.flows)
	if w.shard != nil {
		number = number*shards + w.shard.index
	}
	f.claim = policy.Claim{ID: policy.FlowID{Node: from.nodes[ends[0]%len(from.nodes)], Number: uint64(number)}, Reliable: true}
	f.claim.Redirect(to.nodes[ends[1]%len(to.nodes)])
	w.flows = append(w.flows, f)
	return f
}

func (w *world) meterOf(d *direction) *meter {
	if w.shard == nil {
		return &d.meter
	}
	if w.shard.meters[d] == nil {
		w.shard.meters[d] = &meter{}
	}
	return w.shard.meters[d]
}

func (w *world) want(f *flow, need policy.Need, since clock.Time) {
	f.open, f.ahead = true, need.Class == policy.AheadClass
	f.wants = f.claim.Want(w.now, need, since) || f.wants
	w.touch(f)
}

func (w *world) touch(f *flow) {
	if !f.touched {
		f.touched, w.touched = true, append(w.touched, f)
	}
}

func (w *world) close(f *flow) {
	if f.open {
		f.send(w.now, 0)
		w.tell(f, true)
		f.reports.stop()
		f.open, f.soon, f.terseFlow, f.steppedFlow = false, false, terseFlow{}, steppedFlow{}
		f.claim.Reset()
		f.setRate(0)
	}
}

func (w *world) tell(f *flow, done bool) {
	both := !w.terse || done || f.wants || !f.mustTell() // and otherwise it is only to correct a limit
	f.progress(w.now)
	up, down, _ := f.claim.Tell(w.now, policy.Unhindered, done)
	if both {
		f.told = f.left
	}
	post := func(to *direction, way int, d *policy.Demand) {
		if end := &f.ends[way]; both || end.misled(d.Limit) {
			w.post(to, f.seats[way], d, end.hears(d, f.wants))
		}
	}
	post(&f.from.up, 0, &up)
	post(&f.to.down, 1, &down)
	f.wants = false
}

// post gives a scheduler a demand, if there is one, and has it plan.
func (w *world) post(d *direction, seat policy.Seat, demand *policy.Demand, u urgency) {
	if w.shard != nil {
		w.shard.send(d, seat, demand, u)
		return
	}
	if demand != nil {
		d.schedule.TakeAt(seat, w.now, demand)
	}
	switch {
	case d.stale:
	case u == planNow || !w.terse:
		d.stale, w.stale = true, append(w.stale, d)
	case u == planSoon && !d.soon.running():
		d.soon.set(w, planWithin, func() { w.post(d, policy.Seat{}, nil, planNow) })
	}
}

// replan has a direction planned again, though no demand has changed.
func (w *world) replan(d *direction) { w.post(d, policy.Seat{}, nil, planSoon) }

// settle exchanges demands and grants until nobody has news, and then tells each flow whose rate has changed.
// A shard leaves that to its next step.
func (w *world) settle() {
	for w.shard == nil && (len(w.touched) > 0 || len(w.stale) > 0) {
		for exchange := range mostExchanges {
			for _, f := range w.touched {
				if f.open && (w.terse && f.mustTell() || !w.terse && f.claim.Due(w.now) <= w.now) {
					w.tell(f, false)
				}
			}
			if exchange == 0 {
				w.report()
			}
			if !w.plan() {
				break
			}
		}
		touched := w.touched
		w.touched, w.spare = w.spare[:0], touched
		for _, f := range touched {
			f.touched = false
		}
		for _, f := range touched {
			f.heed(w.now)
		}
	}
}

// report stands for the demands that a sending flow repeats: it tells the schedulers that are about to plan of any real progress.
func (w *world) report() {
	for _, d := range w.stale {
		for _, f := range d.meter.sending {
			if f.progress(w.now); f.most == 0 && f.hasProgressed(w.terse) {
				w.tell(f, false)
			}
		}
	}
}

// plan reports whether there was any schedule to plan.
func (w *world) plan() bool {
	for _, d := range w.stale {
		d.stale = false
		d.soon.stop()
		w.grants = d.plan(w.grants[:0], w.now)
		d.acknowledge()
		for i := range w.grants {
			f := w.flows[w.grants[i].Flow.Number]
			f.granted(w.now, &w.grants[i])
			w.touch(f)
		}
	}
	planned := len(w.stale) > 0
	w.stale = w.stale[:0]
	return planned
}
