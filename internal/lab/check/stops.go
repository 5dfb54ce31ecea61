package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

const (
	// aftermath is how long after its end a fault can still start a stop: a lease, and a daemon's start.
	aftermath = 3 * time.Second
	// silence is how long a running desktop may go without reporting a heartbeat.
	silence = 1250 * time.Millisecond
	// onset is how long the lab may take to inject a fault after logging its start.
	onset = 100 * time.Millisecond
)

// A stop is a time in which the desktop did not run, or waited for its disk.
type stop struct {
	what     string
	from, to clock.Time
	node     cluster.Node   // the owner when it began
	heirs    []cluster.Node // to which ownership may have passed during it
	sites    []cluster.Site // at the ends of the attempt that paused it
	killed   bool           // from is only the last that was heard
	gone     clock.Time     // when its process was seen to have ended
	paused   bool
	rebooted bool
	asleep   bool // it was paused when it was free to sleep, and not for a cutover
	saved    bool // its process then gave its hash, as it does once the ledger has the save
}

func (s stop) length() time.Duration { return s.to.Sub(s.from) }

// noFault stands for the fault of an ordered reboot, or of a sleep.
const noFault = -1

type outage struct {
	stop
	cause report.Cause
	fault int
}

func (c *checker) checkStops() (outages []outage) {
	stops := slices.Concat(c.gaps(), c.stalls, c.diskWaits())
	slices.SortStableFunc(stops, func(a, b stop) int { return cmp.Compare(a.from, b.from) })

	var orders []outage // which excuse a user's wait, and are not reported
	defer func() { outages = append(outages, orders...) }()
	var reported clock.Time // stops that begin before this are part of a violation already
	for _, s := range stops {
		if s.rebooted && c.rebooting(min(c.deadBy(s), s.to)) && c.rebooting(s.to) {
			orders = append(orders, outage{stop: s, fault: noFault})
			continue
		}
		if s.asleep {
			if o, reported := c.checkSleep(s); reported {
				outages = merge(outages, o)
			} else {
				orders = append(orders, o)
			}
			continue
		}
		if s.length() > Limit || s.rebooted {
			if o, ok := c.explain(s); ok {
				outages = merge(outages, o)
				if s.paused {
					c.Pauses = append(c.Pauses, Pause{At: s.from, Length: max(c.Faults[o.fault].Start.Sub(s.from), 0), Outage: s.length()})
				}
				continue
			}
			if promise := KeepsRunning; s.from >= reported || s.paused || s.rebooted {
				if s.paused && !s.rebooted {
					promise = Freeze
				}
				c.violate(promise, s.from, "%s for %v on %s, and no fault explains it", s.what, s.length().Round(time.Microsecond), s.node)
			}
			reported = max(reported, s.to)
		}
		if s.paused {
			c.Pauses = append(c.Pauses, Pause{At: s.from, Length: s.length()})
		}
	}
	for _, o := range outages {
		c.Outages = append(c.Outages, report.Outage{Desktop: c.desktop, Cause: o.cause, Fault: o.fault, Rebooted: o.rebooted, Length: report.Millis(o.length())})
	}

	if c.BrokeOff {
		return outages
	}
	if len(c.runs) == 0 {
		c.violate(KeepsRunning, c.End, "never ran")
	} else if last := c.runs[len(c.runs)-1]; last.stop != nil || c.End.Sub(last.until) > silence+c.Hush+Limit || last.gone < c.End {
		c.violate(KeepsRunning, last.until, "stopped on %s, and never ran again", last.node)
	}
	return outages
}

// merge adds an outage, or lengthens the last if the two are one: a disk wait that turns into a stop, say.
func merge(outages []outage, o outage) []outage {
	if n := len(outages); n > 0 && outages[n-1].fault == o.fault && o.from <= outages[n-1].to {
		last := &outages[n-1]
		last.to, last.rebooted = max(last.to, o.to), last.rebooted || o.rebooted
		return outages
	}
	return append(outages, o)
}

// gaps returns the stops between runs.
func (c *checker) gaps() []stop {
	var gaps []stop
	for before, after := range c.successions() {
		s := stop{what: "stopped", from: before.until, to: max(before.until, after.start.At), node: before.node, killed: before.stop == nil, gone: before.gone}
		var awaited bool // by another process, as in a cutover that was abandoned
		moved := after.process != before.process && !after.start.Booted
		if s.paused = !s.killed && (moved || !before.stop.LeaseExpired); s.paused {
			s.what = "was frozen"
			for _, p := range c.processes {
				if p == after.process || p.heldAt(s.from) {
					awaited = awaited || p != after.process
					s.sites = append(s.sites, before.node.Site(), p.node.Site())
					if p.node.Site() == after.node.Site() && after.process != before.process {
						s.heirs = append(s.heirs, p.node)
					}
				}
			}
		}
		if s.rebooted = after.start.Booted; s.rebooted {
			s.what = "lost its memory and was down"
		}
		s.asleep = s.paused && !after.heldAt(s.from) && c.maySleep(s.from) && (s.length() > Limit && !awaited || after.process != before.process)
		s.saved = before.departed != nil
		gaps = append(gaps, s)
	}
	return gaps
}

// diskWaits returns the long ones, and notes the longest that no fault explains.
// A process waits only while it is alive and the owner.
func (c *checker) diskWaits() []stop {
	var waits []stop
	for _, r := range c.requests {
		if r.answered.Sub(r.sent) <= min(c.LongestWait, Limit) {
			continue
		}
		s := stop{what: "waited for its disk", from: r.sent, to: min(r.answered, r.by.gone, c.fence(r.epoch), c.End), node: r.by.node}
		if _, ok := c.explain(s); !ok {
			c.LongestWait = max(c.LongestWait, s.length())
		}
		if r.answered.Sub(r.sent) > Limit {
			waits = append(waits, s)
		}
	}
	return waits
}

// deadBy returns the last instant at which a desktop can have been killed. Its connection's end says more than a rare heartbeat does.
func (c *checker) deadBy(s stop) clock.Time {
	return min(s.from.Add(c.Hush), max(s.from, s.gone)).Add(silence)
}

// explain finds a fault that was under way before the stop had passed the limit.
func (c *checker) explain(s stop) (outage, bool) {
	latest := s.from.Add(Limit)
	if s.killed {
		latest = c.deadBy(s)
	}
	latest = min(latest, s.to)
	// A node that is well enough to pause a desktop has got over any fault that has ended.
	if i, ok := c.faultOn(s.node, s.from, latest); ok && (!s.paused || s.rebooted || s.from <= c.Faults[i].End) {
		if s.killed {
			s.from = max(s.from, c.Faults[i].Start)
		}
		return outage{s, report.OwnerFault, i}, true
	}
	for i, f := range c.Faults {
		// A fault at the other end that was there before the pause would have kept READY from coming.
		if f.Start < s.from.Add(-onset) || f.Start > latest {
			continue
		}
		if slices.Contains(s.heirs, f.Node) {
			return outage{s, report.OwnerFault, i}, true
		}
		if !s.rebooted && slices.ContainsFunc(f.Severed, func(site cluster.Site) bool { return slices.Contains(s.sites, site) }) {
			return outage{s, report.InDoubt, i}, true
		}
	}
	return outage{}, false
}

// faultOn returns the last fault that was felt on a node at some instant of an interval.
func (c *checker) faultOn(node cluster.Node, from, to clock.Time) (index int, ok bool) {
	for i, f := range slices.Backward(c.Faults) {
		if f.Node == node && f.Start <= to && from <= f.End.Add(aftermath) {
			return i, true
		}
	}
	return 0, false
}
