package probe

import (
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// The quickest event of the last one or two windows gives a machine's offset. Clocks drift by well under a millisecond in that time.
	offsetWindow = 5 * time.Second

	// An offset changes by at most one part in this many of the time that passes, so no two instants change places.
	slew = 100
)

// clocks turns the instants of other machines into this one's. Each comes out late by about the least time that an event
// takes to arrive, so instants from two machines compare to within the difference of their paths. It is safe for concurrent use.
type clocks struct {
	mu       sync.Mutex
	machines map[machine]*offset
}

type machine struct {
	node cluster.Node
	boot string
}

// An offset is what to add to one machine's instants.
type offset struct {
	value  time.Duration
	latest clock.Time // of that machine's instants

	least, lastLeast time.Duration // from an event's instant to its arrival, in this window and the one before
	window           clock.Time    // when this one began
}

// lead takes an instant of a process's that has arrived now, and returns what to add to it.
func (c *clocks) lead(p Process, at, now clock.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	lag, key := now.Sub(at), machine{p.Node, p.Boot}
	o := c.machines[key]
	if o == nil {
		o = &offset{value: lag, latest: at, least: lag, lastLeast: lag, window: now}
		c.machines[key] = o
	}
	if now.Sub(o.window) > offsetWindow {
		o.lastLeast, o.least, o.window = o.least, lag, now
	}
	o.least = min(o.least, lag)
	most := max(at.Sub(o.latest), 0) / slew
	o.value += min(max(min(o.least, o.lastLeast)-o.value, -most), most)
	o.latest = max(o.latest, at)
	return o.value
}
