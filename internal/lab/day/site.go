package day

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A site has one uplink.
type site struct {
	name     cluster.Site
	nodes    []cluster.Node
	delay    time.Duration // one way, to the metro core
	up, down direction
	reported report.Traffic

	silent            bool       // no other site can reach it
	held              bool       // its desktops may not leave, nor be copied ahead
	silenced, reached clock.Time // when it last began to be silent, and ceased to be

	neighbours policy.Neighbours
	counted    clock.Time // when those were

	nodeMemory, used int64 // both are zero if it has all the memory that it wants
}

// hold counts a desktop's memory against the site, or with a negative size frees it.
func (s *site) hold(memory int64) {
	if s.nodeMemory > 0 {
		s.used += memory
	}
}

// takes reports whether the site has the memory for one more desktop. One that nobody has asked for must leave a node's, and more.
func (s *site) takes(memory int64, ahead bool) bool {
	room := s.nodeMemory * int64(len(s.nodes)-1)
	free := room - s.used - memory
	return s.nodeMemory == 0 || policy.RoomAhead(free, room) || !ahead && free+s.nodeMemory >= 0
}

type direction struct {
	site   *site
	uplink policy.Uplink
	*scheduler
}

type scheduler struct {
	schedule policy.Schedule
	reverse  int64         // as in policy.Uplink
	back     time.Duration // likewise
	rushes   policy.Rushes // likewise
	stale    bool          // it must plan again

	// Of a world that is no shard.
	meter meter
	soon  timer

	desk int        // that plans for it, in a stepped world
	due  clock.Time // when that must, at the latest, unless zero
}

// plan appends the grants that are news.
func (d *direction) plan(grants []policy.Grant, now clock.Time) []policy.Grant {
	uplink := d.uplink
	uplink.Reverse, uplink.Back, uplink.Rushes = d.reverse, d.back, d.rushes
	return d.schedule.AppendPlan(grants, now, uplink)
}

// acknowledge has the other direction leave room for the acknowledgements of the latest plan.
func (d *direction) acknowledge() {
	other := &d.site.up
	if d == other {
		other = &d.site.down
	}
	other.reverse, other.back, other.rushes = d.schedule.InUse(), d.schedule.Pressure(), d.schedule.Rushes()
}

// setUplink changes what one of a site's schedulers shares out.
func (w *world) setUplink(d *direction, uplink policy.Uplink) {
	uplink.OnTime, uplink.Scale = w.due, w.scale
	d.uplink = uplink
	w.replan(d)
}

// replanHourly has every direction plan from now on, however idle it is. A node plans for both whenever either has a flow, so that each knows the other's present state.
func (w *world) replanHourly() {
	for _, s := range w.inOrder {
		w.replan(&s.up)
		w.replan(&s.down)
	}
	w.after(w.scale.Clock(policy.Hour), w.replanHourly)
}

// unimpaired is a rate that slows no link, in Mbit/s.
const unimpaired = 1e9

// setRates holds a site's link to a rate, or to its own if that is lower. Nodes are taken to find that, and other tenants' share, at once.
func (w *world) setRates(site scenario.Site, mbit float64, copyAhead bool) {
	set := func(d *direction, mbit float64) {
		w.setUplink(d, policy.Uplink{Rate: int64(max(mbit-site.OtherMbit, 0.1) * policy.Mbit), CopyAhead: copyAhead})
	}
	set(&w.sites[site.Name].up, min(mbit, site.UplinkMbit))
	set(&w.sites[site.Name].down, min(mbit, site.DownlinkMbit))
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
	w.sites[name], w.inOrder = s, append(w.inOrder, s)
	return s
}
