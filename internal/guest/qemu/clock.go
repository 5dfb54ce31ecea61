package qemu

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// QEMU stops a machine's clocks while the machine is stopped, so each checkpoint and pause would set the guest back for good. So the supervisor keeps
// what they should read. They are in the state that QEMU loads, and each load puts them forward. A catchUp makes up the rest.

// The time from a save to its load is taken from two nodes' clocks. If that gives more than a freeze can last, or less than nothing, the clocks differ.
const (
	longestGap = 500 * time.Millisecond
	usualGap   = 100 * time.Millisecond
)

// longestStep is the most that the clocks are put forward at once. Linux reads 32 bits of the HPET, and may be idle for 19 s.
// It takes over 21 s between two readings for a step back, after which its timers wait for the counter to come round.
const longestStep = 2 * time.Second

// In the stream, the clocks follow this name and version, in big-endian order.
const timerSection = "\x05timer\x00\x00\x00\x00\x00\x00\x00\x02"

// Under KVM, Linux reads a clock that the node's kernel keeps, and that QEMU stops with the others. It follows this:
//
//	nanoseconds:8
const kvmClockSection = "\x08kvmclock\x00\x00\x00\x00\x00\x00\x00\x01"

// The HPET's counter is the machine's clock and an offset, which follows this in nanoseconds.
const hpetSection = "\x0bhpet/offset\x00\x00\x00\x01"

// hpetTurn is how long its low 32 bits take to come round.
const hpetTurn = 1 << 32 * 10 * time.Nanosecond

type clocks struct {
	Cycles, Unused uint64
	Shown          time.Duration
}

// clocksIn also returns their place in the start of a stream. They are zeros if it is not understood.
func clocksIn(stream []byte) (c clocks, place []byte) {
	_, place, _ = bytes.Cut(stream, []byte(timerSection))
	_, _ = binary.Decode(place, binary.BigEndian, &c)
	return c, place
}

// A reading is the part of a timekeeper that moves with the guest. All zeros was saved by a release that kept none.
type reading struct {
	due time.Duration // what the machine's clock should have read when it was saved
	at  int64         // and the time then, in Unix nanoseconds
}

// A timekeeper knows what a machine's clock would read if the machine had never been stopped.
type timekeeper struct {
	origin  clock.Time
	stopped clock.Time    // when the machine last was
	lost    time.Duration // by its clock, or up to a step more
}

// start is called each time that the machine is about to run.
func (k *timekeeper) start(now clock.Time) {
	if k.origin == 0 {
		k.origin = now
	} else if k.stopped != 0 {
		k.lost += now.Sub(k.stopped)
	}
}

func (k *timekeeper) stop(now clock.Time) { k.stopped = now }

func (k *timekeeper) read(now clock.Time, wall time.Time) reading {
	return reading{now.Sub(k.origin), wall.UnixNano()}
}

// advance puts the clocks in the start of a stream forward by a step, and never back. It leaves alone a stream that it does not understand.
func (k *timekeeper) advance(stream []byte, saved reading, now clock.Time, wall time.Time) {
	gap := wall.Sub(time.Unix(0, saved.at))
	if gap < 0 || gap > longestGap {
		gap = usualGap
	}
	k.load(stream, saved.due, gap, longestStep, now)
}

// wake is advance for a guest that has slept. Steps would take a minute for each hour, so its clocks leap all the way.
// The HPET is held back to whole turns and a step, which is all that a guest that reads 32 bits of it can bear.
func (k *timekeeper) wake(stream []byte, saved reading, now clock.Time, wall time.Time) {
	leap := k.load(stream, saved.due, max(wall.Sub(time.Unix(0, saved.at)), 0), math.MaxInt64, now)
	addTo(stream, hpetSection, -max(leap%hpetTurn-longestStep, 0))
}

// load returns how far it has put the clocks forward, which were saved a gap ago.
func (k *timekeeper) load(stream []byte, due, gap, most time.Duration, now clock.Time) time.Duration {
	c, place := clocksIn(stream)
	if c.Shown <= 0 {
		return 0
	}
	k.origin = now.Add(-max(due, c.Shown) - gap)
	later := k.forwardBy(most, c, now)
	_, _ = binary.Encode(place, binary.BigEndian, later) // they were read from there
	addTo(stream, kvmClockSection, later.Shown-c.Shown)
	return later.Shown - c.Shown
}

// addTo changes the nanoseconds with which a section begins, if the stream has it.
func addTo(stream []byte, section string, more time.Duration) {
	if _, word, _ := bytes.Cut(stream, []byte(section)); len(word) >= 8 {
		binary.BigEndian.PutUint64(word, binary.BigEndian.Uint64(word)+uint64(more))
	}
}

// forward returns a stopped machine's clocks after one step.
func (k *timekeeper) forward(c clocks, now clock.Time) clocks {
	return k.forwardBy(longestStep, c, now)
}

func (k *timekeeper) forwardBy(most time.Duration, c clocks, now clock.Time) clocks {
	behind := max(now.Sub(k.origin)-c.Shown, 0)
	step := min(behind, most)
	if k.stopped, k.lost = now, behind; step == behind {
		k.lost = 0
	}
	// Both have counted from zero and only while the machine ran, so their ratio is the rate of its cycle counter.
	return clocks{c.Cycles + uint64(float64(c.Cycles)/float64(c.Shown)*float64(step)), c.Unused, c.Shown + step}
}
