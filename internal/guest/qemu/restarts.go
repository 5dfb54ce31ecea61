package qemu

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A guest is in a loop once it has restarted itself loopLength times, each within loopGap of the last. An update may take three.
const (
	loopLength = 5
	loopGap    = 2 * time.Minute

	// oneRestart is the time in which the firmware turns a restart into a second reset.
	oneRestart = 1500 * time.Millisecond

	// leastCalm is how long a guest must stay up to have left a loop. It must also outlast two of that loop's turns.
	leastCalm = 15 * time.Second
)

// restarts are a guest's latest in a row.
type restarts struct {
	count int
	last  clock.Time
	turn  time.Duration // between the last two
}

func (r *restarts) add(now clock.Time) {
	switch turn := now.Sub(r.last); {
	case r.count == 0 || turn > loopGap:
		*r = restarts{count: 1, last: now}
	case turn > oneRestart:
		*r = restarts{r.count + 1, now, turn}
	}
}

func (r *restarts) loop(now clock.Time) bool {
	return r.count >= loopLength && now.Sub(r.last) < max(leastCalm, 2*r.turn)
}
