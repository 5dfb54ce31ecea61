//go:build external

package audit

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// turning is the most of a wait that a fault at the gateway's site explains: the site has other gateways.
	turning = time.Second

	usualOf = 9 // round trips
)

func (v *visitor) judge() {
	v.heardMu.Lock()
	defer v.heardMu.Unlock()
	v.judgeAnswers()
	v.judgeWaits()
}

// judgeAnswers wants a run behind each answer, in the boot that its connection began with, and a reboot behind each claim of one.
func (v *visitor) judgeAnswers() {
	reboots := slices.DeleteFunc(slices.Clone(v.stops), func(s *stop) bool { return !s.rebooted })
	for _, e := range v.exchanges {
		spans := func(s *stop) bool { return s.ended.After(e.first.Add(-grain)) && s.after.Before(e.ended) }
		if !e.answered && !slices.ContainsFunc(reboots, spans) {
			v.broken("connections", "%s's connection ended at %s, with no reboot", v.name, stamp(e.ended))
		}
		for _, s := range v.stops {
			if e.answered && e.sent.After(s.began.Add(grain)) && (e.ended.Before(s.ended) || s.rebooted && e.first.Before(s.began)) {
				v.broken("stale output", "%s answered a request of %s, despite its stop of %v", v.name, stamp(e.sent), s)
			}
		}
	}
	// Of two reboots in a row, the first may never be heard from.
	if len(v.reboots) > len(reboots) || len(reboots) > 0 && !slices.ContainsFunc(v.reboots, reboots[len(reboots)-1].after.Before) {
		v.broken("reboots are told", "%s's user was told at %v, of %v", v.name, v.reboots, reboots)
	}
}

func (v *visitor) judgeWaits() {
	for i, e := range v.exchanges {
		added := e.ended.Sub(e.sent)
		if added <= maxFreeze {
			continue
		}
		var trips []time.Duration
		for _, earlier := range v.exchanges[max(i-usualOf, 0):i] {
			trips = append(trips, earlier.ended.Sub(earlier.sent))
		}
		if slices.Sort(trips); len(trips) > 0 {
			added -= trips[(len(trips)-1)/2]
		}
		excused := v.excused(e)
		v.note("long wait", "%s: %v more than usual from %s, of which faults explain %v", v.name, added, stamp(e.sent), excused)
		if added-excused > maxFreeze {
			v.broken("waits", "%s's user waited %v more than usual from %s, of which faults explain %v", v.name, added, stamp(e.sent), excused)
		}
	}
}

// excused returns for how much of an exchange a fault was on its path. Faults never overlap.
func (v *visitor) excused(e exchange) (total time.Duration) {
	for _, f := range v.faults {
		from := slices.MaxFunc([]time.Time{f.began, e.sent}, time.Time.Compare)
		to := slices.MinFunc([]time.Time{f.ended, e.ended}, time.Time.Compare)
		if !from.Before(to) {
			continue
		}
		hosts, bootedAt := v.hosts(from, to)
		site := f.node.Site()
		atGateway := v.enteredAt(site, from, to)
		atHost := slices.ContainsFunc(hosts, func(n cluster.Node) bool { return n.Site() == site })
		doubt := slices.IndexFunc(v.stops, func(s *stop) bool { return s.length() > maxFreeze && v.inDoubt(s, f) })
		switch {
		case f.onLink() && (atGateway || atHost), !f.onLink() && (slices.Contains(hosts, f.node) || bootedAt == site):
			total += to.Sub(from)
		case doubt >= 0: // the destination is cut off
			total += max(min(to.Sub(from), v.stops[doubt].ended.Sub(from)), 0)
		case atGateway:
			total += min(to.Sub(from), turning)
		}
	}
	return total
}

// hosts returns the nodes that ran the desktop in an interval, or were about to, and the site where it rebooted then, if it did.
func (l *life) hosts(from, to time.Time) (hosts []cluster.Node, bootedAt cluster.Site) {
	hosts = []cluster.Node{l.first}
	for _, s := range l.stops {
		if s.ended.Before(from) {
			hosts[0] = s.to
		} else if s.after.Before(to) {
			if hosts = append(hosts, s.to); s.rebooted {
				bootedAt = s.to.Site()
			}
		}
	}
	return hosts, bootedAt
}

func (v *visitor) enteredAt(site cluster.Site, from, to time.Time) bool {
	for i, e := range v.entries {
		if e.site == site && e.at.Before(to) && (i+1 == len(v.entries) || v.entries[i+1].at.After(from)) {
			return true
		}
	}
	return false
}
