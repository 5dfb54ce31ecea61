package probe

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// The quickest event of the last one or two windows gives a machine's offset. Clocks drift by well under a millisecond in that time.
	offsetWindow = 5 * time.Second

	// An offset changes by at most one part in this many of the time that passes, which follows a clock's drift.
	// So no two instants change places, and a freeze of 500 ms on one machine is measured to within 0.05.
	slewRate = 10000

	// An offset starts from the quickest of this many messages, or of as many as fit in the time.
	soundings, soundWithin = 200, 2 * time.Second

	// Events that are dated further after their arrival spoil a run.
	mostEarly = 10 * time.Millisecond

	// An event is handled within this time of later ones from its machine.
	longestQueue = time.Minute
)

// clocks turns the instants of other machines into this one's. Each comes out late by about the least time that an event
// takes to arrive, so instants from two machines compare to within the difference of their paths. It is safe for concurrent use.
type clocks struct {
	own string // this machine's boot ID

	mu       sync.Mutex
	machines map[string]*offset // by boot ID
	early    time.Duration      // the furthest that an event has been dated after its arrival
}

func newClocks(own string) *clocks { return &clocks{own: own, machines: map[string]*offset{}} }

// A sounding is one of the messages with which a connection begins. Each waits for a byte in answer to the one before, and the last has no Boot.
type sounding struct {
	Boot string
	At   clock.Time
}

// sound shows the observer this machine's clock before any desktop runs, since a first report may wait a second in a queue.
func sound(conn io.ReadWriter, boot string) error {
	for i, began := 0, time.Now(); i < soundings && time.Since(began) < soundWithin; i++ {
		if err := writeFrame(conn, sounding{boot, clock.Now()}); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
			return err
		}
	}
	return writeFrame(conn, sounding{})
}

// listen is the other end of sound.
func (c *clocks) listen(conn io.ReadWriter) error {
	for {
		var s sounding
		if err := readFrame(conn, &s); err != nil || s.Boot == "" {
			return err
		}
		c.start(s.Boot, s.At, clock.Now())
		if _, err := conn.Write([]byte{0}); err != nil {
			return err
		}
	}
}

// start takes an instant that has arrived now. The offset may jump until it has been used.
func (c *clocks) start(boot string, at, now clock.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o, lag := c.machines[boot], now.Sub(at); o == nil || !o.used && lag < o.value {
		c.machines[boot] = &offset{value: lag, latest: at, least: lag, lastLeast: lag, window: now}
	}
}

// doubt says why instants of two machines cannot be compared, if they cannot.
func (c *clocks) doubt() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.early <= mostEarly {
		return nil
	}
	return fmt.Errorf("the lab misjudged a machine's clock by %v, so freezes and second owners may be wrong by as much", c.early.Round(time.Millisecond))
}

// An offset is what to add to one machine's instants.
type offset struct {
	value  time.Duration
	used   bool
	latest clock.Time // of that machine's instants
	slews  []slew     // by which the value has lately changed, in order

	least, lastLeast time.Duration // from an event's instant to its arrival, in this window and the one before
	window           clock.Time    // when this one began
}

// A slew is an even change of an offset between two of its machine's instants.
type slew struct {
	from, to clock.Time
	was, by  time.Duration
}

// at gives an instant the same offset whenever its event is handled.
func (o *offset) at(t clock.Time) time.Duration {
	i, _ := slices.BinarySearchFunc(o.slews, t, func(s slew, t clock.Time) int { return cmp.Compare(s.to, t) })
	if i == len(o.slews) {
		return o.value
	}
	s := o.slews[i]
	return s.was + time.Duration(float64(s.by)*float64(max(t-s.from, 0))/float64(s.to-s.from))
}

// lead takes an instant of a machine's that has arrived now, and returns what to add to it.
func (c *clocks) lead(boot string, at, now clock.Time) time.Duration {
	if boot == c.own {
		return 0
	}
	c.start(boot, at, now)
	c.mu.Lock()
	defer c.mu.Unlock()
	lag, o := now.Sub(at), c.machines[boot]
	if now.Sub(o.window) > offsetWindow {
		o.lastLeast, o.least, o.window = o.least, lag, now
	}
	o.least = min(o.least, lag)
	passed := max(at.Sub(o.latest), 0)
	if by := min(max(min(o.least, o.lastLeast)-o.value, -passed/slewRate), passed/slewRate); by != 0 {
		o.slews, o.value = append(o.slews, slew{o.latest, at, o.value, by}), o.value+by
		for at.Sub(o.slews[0].to) > longestQueue {
			o.slews = o.slews[1:]
		}
	}
	o.latest, o.used, c.early = max(o.latest, at), true, max(c.early, o.at(at)-lag)
	return o.at(at)
}
