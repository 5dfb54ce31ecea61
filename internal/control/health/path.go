package health

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	keptPings = 40
	lostAfter = time.Second

	// A partner's word counts for this long.
	currentFor = 2 * time.Second

	// A round trip is the lower quartile of this many, so that a burst of copying does not count.
	timedPings = 12

	// So many take longer than a site does to find that a partner is down.
	silentPings = 20
)

// A path is what pings have shown of the way to one partner, and of that partner.
type path struct {
	pings  []ping // oldest first
	vitals Vitals
	heard  clock.Time

	zero time.Time // the partner's date when this node's own clock was at zero, or a little earlier
}

type ping struct {
	sent     clock.Time
	answered bool
	took     time.Duration
}

func (p *path) sent(now clock.Time) {
	p.pings = append(p.pings[max(len(p.pings)+1-keptPings, 0):], ping{sent: now})
}

func (p *path) answered(now clock.Time, pong Pong) {
	for i := range p.pings {
		if ping := &p.pings[i]; ping.sent == pong.Sent && !ping.answered {
			ping.answered, ping.took = true, now.Sub(ping.sent)
			p.vitals, p.heard = pong.Vitals, now
		}
	}
}

func (p *path) current(now clock.Time) bool { return p.heard != 0 && now.Sub(p.heard) < currentFor }

// silent reports whether none of the last pings has been answered.
func (p *path) silent() bool {
	return len(p.pings) >= silentPings && !slices.ContainsFunc(p.pings[len(p.pings)-silentPings:], func(p ping) bool { return p.answered })
}

// loss returns the share of pings that were lost, and in how many separate runs. An outage is one run however long it was.
func (p *path) loss(now clock.Time) (share float64, gaps int) {
	var lost int
	for i, ping := range p.pings {
		if !ping.answered && now.Sub(ping.sent) >= lostAfter {
			if lost++; i == 0 || p.pings[i-1].answered {
				gaps++
			}
		}
	}
	return float64(lost) / float64(len(p.pings)), gaps
}

func (p *path) roundTrip() time.Duration {
	var trips []time.Duration
	for _, ping := range p.pings {
		if ping.answered {
			trips = append(trips, ping.took)
		}
	}
	if len(trips) < timedPings {
		return 0
	}
	return quantile(trips[len(trips)-timedPings:], 0.25)
}
