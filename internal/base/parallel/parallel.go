// Package parallel spreads work on many pages over the machine's cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWorkers leaves cores for the desktops, and is about where page faults on one region stop scaling.
	maxWorkers = 12

	// Helpers stand aside while the machine has this many other threads to run for each core. They would only hold those up.
	crowd = 1.25

	// lookEvery is how often long work looks again for room for its helpers.
	lookEvery = 5 * time.Millisecond
)

// working counts the goroutines that are in Chunks, or helping one that is.
var working atomic.Int64

// processors returns how many the work may take. One is left for the lease, cutovers and disk requests:
// Go has no priorities, and looks at the network only every 10 ms while all are busy.
func processors() int { return max(runtime.GOMAXPROCS(0)-1, min(runtime.GOMAXPROCS(0), 2)) }

// Workers returns the most goroutines that share one piece of work.
func Workers() int { return min(processors(), maxWorkers) }

// room returns how many more helpers the process should have.
func room() int {
	spare := processors() - int(working.Load())
	if spare >= 0 && crowded(crowd) {
		return -1
	}
	return spare
}

// Chunks calls do for consecutive parts of [0, n), each of at most size, and returns one of their errors.
//
// The caller works too, and waits only for parts that have been begun. So when other
// cores are busy or slow to wake, the work takes no longer than it would on one.
func Chunks(n, size int, do func(from, to int) error) error {
	return chunks(n, size, room, func() func() { return func() {} }, do)
}

// Rush is Chunks for work that has a deadline. Its helpers do not stand aside for a crowd, and those of Chunks stand aside for them.
// Each calls begin before it works, and what that returns afterwards.
func Rush(n, size int, begin func() (end func()), do func(from, to int) error) error {
	return chunks(n, size, Workers, begin, do)
}

func chunks(n, size int, room func() int, begin func() (end func()), do func(from, to int) error) error {
	if n <= size {
		return do(0, n)
	}
	var next atomic.Int64
	var failure atomic.Pointer[error]
	var unfinished sync.WaitGroup
	parts := (n + size - 1) / size
	unfinished.Add(parts)
	step := func() bool {
		part := int(next.Add(1)) - 1
		if part >= parts {
			return false
		}
		if err := do(part*size, min((part+1)*size, n)); err != nil {
			failure.CompareAndSwap(nil, new(err))
		}
		unfinished.Done()
		return true
	}
	var helpers atomic.Int64
	help := func() {
		defer helpers.Add(-1)
		defer working.Add(-1)
		defer begin()()
		for looked := time.Now(); step(); {
			if time.Since(looked) >= lookEvery {
				if looked = time.Now(); room() < 0 {
					return
				}
			}
		}
	}
	working.Add(1)
	for looked, more := (time.Time{}), true; more; more = step() {
		if time.Since(looked) < lookEvery {
			continue
		}
		looked = time.Now()
		for range min(room(), min(Workers(), parts-int(next.Load()))-1-int(helpers.Load())) {
			working.Add(1)
			helpers.Add(1)
			go help()
		}
	}
	working.Add(-1)
	if unfinished.Wait(); failure.Load() != nil {
		return *failure.Load()
	}
	return nil
}
