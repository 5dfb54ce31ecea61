//go:build !linux

package clock

import "time"

// origin lies in the past, since the zero Time stands for none.
var origin = time.Now().Add(-time.Hour)

// Now returns the current instant. Only a user's programs run here, and they compare instants within one process.
func Now() Time { return Time(time.Since(origin)) }
