package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// lanRate stands for the link inside a site, where encoding is what takes the time.
	lanRate = 2 * fastLink

	// A move takes this many round trips, and this long in ledgers and processes, besides its rounds.
	overheadTrips = 10
	overhead      = 150 * time.Millisecond

	mostRounds = 64
)

// A spread is how many different pages a desktop changed in so long.
type spread struct {
	in    time.Duration
	pages int
}

// A prediction plays a move's rounds through on paper.
type prediction struct {
	rate int64 // of the link
	rtt  time.Duration

	pages          int   // that the destination lacks
	bytes          int64 // for those, on the link
	layers, memory int64 // bytes to fetch, and to load

	spread []spread // ascending
	cost   float64  // bytes on the link, for a page that has changed
}

// changed returns how many pages the desktop changes in a time. Past what was watched, it goes on as in the second half of that.
func (p *prediction) changed(in time.Duration) float64 {
	if len(p.spread) == 0 {
		return 0
	}
	var from spread
	to := p.spread[len(p.spread)-1]
	for i, s := range p.spread {
		if s.in >= in {
			to = s
			break
		} else if in <= to.in || i < len(p.spread)/2 {
			from = s
		}
	}
	pages := float64(from.pages) + float64(to.pages-from.pages)*float64(in-from.in)/float64(max(to.in-from.in, 1))
	return min(pages, float64(max(page.Count(p.memory), to.pages)))
}

// run returns a move's bytes, time and freeze, or refuses one whose rounds stop shrinking before they fit a freeze.
func (p *prediction) run() (bytes int64, took, freeze time.Duration, err error) {
	f := forecast{outlook: outlook{
		pages: p.pages, bytes: p.bytes, loaded: true,
		socket: wan.Stats{RTT: p.rtt, MinRTT: p.rtt}, link: uplink.Status{Known: true, Rate: p.rate, Capacity: p.rate},
	}}
	for round := range mostRounds {
		length := max(onLink(f.bytes, p.rate), time.Duration(f.pages)*pageWork, shortestRound)
		bytes, took = bytes+f.bytes, took+length
		pages, before := p.changed(length), f.bytes
		if round == 0 && length > time.Second {
			pages /= 2 // the others changed before their turn came
		}
		if f.pages, f.bytes = int(pages), int64(pages*p.cost); round > 0 && f.bytes >= before-before/10 {
			break
		}
	}
	if !f.nearlyFits() {
		return 0, 0, 0, protocol.Refuse("it would not converge: its rounds would stop shrinking at %s, which would take %v from the pause to READY on a link that carries %s/s, "+
			"and the most that leaves slack is %v", size(f.bytes), f.ready().Round(time.Millisecond), size(p.rate), budget)
	}
	ending := overhead + overheadTrips*p.rtt // in which rounds go on
	bytes += f.bytes + min(int64(p.changed(shortestRound)*p.cost*float64(ending/shortestRound)), int64(float64(p.rate)*ending.Seconds()))
	freeze = f.freeze() + lullBar // a move does not hold out for the least
	return bytes, onLink(p.layers, p.rate) + max(took, onLink(p.memory, loadRate)) + ending + freeze, freeze, nil
}
