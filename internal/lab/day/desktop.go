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

// mostReviewsSkipped is how many of a host's reviews one stands for, at most, in a terse world.
const mostReviewsSkipped = 6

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
	cover    *cover    // nil if it is to have no off-site copy
	review   timer
	pending  *request
	watched  clock.Time // since when its host has
	ready    clock.Time // when it last finished waking, or will

	situation policy.Situation
	arrived   func()         // if not nil, is called after each move
	advance   func(to *site) // asks for a move ahead, if the situation ever allows one
}

// A request is for a move.
type request struct {
	to      *site
	ahead   bool // of its user, who has not asked
	asked   clock.Time
	waited  time.Duration // by its user, before that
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
	at.hold(memory)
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
	if d.review.stop(); free && (d.pending == nil || d.pending.ahead) {
		prospects = d.routine.Plan(w.wall(), w.scale, w.due, d.situation)
	}
	if r := d.pending; r != nil && r.ahead {
		if !r.to.silent && slices.ContainsFunc(prospects, func(p policy.Prospect) bool { return p.Site == r.to.name && !p.Goes.IsZero() }) {
			prospects = nil
		} else {
			d.end(report.Superseded, "")
		}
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
	if d.cover != nil {
		d.cover.aim(prospects, free)
	}
	if len(prospects) > 0 {
		wait, leaves := w.scale.Clock(policy.ReviewEvery), prospects[0].Leaves
		if w.terse { // a plan hardly changes until its time is near
			wait = min(max(wait, leaves.Sub(w.wall())/2), mostReviewsSkipped*wait)
		}
		d.review.set(w, w.stretch(wait, leaves), d.aim)
	}
}

func (d *desktop) senderTo(to *site) *sender { return d.senderAmong(&d.senders, to) }

func (d *desktop) senderAmong(senders *[]*sender, to *site) *sender {
	for _, s := range *senders {
		if s.flow.from == d.site && s.flow.to == to {
			return s
		}
	}
	s := newSender(d, to)
	*senders = append(*senders, s)
	return s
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
	d.state.loseBases(d.whole.memory)
	d.state.copyAt(d.site, bulk{})
	d.state.forget()
	d.cover.arrived(d.site, w.wallOf(asked))
	d.site.hold(-d.memory)
	to.hold(d.memory)
	if d.routine.Came = (time.Time{}); d.pending.ahead {
		d.routine.Came = w.wall()
	} else {
		d.routine.Trips = travel.WithTrip(d.routine.Trips, policy.Trip{From: d.site.name, To: to.name, Asked: w.wallOf(asked), Took: w.now.Sub(asked), Bytes: int64(bytes)}, 0)
	}
	d.end(report.Arrived, "")
	d.routine.Hints = slices.DeleteFunc(d.routine.Hints, func(h policy.Hint) bool { return h.Site == to.name })
	d.routine.Site, d.situation.Booted = to.name, time.Time{}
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
