package day

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// A packet of 1,500 bytes carries 1,448 of a stream, of which TLS takes 22 in each 16 KiB.
	payloadShare = 1448.0 / 1500 * (1 - 22.0/16384)

	// firstWindow is what TCP sends in its first round trip. It doubles in each that follows.
	firstWindow = 10 * 1448

	// mostExchanges bounds the messages of one instant, should two schedulers fail to agree.
	mostExchanges = 16
)

// A site has one uplink.
type site struct {
	name     cluster.Site
	nodes    []cluster.Node
	delay    time.Duration // one way, to the metro core
	up, down direction
	reported report.Traffic

	silent bool // no other site can reach it
	held   bool // its desktops may not leave, nor be copied ahead
}

type direction struct {
	site   *site
	uplink policy.Uplink
	*scheduler
}

type scheduler struct {
	schedule policy.Schedule
	stale    bool // it must plan again

	// Of a world that is no shard.
	meter meter
	soon  timer

	desk int        // that plans for it, in a stepped world
	due  clock.Time // when that must, at the latest, unless zero
}

// A meter follows one world's flows on one direction.
type meter struct {
	sending []*flow // that have a rate
	carried float64 // bytes on the wire, ever
}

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

// A flow is a place in two schedules, which one transfer after another uses.
type flow struct {
	claim    policy.Claim
	from, to *site
	meters   [2]*meter // up, then down
	open     bool
	touched  bool

	rate    int64
	soon    bool
	most    int64      // that it uses of that, unless zero
	since   clock.Time // when left was brought up to date
	left    float64    // bytes that are being sent; see send
	told    float64    // as of the last demand
	changed func()     // is called when the rate or soon has changed

	terseFlow
	steppedFlow
}

