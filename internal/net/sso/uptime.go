package sso

import (
	"slices"
	"time"
)

// A sign-in ages only while the node can reach the provider. So an outage ends none, and brings back none that had lapsed.

// uptime is when a node has found the provider answering. The time between two probes counts if both were answered.
type uptime struct {
	Spans []span // oldest first. The very first begins at the zero time
	Down  bool   // at the last probe
}

type span struct{ From, To time.Time }

// note adds a probe, and forgets the spans that an age of up to kept does not reach.
func (u *uptime) note(at time.Time, answered bool, kept time.Duration) {
	switch {
	case !answered:
	case u.Down:
		u.Spans = append(u.Spans, span{at, at})
	case len(u.Spans) == 0:
		u.Spans = []span{{To: at}}
	default:
		u.Spans[len(u.Spans)-1].To = at
	}
	u.Down = !answered
	horizon := u.before(kept)
	u.Spans = slices.DeleteFunc(u.Spans, func(s span) bool { return s.To.Before(horizon) || u.Down && !s.To.After(s.From) })
}

// before returns the time since which the provider has answered for this long, or zero if it never has.
func (u *uptime) before(age time.Duration) time.Time {
	for _, s := range slices.Backward(u.Spans) {
		if s.To.Sub(s.From) >= age {
			return s.To.Add(-age)
		}
		age -= max(s.To.Sub(s.From), 0)
	}
	return time.Time{}
}

// lapsed is Watch.Lapsed.
func (u *uptime) lapsed(p *Provider, confirmed, now time.Time) bool {
	var back time.Time
	if len(u.Spans) > 0 {
		back = u.Spans[len(u.Spans)-1].From
	}
	overdue := !u.Down && min(now.Sub(confirmed), now.Sub(back)) > p.Recheck // the next probe is late, or this daemon has made none
	return overdue || confirmed.Before(u.before(p.Recheck-p.ProbeEvery()))
}
