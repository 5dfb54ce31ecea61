package pace

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// A desktop is young for this long after it starts, and heavy once it has written so much in bursts.
	youngFor   = 10 * time.Second
	heavyBytes = 2 << 20

	// A heavy desktop fills the disk if that takes longer to store one of its bursts. A guest waits for two or three
	// of those, so this leaves room for a disk that suddenly falls to a fifth of its rate.
	quickStore = 10 * time.Millisecond

	// On a disk that takes longer than this, one more boot would bring waits near the limit. Each would also make the others
	// last longer, and so let yet more in. There a desktop stays young for longer.
	slowStore      = 100 * time.Millisecond
	slowlyYoungFor = time.Minute

	// bootSlot is how long a boot waits for each node that should go first, and does not.
	bootSlot = 500 * time.Millisecond

	// turnWithin bounds a boot's wait for the cohort, some of whose hosts cannot see that it waits.
	turnWithin = 2 * slowlyYoungFor

	lookEvery = 20 * time.Millisecond
)

// A Cohort is the desktops that have a replica on this node's disk, and are about to boot or just have, at whichever host.
//
// Each boot writes to three disks. So hosts that each let one desktop boot put three on every disk, and all in one instant:
// they find the disk calm together, and a boot shows only later. The cohort has them take turns, in an order that
// each reads from its own ledger, with no message. journal/boots-take-turns.md has the measurements.
type Cohort struct {
	self string

	mu      sync.Mutex
	waiting map[string]Waiter
	young   map[string]*youth
	reached map[string]uint64 // by host, the highest order that has started
}

// A Waiter is a desktop that its host is about to boot.
type Waiter struct {
	Host  string
	Order uint64 // the same at all nodes; the lowest goes first
}

type youth struct {
	started time.Time
	bytes   int64
	storing time.Time     // since when a burst has been, or zero
	took    time.Duration // the last
	slow    time.Time     // when the last that was not quick ended
}

func (y *youth) heavy() bool { return y.bytes > heavyBytes }
func (y *youth) shown() bool { return time.Since(y.started) >= showsIn }

func (y *youth) grown() bool {
	age := time.Since(y.started)
	return age >= slowlyYoungFor || age >= youngFor && y.took <= slowStore
}

func (y *youth) fillsDisk() bool {
	return y.heavy() && !y.grown() && (!y.storing.IsZero() && time.Since(y.storing) > quickStore || time.Since(y.slow) < showsIn)
}

// NewCohort returns the empty cohort of the named node.
func NewCohort(self string) *Cohort {
	return &Cohort{self: self, waiting: map[string]Waiter{}, young: map[string]*youth{}, reached: map[string]uint64{}}
}

// Waits says that a desktop is about to boot.
func (c *Cohort) Waits(name string, w Waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting[name] = w
}

// Left says that a desktop is not about to boot, and whether that is because it runs.
func (c *Cohort) Left(name string, runs bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w, waited := c.waiting[name]; waited && runs {
		c.reached[w.Host] = max(c.reached[w.Host], w.Order)
		maps.DeleteFunc(c.young, func(_ string, y *youth) bool { return y.grown() })
		c.young[name] = &youth{started: time.Now()}
	}
	delete(c.waiting, name)
}

// Store says that this node stores a burst of a desktop's writes, until end is called. A desktop has one such call at a time.
func (c *Cohort) Store(name string, bytes int64) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	y := c.young[name]
	if y == nil {
		return func() {}
	}
	y.bytes, y.storing = y.bytes+bytes, time.Now()
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if y.took = time.Since(y.storing); y.took > quickStore {
			y.slow = time.Now()
		}
		y.storing = time.Time{}
	}
}

// awaitTurn waits until no young desktop fills the disk, and the hosts that have waited longer have had their turns.
func (c *Cohort) awaitTurn(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, turnWithin)
	defer cancel()
	for free := time.Now(); ; {
		unknown, ahead := c.look()
		if unknown || c.filled() {
			free = time.Now()
		} else if time.Since(free) >= time.Duration(ahead)*bootSlot {
			return
		}
		if clock.Sleep(ctx, lookEvery) != nil {
			return
		}
	}
}

// look reports whether a boot has yet to show what it writes, and how many hosts go before this one. Boots are taken to be heavy until one has shown
// that they are not. From then on hosts need not wait for each other.
func (c *Cohort) look() (unknown bool, ahead int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var heavy, light bool
	for _, y := range c.young {
		if !y.grown() {
			heavy, light, unknown = heavy || y.heavy(), light || y.shown(), unknown || !y.shown()
		}
	}
	if light && !heavy {
		return false, 0
	}
	first := map[string]uint64{}
	for _, w := range c.waiting {
		w.Order = max(w.Order, c.reached[w.Host]) // or one that is stuck would keep its host first for all the others
		if order, ok := first[w.Host]; !ok || w.Order < order {
			first[w.Host] = w.Order
		}
	}
	for _, order := range first {
		if order < first[c.self] {
			ahead++
		}
	}
	return unknown, ahead
}

func (c *Cohort) filled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, y := range c.young {
		if y.fillsDisk() {
			return true
		}
	}
	return false
}
