package check

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

const (
	// wakeWithin is the most of a user's wait that a waking excuses.
	wakeWithin = 5 * time.Second

	// crossing is how long a connection's start or end may take to be noticed by the desktop's host.
	crossing = time.Second

	// failover is how long after a node's fault began a sleeper may still be waiting for another node.
	failover = time.Minute
)

// woke reports whether memory passed between two runs through a save. In a cutover the new process is there before the pause.
func (h *History) woke(before, after *run) bool {
	return h.SleepAfter > 0 && after.process != before.process && !after.start.Booted && !after.heldAt(before.until)
}

// JustWoke reports whether the latest run began with a waking.
func (h *History) JustWoke() bool {
	n := len(h.runs)
	return n > 1 && h.woke(h.runs[n-2], h.runs[n-1])
}

// maySleep reports whether the desktop had gone without a connection for long enough. A host cannot hear of one through a cut.
func (c *checker) maySleep(at clock.Time) bool {
	idle := at.Add(crossing - c.SleepAfter)
	cut := slices.ContainsFunc(c.Faults, func(f Fault) bool { return len(f.Severed) > 0 && f.Start <= at && idle <= f.End.Add(aftermath) })
	used := slices.ContainsFunc(c.User.connections, func(conn *connection) bool {
		return conn.accepted != 0 && conn.accepted < at.Add(-crossing) && conn.ended > min(idle, at)
	})
	return c.SleepAfter > 0 && (cut || !used)
}

// checkSleep returns the time for which a sleep excuses a user's wait, or else the outage to report.
func (c *checker) checkSleep(s stop) (_ outage, reported bool) {
	wanted := c.User.wanted(s.from, s.to)
	if s.rebooted {
		if o, ok := c.explainLoss(s, wanted); ok {
			return o, true
		}
		c.violate(KeepsMemory, s.to, "was rebooted after a sleep of %v that began on %s", s.length().Round(time.Millisecond), s.node)
	}
	// The lab does not see where a sleeper lies. So any node that has just failed may be the reason for a longer wait.
	if !slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.Node != "" && f.Start <= s.to && wanted <= min(f.End.Add(aftermath), f.Start.Add(failover))
	}) {
		s.to = min(s.to, wanted.Add(wakeWithin-aftermath))
	}
	return outage{stop: s, fault: noFault}, false
}

// explainLoss finds a fault that came before the save was safe, or after a waking had voided it.
func (c *checker) explainLoss(s stop, wanted clock.Time) (outage, bool) {
	if o, ok := c.explain(s); ok && c.Faults[o.fault].Node != s.node {
		return o, true
	}
	if i, ok := c.faultOn(s.node, s.from, min(s.gone, s.to)); ok && !s.saved {
		return outage{s, report.OwnerFault, i}, true
	}
	for _, p := range c.processes {
		for i, f := range c.Faults {
			if f.Node == p.node && wanted <= f.Start && f.Start <= s.to && p.first == nil && p.heldAt(f.Start.Add(-onset)) {
				s.from = f.Start
				return outage{s, report.OwnerFault, i}, true
			}
		}
	}
	return outage{}, false
}

// wanted returns when the user first had a connection, or was dialing one, within an interval. That is its end if they never had.
func (u *User) wanted(from, to clock.Time) clock.Time {
	for _, conn := range u.connections {
		if conn.ended > from && conn.dialed < to {
			return max(conn.dialed, from)
		}
	}
	return to
}

// Wakings returns how long each took that the user was waiting for.
func (h *History) Wakings() (waits []time.Duration) {
	for before, after := range h.successions() {
		if wanted := h.User.wanted(before.until, after.start.At); h.woke(before, after) && wanted < after.start.At {
			waits = append(waits, after.start.At.Sub(wanted))
		}
	}
	return waits
}

// InCutover reports whether a process that may yet go on from the last pause was there before it.
func (h *History) InCutover() bool {
	for _, p := range h.processes {
		if n := len(h.runs); n > 0 && p.first == nil && p.gone == never && p.heldAt(h.runs[n-1].until) {
			return true
		}
	}
	return false
}
