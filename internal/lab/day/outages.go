package day

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// bootTime is how long a node takes to start, and a desktop that is failed over.
	bootTime = 2 * time.Second

	// leastNodes is how many a site needs, for its ledger and for a disk.
	leastNodes = 2

	// leastWitnessed is how many sites a cluster needs for its moves to have witnesses.
	leastWitnessed = 4

	// soleWitnessAfter is for how long one of three sites hears only one other, before it makes that its witness.
	soleWitnessAfter = 7500 * time.Millisecond
)

var (
	// A fatal fault ends its node's desktops. A stalling one stops them, and costs their memory only if they are failed over.
	fatal    = []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback, scenario.PowerCut}
	stalling = []scenario.Kind{scenario.Pause, scenario.KillDaemon, scenario.PauseDaemon, scenario.IsolateNode}
)

// outages plays a calendar's faults, which may overlap. Whenever one begins or ends, it works out afresh what all in force come to.
type outages struct {
	*month
	inForce []*calendar.Event
	indexes map[*calendar.Event]int // in the report's faults

	down   map[cluster.Node]*calendar.Event
	full   map[cluster.Node]bool
	awaits map[*site][]*site // that a site which has restarted has yet to hear from
	stops  map[*user]*stop
	cuts   map[*request]*policy.Retries

	leaseEnds map[*site]clock.Time // of each site that is out of touch
}

// A stop is a desktop's, by a fault.
type stop struct {
	since clock.Time
	fault *calendar.Event
	lost  bool // its process is
	saved bool // it was asleep, so two nodes have its memory
}

func newOutages(m *month) outages {
	return outages{
		month: m, indexes: map[*calendar.Event]int{}, awaits: map[*site][]*site{}, stops: map[*user]*stop{}, cuts: map[*request]*policy.Retries{},
		leaseEnds: map[*site]clock.Time{},
	}
}

func (o *outages) begin(e *calendar.Event) {
	o.inForce, o.indexes[e] = append(o.inForce, e), len(o.report.Faults)
	for _, site := range e.HitSites {
		entry := report.Fault{Kind: string(e.Kind), Target: string(site), At: report.Millis(e.From), For: report.Millis(e.Until - e.From)}
		if e.Kind.OnNode() {
			entry.Target = string(e.HitNodes[0])
		}
		o.report.Faults = append(o.report.Faults, entry)
	}
	o.assess()
	o.after(o.timeline.FailoverAfter+bootTime, o.assess)
}

func (o *outages) end(e *calendar.Event) {
	var starting time.Duration
	if slices.Contains(fatal, e.Kind) {
		starting = bootTime
	}
	o.after(starting, func() {
		o.inForce = slices.DeleteFunc(o.inForce, func(other *calendar.Event) bool { return other == e })
		o.assess()
	})
}

// hitting returns the faults in force at a site that are of some kinds.
func (o *outages) hitting(s *site, kinds ...scenario.Kind) []*calendar.Event {
	return slices.DeleteFunc(slices.Clone(o.inForce), func(e *calendar.Event) bool {
		return !slices.Contains(kinds, e.Kind) || !slices.Contains(e.HitSites, s.name)
	})
}

func (o *outages) assess() {
	o.down, o.full = map[cluster.Node]*calendar.Event{}, map[cluster.Node]bool{}
	for _, e := range o.inForce {
		for _, node := range e.HitNodes {
			if slices.Contains(fatal, e.Kind) || slices.Contains(stalling, e.Kind) && o.down[node] == nil {
				o.down[node] = e
			}
			o.full[node] = o.full[node] || e.Kind == scenario.DiskFull
		}
	}
	changed := o.assessSites()
	o.assessLeases()
	for _, f := range o.fetches {
		f.aim()
	}
	for _, u := range o.users {
		if u != nil && (o.assessDesktop(u) || changed) {
			o.assessMove(u)
			u.listen()
			u.aim()
			u.pursue()
		}
	}
}

