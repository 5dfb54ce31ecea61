package pace

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// calmShare is what the share of bulk work grows back to in some seven seconds without a wait.
const calmShare = 64

// Strained reports whether any signal has shown a wait in the last several seconds.
func Strained() bool { return Share() < calmShare }

// Pressed reports whether the process is strained, or moves have lately been ending on a busy machine.
// Those are slowed long before any desktop waits, so it is the time to put off what saves little.
func Pressed() bool { return Strained() || InRush() && parallel.Busy() }

// A Deferral bounds how long some work is put off. Its zero value has put nothing off.
type Deferral struct{ since time.Time }

// Waits reports whether work that is due should wait: while there is a reason to, but for no longer than most at a time.
func (d *Deferral) Waits(now time.Time, reason bool, most time.Duration) bool {
	if reason && d.since.IsZero() {
		d.since = now
	} else if !reason || now.Sub(d.since) >= most {
		d.since = time.Time{}
	}
	return !d.since.IsZero()
}
