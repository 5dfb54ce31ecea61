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

	meter meter // of a world that is no shard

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

	steppedFlow
}

func (n *network) newFlow(from, to *site, ends [2]int, changed func()) *flow {
	f := &flow{from: from, to: to, changed: changed, meters: [2]*meter{n.meterOf(&from.up), n.meterOf(&to.down)}}
	number := len(n.flows)
	if n.shard != nil {
		number = number*shards + n.shard.index
	}
	f.claim = policy.Claim{ID: policy.FlowID{Node: from.nodes[ends[0]%len(from.nodes)], Number: uint64(number)}, Reliable: true}
	f.claim.Redirect(to.nodes[ends[1]%len(to.nodes)])
	n.flows = append(n.flows, f)
	return f
}

func (n *network) meterOf(d *direction) *meter {
	if n.shard == nil {
		return &d.meter
	}
	if n.shard.meters[d] == nil {
		n.shard.meters[d] = &meter{}
	}
	return n.shard.meters[d]
}

func (f *flow) roundTrip() time.Duration { return 2 * (f.from.delay + f.to.delay) }

// warmUp returns the time that a new session loses, at the flow's rate, while its window grows.
func (f *flow) warmUp() time.Duration {
	doublings := math.Log2(float64(f.rate) * f.roundTrip().Seconds() / firstWindow)
	return time.Duration(float64(f.roundTrip()) * max(doublings-1, 0))
}

func (n *network) want(now clock.Time, f *flow, need policy.Need, since clock.Time) {
	f.open = true
	f.wants = f.claim.Want(now, need, since) || f.wants
	n.touch(f)
}

func (n *network) touch(f *flow) {
	if !f.touched {
		f.touched, n.touched = true, append(n.touched, f)
	}
}

func (n *network) close(now clock.Time, f *flow) {
	if f.open {
		f.send(now, 0)
		n.tell(now, f, true)
		f.reports.stop()
		f.open, f.soon, f.steppedFlow = false, false, steppedFlow{}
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

func (n *network) tell(now clock.Time, f *flow, done bool) {
	f.progress(now)
	up, down, _ := f.claim.Tell(now, policy.Unhindered, done)
	f.told = f.left
	if n.shard != nil {
		n.shard.post(f, up, down)
		return
	}
	f.from.up.schedule.Take(now, up)
	f.to.down.schedule.Take(now, down)
	n.replan(&f.from.up)
	n.replan(&f.to.down)
}

// replan has a direction planned again, though no demand has changed.
func (n *network) replan(d *direction) {
	if n.shard != nil {
		n.shard.send(letter{to: d, urgency: planSoon})
	} else if !d.stale {
		d.stale, n.stale = true, append(n.stale, d)
	}
}

// settle exchanges demands and grants until nobody has news, and then tells each flow whose rate has changed.
// A shard leaves that to its next step.
func (n *network) settle(now clock.Time) {
	for n.shard == nil && (len(n.touched) > 0 || len(n.stale) > 0) {
		for exchange := range mostExchanges {
			for _, f := range n.touched {
				if f.open && f.claim.Due(now) <= now {
					n.tell(now, f, false)
				}
			}
			if exchange == 0 {
				n.report(now)
			}
			if !n.plan(now) {
				break
			}
		}
		touched := n.touched
		n.touched, n.spare = n.spare[:0], touched
		for _, f := range touched {
			f.touched = false
		}
		for _, f := range touched {
			f.heed(now)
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
func (n *network) report(now clock.Time) {
	for _, d := range n.stale {
		for _, f := range d.meter.sending {
			if f.progress(now); f.most == 0 && f.left < f.told*0.9 {
				n.tell(now, f, false)
			}
		}
	}
}

// plan reports whether there was any schedule to plan.
func (n *network) plan(now clock.Time) bool {
	for _, d := range n.stale {
		d.stale = false
		n.grants = d.schedule.AppendPlan(n.grants[:0], now, d.uplink)
		for _, g := range n.grants {
			f := n.flows[g.Flow.Number]
			f.claim.Granted(now, d.site.nodes[0], g)
			n.touch(f)
		}
	}
	planned := len(n.stale) > 0
	n.stale = n.stale[:0]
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
