package policy

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A flow that is slower than leastTelling speaks for its link only if no other does, as when the link has lost most of its rate.
const (
	leastSampled = 16 << 10              // more than a session's small frames
	delayedAcks  = 15 * time.Millisecond // about the most that they add to its mean round trip
)

// A Sample is what a flow has seen of its path in the last moments.
type Sample struct {
	Queue     time.Duration // its round trip, less the least that it has seen
	Delivered int64         // bytes a second
	Blocked   bool          // the path has not taken what the flow was granted
}

// capacity finds the rate that a link really has, which other tenants lower unannounced.
//
// A queue counts against a link only if every flow on it sees the queue; otherwise it is
// at some flows' other ends. The rate is cut at once to drain a queue, and lowered slowly while the queue stays.
type capacity struct {
	ceiling int64
	found   int64
	proven  int64   // the highest that found has been since the link last failed to carry it
	drain   float64 // the part of found that is held back

	adjusted      clock.Time
	calm, blocked int   // adjustments in a row
	carried       int64 // the most that was delivered in those that were blocked
}

// update returns the rate to share out now.
func (c *capacity) update(now clock.Time, ceiling int64, flows []*entry) int64 {
	if ceiling != c.ceiling {
		*c = capacity{ceiling: ceiling, found: ceiling, proven: ceiling}
	}
	if now.Sub(c.adjusted) >= AdjustEvery {
		if seen, ok := combine(now, flows, leastTelling); ok {
			c.adjust(seen)
		} else if seen, ok = combineSlow(now, flows); ok && c.heeds(seen, flows) {
			c.adjust(seen)
		} else {
			c.blocked, c.drain = 0, 0
			c.raise(min(now.Sub(c.adjusted).Seconds()/forgetOver.Seconds(), 1))
		}
		c.adjusted = now
	}
	return max(int64(float64(c.found)*(1-c.drain)), 1)
}

func combine(now clock.Time, flows []*entry, least int64) (all Sample, ok bool) {
	for _, e := range flows {
		if e.Class == UserClass && !e.Done {
			all.Delivered += min(e.use(), e.grant.Rate)
		} else if s := e.Sample; e.sampled(now) && s.Delivered >= least {
			if !ok || s.Queue < all.Queue {
				all.Queue = s.Queue
			}
			all.Delivered, all.Blocked, ok = all.Delivered+s.Delivered, all.Blocked || s.Blocked, true
		}
	}
	return all, ok
}

// heeds reports whether to act on the word of slow flows. It takes a plain failure to bring a link into doubt,
// and only flows that nearly fill it can show that it has more to give.
// Flows that their other ends hold to much less than it has say nothing of it: their queue is there.
func (c *capacity) heeds(slow Sample, flows []*entry) bool {
	var allowed int64
	for _, e := range flows {
		allowed += min(e.use(), e.grant.Rate)
	}
	if allowed <= c.found/2 {
		return false
	}
	queued, filled := slow.Queue > targetQueue, slow.Delivered > c.found*3/4
	if c.proven == c.ceiling {
		return queued && slow.Blocked && slow.Delivered < min(allowed, c.found)/2
	}
	return queued || filled
}

// combineSlow judges the way to each other site by the median of its flows. Each by itself says little,
// and one whose connection began behind a queue takes that for the path's own delay.
func combineSlow(now clock.Time, flows []*entry) (all Sample, ok bool) {
	if all, ok = combine(now, flows, 0); !ok {
		return all, false
	}
	queues := map[cluster.Site][]time.Duration{}
	for _, e := range flows {
		if e.Class == CutoverClass && !e.Done { // its sprints are datagrams, which no connection counts
			all.Delivered += min(e.use(), e.grant.Rate)
		}
		if e.sampled(now) {
			queues[e.Peer] = append(queues[e.Peer], e.Sample.Queue)
		}
	}
	all.Queue = never
	for _, seen := range queues {
		slices.Sort(seen)
		all.Queue = min(all.Queue, seen[len(seen)/2])
	}
	return all, true
}

func (e *entry) sampled(now clock.Time) bool { return e.Sample != nil && now.Sub(e.heard) < sampleLife }

// raise adds a part of the ceiling.
func (c *capacity) raise(part float64) {
	c.found = min(c.found+int64(float64(c.ceiling)*part), c.ceiling)
	c.proven = max(c.proven, c.found)
}

func (c *capacity) adjust(seen Sample) {
	excess := seen.Queue - targetQueue
	if excess <= 0 {
		c.calm, c.blocked, c.drain = c.calm+1, 0, 0
		c.raise(float64(min(2+c.calm, 50)) / 1000)
		return
	}
	if c.calm = 0; !seen.Blocked || c.blocked == 0 {
		c.blocked, c.carried = 0, 0
	}
	if seen.Blocked {
		c.blocked, c.carried = c.blocked+1, max(c.carried, seen.Delivered)
	}
	if c.blocked >= collapseAfter {
		if c.blocked = 0; c.carried < c.found*8/10 {
			c.found, c.proven = c.carried, c.carried
		}
	}
	c.drain = min(excess.Seconds()/drainOver.Seconds(), maxDrain)
	c.found = max(c.found-int64(float64(c.found)*c.drain/10), int64(float64(c.proven)*(1-maxDoubt)))
}