func (w *world) newFlow(from, to *site, ends [2]int, changed func()) *flow {
	f := &flow{from: from, to: to, changed: changed, meters: [2]*meter{w.meterOf(&from.up), w.meterOf(&to.down)}}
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

func (f *flow) roundTrip() time.Duration { return 2 * (f.from.delay + f.to.delay) }

// warmUp returns the time that a new session loses, at the flow's rate, while its window grows.
func (f *flow) warmUp() time.Duration {
	doublings := math.Log2(float64(f.rate) * f.roundTrip().Seconds() / firstWindow)
	return time.Duration(float64(f.roundTrip()) * max(doublings-1, 0))
}

func (w *world) want(f *flow, need policy.Need, since clock.Time) {
	f.open = true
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

// send sets how many bytes are being sent from now on, and returns how many of the last were not.
func (f *flow) send(now clock.Time, bytes float64) (unsent float64) {
	f.progress(now)
	unsent, f.left, f.told, f.size = f.left, bytes, bytes, bytes
	if bytes > 0 && f.lead > 0 {
		f.makeUp(f.rate, f.spend(f.lead))
	}
	return unsent
}

func (f *flow) progress(now clock.Time) {
	sent := min(float64(min(f.rate, cmp.Or(f.most, f.rate)))*now.Sub(f.since).Seconds(), f.left)
	f.since = now
	f.count(sent)
}

func (f *flow) count(sent float64) {
	f.left -= sent
	f.claim.Revise(-int64(sent))
	f.carry(sent)
}

func (f *flow) carry(bytes float64) {
	for _, m := range f.meters {
		m.carried += bytes / payloadShare
	}
}

func (f *flow) setRate(rate int64) {
	for _, m := range f.meters {
		if f.rate == 0 && rate > 0 {
			m.sending = append(m.sending, f)
		} else if f.rate > 0 && rate == 0 {
			m.sending = slices.DeleteFunc(m.sending, func(other *flow) bool { return other == f })
		}
	}
	f.rate = rate
}

func (w *world) tell(f *flow, done bool) {
	f.progress(w.now)
	up, down, _ := f.claim.Tell(w.now, policy.Unhindered, done)
	f.told = f.left
	w.post(&f.from.up, &up, f.ends[0].hears(&up, f.wants))
	w.post(&f.to.down, &down, f.ends[1].hears(&down, f.wants))
	f.wants = false
}

// post gives a scheduler a demand, if there is one, and has it plan.
func (w *world) post(d *direction, demand *policy.Demand, u urgency) {
	if w.shard != nil {
		w.shard.send(d, demand, u)
		return
	}
	if demand != nil {
		d.schedule.Take(w.now, *demand)
	}
	switch {
	case d.stale:
	case u == planNow || !w.terse:
		d.stale, w.stale = true, append(w.stale, d)
	case u == planSoon && d.soon.events == nil:
		d.soon.set(w, planWithin, func() { w.post(d, nil, planNow) })
	}
}

// replan has a direction planned again, though no demand has changed.
func (w *world) replan(d *direction) { w.post(d, nil, planSoon) }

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

// heed acts on the flow's grants.
func (f *flow) heed(now clock.Time) {
	if status := f.claim.Status(now); status.Rate != f.rate || status.Soon() != f.soon {
		f.progress(now)
		f.setRate(status.Rate)
		f.soon = status.Soon()
		f.changed()
	}
}

// report stands for the demands that a sending flow repeats: it tells the schedulers that are about to plan of any real progress.
func (w *world) report() {
	for _, d := range w.stale {
		for _, f := range d.meter.sending {
			if f.progress(w.now); f.most == 0 && f.left < f.told*0.9 {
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
		w.grants = d.schedule.AppendPlan(w.grants[:0], w.now, d.uplink)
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

// setUplink changes what one of a site's schedulers shares out.
func (w *world) setUplink(d *direction, uplink policy.Uplink) {
	uplink.OnTime, uplink.Scale = w.due, w.scale
	d.uplink = uplink
	w.replan(d)
}

// setRates holds a site's link to a rate, or to its own if that is lower. Nodes have one setting for both directions, the scenario's uplink_mbit,
// so a faster way in goes unused. They are taken to find a slower one, and other tenants' share, at once.
func (w *world) setRates(site scenario.Site, mbit float64, copyAhead bool) {
	set := func(d *direction, mbit float64) {
		w.setUplink(d, policy.Uplink{Rate: int64(max(mbit-site.OtherMbit, 0.1) * policy.Mbit), CopyAhead: copyAhead})
	}
	set(&w.sites[site.Name].up, min(mbit, site.UplinkMbit))
	set(&w.sites[site.Name].down, min(mbit, site.UplinkMbit, site.DownlinkMbit))
}

// carriedBy returns the bytes that the world's flows have ever put on a direction.
func (w *world) carriedBy(d *direction) float64 {
	m := w.meterOf(d)
	for _, f := range m.sending {
		f.progress(w.now)
	}
	return m.carried
}

// traffic returns what each site's link has carried since it last did, in some worlds that have the same sites.
func traffic(worlds ...*world) map[string]report.Traffic {
	links := map[string]report.Traffic{}
	for _, name := range slices.Sorted(maps.Keys(worlds[0].sites)) {
		s := worlds[0].sites[name]
		var total report.Traffic
		for _, w := range worlds {
			total.UpBytes, total.DownBytes = total.UpBytes+uint64(w.carriedBy(&s.up)), total.DownBytes+uint64(w.carriedBy(&s.down))
		}
		links[string(name)] = report.Traffic{UpBytes: total.UpBytes - s.reported.UpBytes, DownBytes: total.DownBytes - s.reported.DownBytes}
		s.reported = total
	}
	return links
}

func (w *world) addSite(name cluster.Site, nodes int, delay time.Duration) *site {
	s := &site{name: name, delay: delay}
	for i := range nodes {
		s.nodes = append(s.nodes, cluster.Node(string(name)+"/"+strconv.Itoa(i+1)))
	}
	for _, d := range [...]*direction{&s.up, &s.down} {
		*d = direction{site: s, scheduler: &scheduler{schedule: policy.Schedule{Reliable: true}}}
	}
	w.sites[name] = s
	return s
}
