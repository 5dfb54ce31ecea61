package policy

import (
	"math"
	"time"
)

// A churn is how fast a standby has lately fallen behind. It leaves out bursts, such as a reboot's, which say nothing of the hours to come.
type churn struct {
	at             time.Time
	total          int64
	bytes, seconds float64 // both fade
}

// note takes all that has been sent or is lacking by now.
func (c *churn) note(now time.Time, total, burst int64, scale Scale) {
	if grown, elapsed := total-c.total, now.Sub(c.at).Seconds(); !c.at.IsZero() && max(grown, -grown) < burst {
		keep := math.Exp(-elapsed / scale.Clock(churnFades).Seconds())
		c.bytes, c.seconds = max(c.bytes*keep+float64(grown), 0), c.seconds*keep+elapsed
	}
	c.at, c.total = now, total
}
