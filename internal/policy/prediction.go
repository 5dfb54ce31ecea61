package policy

import (
	"fmt"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Spread is how many different pages a desktop changed in so long.
type Spread struct {
	In    time.Duration
	Pages int
}

// A Prediction plays a move's rounds through on paper.
type Prediction struct {
	Rate int64 // of the link
	RTT  time.Duration

	Pages          int   // that the destination lacks
	Bytes          int64 // for those, on the link
	Layers, Memory int64 // bytes to fetch, and to load

	Checks Checks

	Spreads []Spread // ascending
	Cost    float64  // bytes on the link, for a page that has changed

	DiskSpreads []Spread
	DiskCost    float64
}

// Changed returns how many pages of memory the desktop changes in a time.
func (p *Prediction) Changed(in time.Duration) float64 {
	return spreadIn(p.Spreads, in, page.Count(p.Memory))
}

// Written returns what the blocks that it changes in a time take on the link.
func (p *Prediction) Written(in time.Duration) float64 {
	return spreadIn(p.DiskSpreads, in, math.MaxInt) * p.DiskCost
}

// spreadIn goes on past what was watched as in the second half of that, up to the most pages that there are.
func spreadIn(spreads []Spread, in time.Duration, most int) float64 {
	if len(spreads) == 0 {
		return 0
	}
	var from Spread
	to := spreads[len(spreads)-1]
	for i, s := range spreads {
		if s.In >= in {
			to = s
			break
		} else if in <= to.In || i < len(spreads)/2 {
			from = s
		}
	}
	pages := float64(from.Pages) + float64(to.Pages-from.Pages)*float64(in-from.In)/float64(max(to.In-from.In, 1))
	return min(pages, float64(max(most, to.Pages)))
}

// Run returns a move's bytes, time and freeze, or refuses one whose rounds stop shrinking before they fit a freeze.
func (p *Prediction) Run() (bytes int64, took, freeze time.Duration, err error) {
	f := forecast{Outlook: Outlook{
		Pages: p.Pages, Bytes: p.Bytes, Loaded: true, Checks: p.Checks,
		Path: Path{RTT: p.RTT, MinRTT: p.RTT}, Link: Status{Known: true, Rate: p.Rate, Capacity: p.Rate},
	}}
	if err := f.ShortOfCores(); err != nil {
		return 0, 0, 0, fmt.Errorf("no pause would fit: %w", err)
	}
	for round := range mostRounds {
		length := max(OnLink(f.Bytes, p.Rate), time.Duration(f.Pages)*pageWork, shortestRound)
		bytes, took = bytes+f.Bytes, took+length
		pages, before := p.Changed(length), f.Bytes
		if round == 0 && length > time.Second {
			pages /= 2 // the others changed before their turn came
		}
		if f.Pages, f.Bytes = int(pages), int64(pages*p.Cost+p.Written(length)); round > 0 && f.Bytes >= before-before/10 {
			break
		}
	}
	if !f.nearlyFits() {
		return 0, 0, 0, fmt.Errorf("it would not converge: its rounds would stop shrinking at %s, which would take %v from the pause to READY on a link that carries %s/s, "+
			"and the most that leaves slack is %v", size(f.Bytes), f.ready().Round(time.Millisecond), size(p.Rate), readyBudget)
	}
	ending := overhead + overheadTrips*p.RTT // in which rounds go on
	bytes += f.Bytes + min(int64(p.Changed(shortestRound)*p.Cost*float64(ending/shortestRound)), int64(float64(p.Rate)*ending.Seconds()))
	freeze = f.Freeze() + lullBar // a move does not hold out for the least
	return bytes, OnLink(p.Layers, p.Rate) + max(took, OnLink(p.Memory, loadRate)) + ending + freeze, freeze, nil
}
