package policy

import "time"

// An Asker is who asked for a move.
type Asker uint8

// The askers.
const (
	ByOperator Asker = iota
	ByUser           // whose client can ask for the next nearest site
	ByDrain          // which tries its next site, and this one again later
)

// shortfallPatience outlasts a node's restart for a user.
var shortfallPatience = [...]time.Duration{ByOperator: giveUpAfter, ByUser: time.Minute, ByDrain: 0}

// A Shortfall times a move's wait for a third replica at its destination.
type Shortfall struct{ since time.Time }

// Outlasts takes each failure of a transfer, and whether it was for that wait. It reports whether the move should be refused.
func (s *Shortfall) Outlasts(now time.Time, short bool, asker Asker) bool {
	if !short {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = now
	}
	return short && now.Sub(s.since) >= shortfallPatience[asker]
}

// detourAfter outlasts a daemon's restart, and an election.
const detourAfter = 15 * time.Second

// A Detour times how long a move has been unable to send.
type Detour struct {
	since time.Time
	sent  int64
}

// Due takes each failure of a transfer, with the bytes that the move has sent in all. It reports whether to try another way:
// a drain's next site, or another keeper than one that is out of reach.
func (d *Detour) Due(now time.Time, sent int64) bool {
	if d.since.IsZero() || sent > d.sent {
		d.since, d.sent = now, sent
	}
	return now.Sub(d.since) >= detourAfter
}