// assessSites reports whether any has fallen silent or been held, or the reverse.
func (o *outages) assessSites() (changed bool) {
	var all []*site
	for _, planned := range o.timeline.Sites {
		s, mbit := o.sites[planned.Name], unimpaired
		for _, e := range o.hitting(s, scenario.SlowLink) {
			mbit = min(mbit, e.Mbit)
		}
		o.setRates(planned, mbit, true)
		silent := o.paralysis(s) != nil || len(o.hitting(s, scenario.IsolateSite)) > 0
		if s.silent {
			s.reached = o.now
		} else {
			s.silenced = o.now
		}
		all, changed, s.silent = append(all, s), changed || silent != s.silent, silent
	}
	// A site whose nodes have all restarted cannot tell that from a restore. With no witnesses, it lets nothing leave until every other has answered.
	// Of three sites, it does not wait for one that was silent before.
	for _, s := range all {
		if len(all) < leastWitnessed && o.powerless(s) {
			o.awaits[s] = slices.DeleteFunc(slices.Clone(all), func(other *site) bool {
				return len(all) == leastWitnessed-1 && other.silent && s.silenced.Sub(other.silenced) > soleWitnessAfter
			})
		}
		o.awaits[s] = slices.DeleteFunc(o.awaits[s], func(other *site) bool { return !s.silent && !other.silent })
		held := len(o.awaits[s]) > 0
		changed, s.held = changed || held != s.held, held
	}
	return changed
}

// powerless reports whether all of a site's nodes are dead.
func (o *outages) powerless(s *site) bool {
	return !slices.ContainsFunc(s.nodes, func(n cluster.Node) bool { return !o.dead(n) })
}

func (o *outages) dead(n cluster.Node) bool {
	return o.down[n] != nil && slices.Contains(fatal, o.down[n].Kind)
}

// paralysis returns a fault that has left a site too few nodes to run anything, if any has.
func (o *outages) paralysis(s *site) (fault *calendar.Event) {
	up := len(s.nodes)
	for _, n := range s.nodes {
		if e := o.down[n]; e != nil {
			up, fault = up-1, e
		}
	}
	if up >= leastNodes {
		return nil
	}
	return fault
}

// liveNode returns the node that a desktop gets at a site.
func (o *outages) liveNode(s *site, number int) int {
	var live []int
	for i, n := range s.nodes {
		if o.down[n] == nil && !o.full[n] {
			live = append(live, i)
		}
	}
	if len(live) == 0 {
		return number % len(s.nodes)
	}
	return live[number%len(live)]
}

// assessDesktop stops a desktop or starts it, and reports whether it has.
func (o *outages) assessDesktop(u *user) bool {
	host, paralysis, halt := u.site.nodes[u.host], cmp.Or(o.paralysis(u.site), o.lapse(u.site)), o.stops[u]
	if halt != nil && o.down[host] != nil && paralysis == nil && o.now.Sub(halt.since) >= o.timeline.FailoverAfter+bootTime {
		u.host, halt.lost = o.liveNode(u.site, u.number), true
		host = u.site.nodes[u.host]
	}
	fault := o.down[host]
	if fault == nil {
		fault = paralysis
	}
	switch {
	case fault != nil && halt == nil:
		o.stops[u], u.stopped = &stop{since: o.now, fault: fault, lost: o.dead(host), saved: u.situation.Asleep}, true
	case fault != nil:
		halt.lost = halt.lost || o.dead(host)
		return false
	case halt != nil:
		rebooted := halt.lost && !halt.saved
		o.report.Outages = append(o.report.Outages, report.Outage{
			Desktop: u.person.Name, Cause: report.OwnerFault, Fault: o.indexes[halt.fault], Rebooted: rebooted, Length: report.Millis(o.now.Sub(halt.since)),
		})
		if delete(o.stops, u); rebooted {
			u.boot()
			u.booted()
		}
		u.stopped = false
		u.keepVigil()
	default:
		if o.full[host] && o.liveNode(u.site, u.number) != u.host { // the site moves it, with its memory
			u.host = o.liveNode(u.site, u.number)
			u.handOver()
		}
		return false
	}
	u.noteRun()
	return true
}

// assessMove fails a move that a cut has outlasted. Nothing can be asked for during the cut, so that may as well happen as it ends.
func (o *outages) assessMove(u *user) {
	r := u.pending
	if r == nil {
		return
	}
	cut, retries := u.site.silent || r.to.silent, o.cuts[r]
	if retries == nil && cut {
		retries = &policy.Retries{}
		o.cuts[r] = retries
	}
	if retries == nil {
		return
	}
	if u.site.reached == o.now { // its own site has been the silent one
		retries.Unheard(o.wall(), o.now.Sub(u.site.silenced))
	}
	if _, giveUp := retries.Move(o.wall(), policy.Broken, 0); giveUp && !cut {
		u.end(report.Failed, "it could send nothing for too long")
	}
	if !cut {
		delete(o.cuts, r)
	}
}
