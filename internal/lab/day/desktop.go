package day

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// ledgerTime is how long a site's ledger takes to record something.
const ledgerTime = 5 * time.Millisecond

// clockChecks is how many times the schedulers of a waiting move plan before it is due, if nothing else makes them. A real one plans all the time.
const clockChecks = 16

// A desktop is one, with what its host does for it.
type desktop struct {
	world   *world
	number  int // which chooses its node at each site
	memory  int64
	screen  int64 // bytes a second, to a user who waits
	whole   bulk  // of a first visit
	stopped bool  // by a fault

	state    state
	site     *site
	previous *site
	routine  policy.Routine
	senders  []*sender // by site, for this stay and any earlier one here
	review   timer
	pending  *request
	watched  clock.Time // since when its host has
	arrived  func()     // if not nil, is called after each move
}

// A request is for a move.
type request struct {
	to      *site
	asked   clock.Time
	pauses  []report.Millis
	bytes   float64
	ended   func(outcome report.Outcome, reason string)
	expires timer
}

// describe completes a request's entry in the report, as it ends.
func (r *request) describe(entry report.Move, now clock.Time, outcome report.Outcome, reason string) report.Move {
	entry.Outcome, entry.Reason, entry.Took = outcome, reason, report.Millis(now.Sub(r.asked))
	entry.Pauses, entry.WireBytes = r.pauses, uint64(r.bytes)
	return entry
}

func (w *world) addDesktop(number int, at *site, memory int64, whole bulk, pools []pool) *desktop {
	d := &desktop{world: w, number: number, memory: memory, whole: whole, site: at, previous: at, watched: w.now}
	d.routine.Site, d.state.at = at.name, w.now
	for _, p := range pools {
		d.state.add(p)
	}
	return d
}

// aim gives each sender its goal, as a node does when the desktop's record changes.
func (d *desktop) aim() {
	w := d.world
	var prospects []policy.Prospect
	free := !d.stopped && !d.site.silent && !d.site.held
	if d.review.stop(); d.pending == nil && free {
		prospects = d.routine.Prospects(w.wall(), w.scale, w.due)
	}
	for _, s := range d.senders {
		wanted := d.pending != nil && d.pending.to == s.flow.to || slices.ContainsFunc(prospects, func(p policy.Prospect) bool { return p.Site == s.flow.to.name })
		if !wanted || s.flow.from != d.site || !free || s.flow.to.silent {
			s.stop()
		}
	}
	if r := d.pending; r != nil && !d.stopped && !d.site.silent && !r.to.silent {
		s := d.senderTo(r.to)
		if s.show(); free {
			s.move(r)
		}
	}
	for _, p := range prospects {
		if to := w.sites[p.Site]; !to.silent {
			d.senderTo(to).copyAhead(p)
		}
	}
	if len(prospects) > 0 {
		d.review.set(w, w.stretch(w.scale.Clock(policy.ReviewEvery), prospects[0].Leaves), d.aim)
	}
}

func (d *desktop) senderTo(to *site) *sender {
	for _, s := range d.senders {
		if s.flow.from == d.site && s.flow.to == to {
			return s
		}
	}
	d.senders = append(d.senders, newSender(d, to))
	return d.senders[len(d.senders)-1]
}

// ask requests a move, in place of any other. It is cancelled once it has taken longer than limit, unless that is zero.
func (d *desktop) ask(r *request, limit time.Duration) {
	r.asked = d.world.now
	if d.end(report.Superseded, ""); r.to == d.site {
		d.aim()
		r.ended(report.Skipped, "")
		return
	}
	if d.pending = r; limit > 0 {
		r.expires.set(d.world, limit, func() {
			d.end(report.Late, "the deadline passed")
			d.aim()
		})
	}
	d.world.after(ledgerTime, d.aim)
	for part := range time.Duration(clockChecks) {
		d.world.after(d.world.due*(part+1)/clockChecks, func() {
			if d.pending == r {
				d.world.replan(&d.site.up)
				d.world.replan(&r.to.down)
			}
		})
	}
}

func (d *desktop) end(outcome report.Outcome, reason string) {
	r := d.pending
	if d.pending = nil; r == nil {
		return
	}
	r.expires.stop()
	d.senderTo(r.to).stop()
	r.ended(outcome, reason)
}

// arrive puts the desktop at another site, and leaves a standby behind.
func (d *desktop) arrive(to *site, asked clock.Time, bytes float64) {
	w := d.world
	d.state.advance(w.now)
	d.state.copies = slices.DeleteFunc(d.state.copies, func(r *replica) bool { return r.site == to })
	d.state.copyAt(d.site, bulk{})
	d.state.forget()
	d.end(report.Arrived, "")
	d.routine.Hints = slices.DeleteFunc(d.routine.Hints, func(h policy.Hint) bool { return h.Site == to.name })
	d.routine.Site, d.routine.Trips = to.name, travel.WithTrip(d.routine.Trips, policy.Trip{From: d.site.name, To: to.name, Asked: w.zero.Add(time.Duration(asked)), Took: w.now.Sub(asked), Bytes: int64(bytes)}, 0)
	d.previous, d.site, d.watched = d.site, to, w.now
	if d.rehost(); d.arrived != nil {
		d.arrived()
	}
}

// rehost makes the senders start afresh.
func (d *desktop) rehost() {
	for _, s := range d.senders {
		s.stop()
		s.refresh = policy.Refresh{Scale: d.world.scale, Memory: d.memory}
	}
	d.aim()
}

func (d *desktop) hint(site *site, passing bool) {
	d.routine.Hints = travel.WithHint(d.routine.Hints, policy.Hint{Site: site.name, Given: d.world.wall(), Passing: passing})
	d.aim()
}
