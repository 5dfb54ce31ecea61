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

	// Work that outlasts this is no part of a freeze or of a disk request. Its helpers stand aside, this long
	// at a time, while the machine has more threads to run than cores, which would hold those up.
	brief = 20 * time.Millisecond
)

// Chunks calls do for consecutive parts of [0, n), each of at most size, and returns one of their errors.
//
// The caller works too, and waits only for parts that have been begun. So when other
// cores are busy or slow to wake, the work takes no longer than it would on one.
func Chunks(n, size int, do func(from, to int) error) error {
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
	began := time.Now()
	for range min(runtime.GOMAXPROCS(0), maxWorkers, parts) - 1 {
		go func() {
			for looked := began; step(); {
				for time.Since(looked) > brief && int(next.Load()) < parts {
					if looked = time.Now(); crowded(1.25) {
						time.Sleep(brief)
					}
				}
			}
		}()
	}
	for step() {
	}
	if unfinished.Wait(); failure.Load() != nil {
		return *failure.Load()
	}
	return nil
}
