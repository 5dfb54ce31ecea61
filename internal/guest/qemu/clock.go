package qemu

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// QEMU stops a machine's clocks while the machine is stopped, so each checkpoint and pause would set the guest back for good. They cannot be set
// while QEMU runs, but they are in the state that it loads. So the supervisor keeps what they should read, and each load puts them forward to that.

// The time from a save to its load is taken from two nodes' clocks. If that gives more than a freeze can last, or less than nothing, the clocks differ.
const (
	longestGap = 500 * time.Millisecond
	usualGap   = 100 * time.Millisecond
)

// longestStep is the most that one load puts the clocks forward. Later ones make up the rest. Linux reads 32 bits
// of the HPET, and takes over 21 s between two readings for a step back, after which its timers wait for the counter to come round.
const longestStep = 15 * time.Second

// In the stream, the clocks follow this name and version, with numbers in big-endian order:
//
//	cycles:8  unused:8  nanoseconds:8
const timerSection = "\x05timer\x00\x00\x00\x00\x00\x00\x00\x02"

// A reading is the part of a timekeeper that moves with the guest. All zeros was saved by a release that kept none.
type reading struct {
	due time.Duration // what the machine's clock should have read when it was saved
	at  int64         // and the time then, in Unix nanoseconds
}

// A timekeeper knows what a machine's clock would read if the machine had never been stopped.
type timekeeper struct{ origin clock.Time }

// start is called each time that the machine is about to run.
func (k *timekeeper) start(now clock.Time) {
	if k.origin == 0 {
		k.origin = now
	}
}

func (k *timekeeper) read(now clock.Time, wall time.Time) reading {
	return reading{now.Sub(k.origin), wall.UnixNano()}
}

// advance puts the clocks in the start of a stream forward, and never back. It leaves alone a stream that it does not understand.
func (k *timekeeper) advance(stream []byte, saved reading, now clock.Time, wall time.Time) {
	_, timer, _ := bytes.Cut(stream, []byte(timerSection))
	if len(timer) < 24 {
		return
	}
	cycles, shown := binary.BigEndian.Uint64(timer), time.Duration(binary.BigEndian.Uint64(timer[16:]))
	if shown <= 0 {
		return
	}
	gap := wall.Sub(time.Unix(0, saved.at))
	if gap < 0 || gap > longestGap {
		gap = usualGap
	}
	due := max(saved.due, shown) + gap
	k.origin, due = now.Add(-due), min(due, shown+longestStep)
	// Both have counted from zero and only while the machine ran, so their ratio is the rate of its cycle counter.
	binary.BigEndian.PutUint64(timer, cycles+uint64(float64(cycles)/float64(shown)*float64(due-shown)))
	binary.BigEndian.PutUint64(timer[16:], uint64(due))
}
