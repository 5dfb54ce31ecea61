//go:build external

package audit

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	maxFreeze = 500 * time.Millisecond

	// grain is how far the audit's measure of a stop may exceed the product's.
	grain = 60 * time.Millisecond

	// transit is how far a reported freeze may exceed the true one, since the time that RELEASE travels is a guess.
	transit = 150 * time.Millisecond
)

// judgeMoves holds the outcomes against where the desktop was seen to run. Only an arrival takes it to
// another site, or to another node with its memory, so a false CANCELLED or ARRIVED breaks the match.
func (u *user) judgeMoves() {
	var told, seen []cluster.Site
	var arrivals []*apiv1.Move
	for _, r := range u.requests {
		switch m := r.last; m.GetState() {
		case arrived:
			if arrivals = append(arrivals, m); m.GetFrom() != m.GetTo() {
				told = append(told, cluster.Site(m.GetTo()))
			}
		case cancelled, superseded, skipped:
		default:
			if m.GetState() != refused || !u.outOfDisk(m.GetReason(), m.GetEnded().AsTime()) {
				u.broken("requests", "a move that is possible did not arrive: %v", m)
			}
		}
	}
	for _, s := range u.stops {
		if s.from.Site() != s.to.Site() {
			seen = append(seen, s.to.Site())
		}
		if s.from == s.to || s.rebooted {
			continue
		}
		i := slices.IndexFunc(arrivals, func(m *apiv1.Move) bool {
			return m.GetTo() == string(s.to.Site()) && m.GetRequested().AsTime().Before(s.ended) && m.GetEnded().AsTime().After(s.after.Add(-grain))
		})
		if i < 0 {
			u.broken("outcomes", "%s moved, and no move arrived: %v", u.name, s)
			continue
		}
		m := arrivals[i]
		arrivals = arrivals[i+1:]
		if u.memory == largeMemory && u.loadedAhead(s) {
			u.note("loaded ahead", "%s", m.GetId())
		}
		u.note("freeze compared", "%s: told %v, seen %v", m.GetId(), m.GetFreeze().AsDuration(), s.length())
		// A pause of the new host can join a second stop to the freeze, which judgeStops then wants recorded.
		joined := u.anyFault(func(f fault) bool { return f.kind == "pause" && f.node == s.to && f.during(s.began, s.ended) })
		if told := m.GetFreeze().AsDuration(); told > 0 && (told < s.length()-grain && !joined || told > s.atMost+transit) {
			u.broken("freeze as reported", "%s reports %v, but stopped for %v", m.GetId(), m.GetFreeze().AsDuration(), s)
		}
	}
	if !slices.Equal(told, seen) {
		u.broken("outcomes", "%s was said to arrive at %v, and ran at %v", u.name, told, seen)
	}
}

// loadedAhead reports whether the process that ended a stop began while no move to its site was under way.
func (u *user) loadedAhead(s *stop) bool {
	return !slices.ContainsFunc(u.requests, func(r *request) bool {
		return r.last.GetTo() == string(s.to.Site()) && r.last.GetRequested().AsTime().Before(s.found) && r.last.GetEnded().AsTime().After(s.found.Add(-grain))
	})
}

// judgeStops wants a fault behind each reboot and long stop, and the API to show it.
func (u *user) judgeStops() {
	for _, s := range u.stops {
		if s.length() <= maxFreeze && !s.rebooted {
			continue
		}
		u.note("long stop", "%s: %v", u.name, s)
		if !u.explains(s) {
			u.broken("freeze", "no fault explains %s's stop of %v", u.name, s)
		}
		if s.rebooted && s.length() > failoverAfter+4*time.Second {
			u.broken("recovery", "%s was slow to boot: %v", u.name, s)
		}
		reported := false
		for ended, stall := range u.stalls {
			began := ended.Add(-stall.GetLength().AsDuration())
			reported = reported || began.Before(s.ended) && ended.After(s.began) && (stall.GetRebooted() || !s.rebooted)
		}
		if !reported && s.length() > maxFreeze+grain {
			u.broken("stops are recorded", "%s has no stall for its stop of %v", u.name, s)
		}
	}
}
