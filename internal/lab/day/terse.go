package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// planWithin is how soon a scheduler plans after news that should change no grant at once.
const planWithin = 2 * time.Second

// An urgency says how soon a demand needs a plan.
type urgency uint8

const (
	noPlan urgency = iota
	planSoon
	planNow
)

// A terseFlow leaves out the demands and plans that should change no rate. A real flow repeats each offer of one scheduler to the other,
// and on a busy link most are withdrawn before they matter. A terse one tells of an offer only while the other scheduler is offering something too.
type terseFlow struct {
	ends  [2]flowEnd // up, then down
	wants bool       // something new, of which it has yet to tell
}

// A flowEnd is what has passed between a flow and one of its schedulers.
type flowEnd struct {
	answered     bool
	offer, limit int64
}

func (f *flow) granted(now clock.Time, g *policy.Grant) {
	end, site := &f.ends[0], f.from
	if g.Down {
		end, site = &f.ends[1], f.to
	}
	end.answered, end.offer = true, g.Rate
	f.claim.Granted(now, site.nodes[0], *g)
}

func (f *terseFlow) mustTell() bool {
	up, down := &f.ends[0], &f.ends[1]
	return f.wants || down.answered && up.misled(down.offer) || up.answered && down.misled(up.offer)
}

// misled reports whether the scheduler has made an offer on the strength of a limit that no longer holds. Any limit above the offer is as good as another.
func (e *flowEnd) misled(limit int64) bool {
	const part = 4 // as for a claim's news
	heard, limit := min(e.limit, e.offer), min(limit, e.offer)
	return max(heard, limit)-min(heard, limit) > min(heard, limit)/part
}

// hears notes a demand, and returns its urgency.
func (e *flowEnd) hears(d *policy.Demand, wants bool) (u urgency) {
	switch {
	case !e.answered || e.misled(d.Limit) || e.offer > 0 && (d.Done || wants):
		u = planNow
	case wants:
		u = planSoon
	}
	e.limit = d.Limit
	return u
}
