package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// unreadyFor is how long a move may keep its session, and so one of its source's places, while its keeper may not pause.
	unreadyFor = 10 * time.Second

	// unreadyLapses outlasts a sender's wait between tries.
	unreadyLapses = 5 * time.Second
)

// rebuffs are the attempts that a keeper has declined, by which their session knows to end.
type rebuffs struct {
	full        clock.Time // when the ledger last had no room for one
	first, last clock.Time // of a run for which the keeper could not pause
}

func (r *rebuffs) noteUnready(now clock.Time) {
	if r.last == 0 || now.Sub(r.last) > unreadyLapses {
		r.first = now
	}
	r.last = now
}

// CrowdedOut reports whether this node has declined an attempt of the desktop for lack of memory since the given time.
func (a *Agent) CrowdedOut(name string, since clock.Time) bool {
	d := a.desktops[name]
	return d != nil && d.rebuffs.full > since
}

// Unready says why this node has long been declining the desktop's attempts, if it still would. An error counts as one more.
func (a *Agent) Unready(name string, sourcePairs bool) error {
	d := a.desktops[name]
	if d == nil || d.writer() == nil || d.rebuffs.last.Sub(d.rebuffs.first) < unreadyFor || d.agent.now().Sub(d.rebuffs.last) > unreadyLapses {
		return nil
	}
	err := d.mayPause(d.inStep(), sourcePairs)
	if err != nil {
		d.rebuffs.noteUnready(d.agent.now())
	}
	return err
}
