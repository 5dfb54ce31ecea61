// Package clock reads the clock that leases are counted on, and waits for time to pass.
package clock

import "time"

// A Time is an instant on this machine's CLOCK_BOOTTIME. Unlike a time.Time it
// means the same in every process, counts a suspend, and is never stepped.
type Time int64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
