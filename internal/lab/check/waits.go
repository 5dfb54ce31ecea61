package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// wake is how long after a pause its move is still blamed for a wait.
	wake = time.Second
	// patience is the longest wait, away from any pause, that needs no fault to explain it.
	patience = 3 * time.Second
	// usualOf is how many round trips make the usual one.
	usualOf = 9
	// sampleEvery spaces the samples of RoundTrips.
	sampleEvery = 20 * time.Millisecond
)

// A Wait is the most that a pause added to its user's usual round trip.
type Wait struct {
	Added time.Duration
	Fault *int // one that explains some of the wait around that pause
}

// An excuse is a time in which a fault explains why the user hears nothing.
type excuse struct {
	from, to clock.Time
	fault    int
}

func (c *checker) checkWaits(outages []outage) {
	excuses := c.excuses(outages)
	var reported clock.Time // keys that were sent before this are part of a violation already
	for i, k := range c.User.keys {
		end := min(k.answered, c.End)
		if !k.echoed && slices.ContainsFunc(c.User.connections, func(conn *connection) bool { return conn.flaw != "" && conn.flawAt < end && k.sent < conn.ended }) {
			continue
		}
		var near []*Pause
		for j := range c.Pauses {
			if p := &c.Pauses[j]; p.At <= end && k.sent <= p.End().Add(wake) {
				near = append(near, p)
			}
		}
		if near == nil && end.Sub(k.sent) <= patience {
			continue
		}
		added := max(end.Sub(k.sent)-c.usual(i), 0)
		excused, fault := covered(excuses, k.sent, end)
		limit := patience
		for _, p := range near {
			w := cmp.Or(p.Wait, new(Wait))
			limit, p.Wait = Limit, &Wait{max(w.Added, added), cmp.Or(w.Fault, fault)}
		}
		if added-excused > limit && k.sent >= reported {
			reported = end
			c.violate(UserWait, k.sent, "kept its user waiting for %v longer than usual, of which faults explain %v",
				added.Round(time.Microsecond), excused.Round(time.Microsecond))
		}
	}
}

// usual returns the median of the last round trips before a key, between the same site and epoch, or zero if there were none.
func (c *checker) usual(index int) time.Duration {
	k, since := c.User.keys[index], clock.Time(0)
	for before, after := range c.successions() {
		if after.start.Epoch != before.start.Epoch && after.start.At <= k.sent {
			since = after.start.At
		}
	}
	var trips []time.Duration
	for _, earlier := range slices.Backward(c.User.keys[:index]) {
		if earlier.site != k.site || earlier.sent < since || len(trips) == usualOf {
			break
		}
		if earlier.echoed && earlier.answered <= k.sent {
			trips = append(trips, earlier.answered.Sub(earlier.sent))
		}
	}
	if trips == nil {
		return 0
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}

// excuses returns them in order of their starts.
func (c *checker) excuses(outages []outage) (all []excuse) {
	for _, o := range outages {
		all = append(all, excuse{o.from, o.to.Add(aftermath), o.fault})
	}
	for i, f := range c.Faults {
		for _, w := range c.User.ways {
			from, to := max(f.Start, w.from), min(f.End, w.to)
			if from > to {
				continue
			}
			if f.Node == w.node { // however long it lasts, since the site has other gateways
				all = append(all, excuse{from, from.Add(aftermath), i})
			}
			for j, r := range c.runs {
				// In a pause, the user's packets are of use at both ends.
				from, to := from, to
				if j > 0 {
					from = max(from, min(c.runs[j-1].until, r.start.At))
				}
				if j+1 < len(c.runs) {
					to = min(to, c.runs[j+1].start.At)
				}
				if from <= to && (f.Node == r.node || f.hinders(w.node.Site(), r.node.Site())) {
					all = append(all, excuse{from, to.Add(aftermath), i})
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b excuse) int { return cmp.Compare(a.from, b.from) })
	return all
}

// hinders reports whether the fault drops or slows what passes between a user at one site and a desktop at another, or the same.
func (f Fault) hinders(user, desktop cluster.Site) bool {
	atUser, atDesktop := slices.Contains(f.Links, user), slices.Contains(f.Links, desktop)
	switch {
	case user == desktop:
		return atUser && f.Outside
	case f.Between:
		return atUser && atDesktop
	}
	return atUser || atDesktop
}

// covered returns how much of an interval is excused, and the first fault that excuses any.
func covered(excuses []excuse, from, to clock.Time) (length time.Duration, fault *int) {
	for _, e := range excuses {
		if start, end := max(e.from, from), min(e.to, to); start < end {
			length, from, fault = length+end.Sub(start), end, cmp.Or(fault, &e.fault)
		}
	}
	return length, fault
}

// RoundTrips samples the user's round trip from a site at even steps of an interval, so that a time
// with more keys has no more weight. It leaves out keys that a pause held up, or that were never answered.
func (u *User) RoundTrips(site cluster.Site, from, to clock.Time, pauses []Pause) (trips []time.Duration) {
	for at := from; at < to; at = at.Add(sampleEvery) {
		next := sort.Search(len(u.keys), func(i int) bool { return u.keys[i].sent >= at })
		if next == len(u.keys) {
			break
		}
		k := u.keys[next]
		if k.echoed && k.site == site && k.sent < to && !slices.ContainsFunc(pauses, func(p Pause) bool { return p.At <= k.answered && k.sent <= p.End() }) {
			trips = append(trips, k.answered.Sub(k.sent))
		}
	}
	return trips
}
