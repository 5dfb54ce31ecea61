package day

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A helper that has looked so many times for a job rests for a while. That takes some milliseconds, which outlasts the longest part: one that has rested is late for several jobs.
const patience, rest = 1 << 24, 100 * time.Microsecond

// A crew does the parts of one short job after another, side by side. Each job takes some microseconds, which is less than
// waking a goroutine does, so its helpers spin. A part stays with one helper, whose cache has its data.
// Whoever is done takes any part that its helper has not begun, so a machine with no cores to spare loses little.
type crew struct {
	job   func(part int)
	parts [shards]struct {
		begun, done atomic.Uint64 // the number of the latest job
		_           [112]byte     // which keeps each in cache lines of its own
	}
	number atomic.Uint64
	_      [120]byte
	hands  int // the helpers and the caller
}

// start returns the function that ends the helpers.
func (c *crew) start() (stop func()) {
	var stopped atomic.Bool
	var helpers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	c.hands = min(cores-cores/4, shards) // the others collect garbage
	for hand := 1; hand < c.hands; hand++ {
		helpers.Go(func() {
			for seen, looks := uint64(0), 0; !stopped.Load(); looks++ {
				if number := c.number.Load(); number != seen {
					seen, looks = number, 0
					c.work(number, hand)
				} else if looks > patience {
					time.Sleep(rest)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		helpers.Wait()
	}
}

// run returns once all parts of a job are done.
func (c *crew) run(job func(part int)) {
	c.job = job
	number := c.number.Add(1)
	c.work(number, 0)
	for i := range c.parts {
		for looks := 0; c.parts[i].done.Load() != number; looks++ {
			if looks > patience {
				runtime.Gosched()
			}
		}
	}
}

// work does one hand's parts, and then the others' from the last, which they would come to last.
func (c *crew) work(number uint64, hand int) {
	do := func(i int) {
		if p := &c.parts[i]; p.begun.Load() == number-1 && p.begun.CompareAndSwap(number-1, number) {
			c.job(i)
			p.done.Store(number)
		}
	}
	for i := hand; i < shards; i += c.hands {
		do(i)
	}
	for i := shards - 1; i >= 0; i-- {
		do(i)
	}
}
