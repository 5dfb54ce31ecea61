package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A user whose move is refused asks again after a wait that doubles, between these bounds, as `driftdesk connect` does.
const firstBackoff, longestBackoff = 15 * time.Second, 10 * time.Minute

// aheadPhase marks a move ahead in the report.
const aheadPhase = "ahead"

// A user is one of a calendar's people, with their desktop.
// Its events may run beside those of other shards, so they change only its own part of the month.
type user struct {
	*agingStandIn
	month  *month
	person *calendar.Person
	host   int // the desktop's node at its site

	at      *site     // where the user is
	since   time.Time // when they last came there, or sat down
	seated  bool      // they are connected, or would be if they could reach the desktop
	trip    *calendar.Step
	waits   bool
	leaving bool // the desktop is to be deleted

	heardSince time.Time // by the host, in the latest connection
	silence    timer     // ends one that a cut has broken

	retry   timer
	backoff time.Duration

	sleeper
}

func newUser(m *month, p *calendar.Person) *user {
	planned := *p.Desktop
	planned.Home = p.Start
	u := &user{agingStandIn: newAgingStandIn(m.worldOf(p), p.Index, &planned, m.size, m.options), month: m, person: p}
	u.at, u.arrived, u.situation.Free = u.site, u.settle, !m.options.NoMovingAhead
	u.advance = func(to *site) { u.request(&request{to: to, ahead: true}, aheadPhase, u.month.day, u.elapsed()) }
	if p.Sheet != nil {
		u.routine.Commute = commuteOf(p.Sheet)
	} else if !m.options.NoGuessing {
		u.situation.Neighbours = m.neighboursAt(u.site)
	}
	if !m.options.NoOffsiteCopies {
		u.protect(p.Name)
	}
	if p.Standby != "" {
		u.cover.made(m.sites[p.Standby], m.wall())
		u.state.copyAt(m.sites[p.Standby], bulk{})
	}
	u.vigil = policy.Vigil{After: policy.DayTime(p.Group.SleepAfter), Since: u.world.wall()}
	u.settle()
	u.aim()
	return u
}

func (u *user) elapsed() time.Duration { return u.world.now.Sub(u.month.began) }

// settle finds the desktop a node at the site that it has come to.
func (u *user) settle() {
	u.host = u.month.outages.liveNode(u.site, u.number)
	u.noteRun()
	u.listen()
	u.keepVigil()
}

// noteRun records that the desktop has stopped, started, moved, gone to sleep or woken.
func (u *user) noteRun() {
	runs, now := &u.month.runs[u.person.Index], u.elapsed()
	if last := len(*runs) - 1; last >= 0 {
		(*runs)[last].Until = min((*runs)[last].Until, now)
	}
	if !u.stopped {
		run := calendar.Run{Site: u.site.name, From: max(now, u.ready.Sub(u.month.began)), Until: calendar.Forever, Asked: u.routine.Came.IsZero()}
		if u.situation.Asleep {
			run.Waking = u.wakingTime(false)
		}
		*runs = append(*runs, run)
	}
	u.check()
}

// parted reports whether the desktop has yet to come to where its user last wanted it.
func (u *user) parted() bool { return u.site != u.at && !u.routine.Came.After(u.since) }

// check keeps the count of users who wait, and deletes a desktop that is due for that.
func (u *user) check() {
	m := u.month
	if waits := u.parted() || u.stopped; waits != u.waits {
		if u.waits = waits; waits {
			m.waiting.Add(1)
		} else {
			m.waiting.Add(-1)
		}
	}
	if u.leaving && !u.waits {
		u.leaving, u.stopped, m.users[u.person.Index] = false, true, nil
		u.aim()
		u.alarm.stop()
		u.silence.stop()
		u.state.copies = nil
		u.site.hold(-u.memory)
	}
}

// reaches reports whether the desktop's host can hear the user.
func (u *user) reaches() bool { return u.at == u.site || !u.at.silent && !u.site.silent }

// listen brings the host's idea of the user up to date, after they have sat down or got up, or a cut has begun or ended.
// Behind a cut the host hears no farewell, so it counts them as connected for a while.
func (u *user) listen() {
	w, heard := u.world, u.seated && u.reaches()
	if heard == u.inUse {
		return
	}
	if u.use(heard); heard {
		u.heardSince = w.wall()
		u.silence.stop()
		u.setConnected(true)
	} else if u.reaches() {
		u.setConnected(false)
	} else {
		u.silence.set(w, w.scale.Clock(policy.SilentFor), func() {
			u.setConnected(false)
			u.aim()
		})
	}
	u.noteUse(u.heardSince)
}

func (u *user) setConnected(connected bool) {
	u.situation.Connected, u.vigil.Busy, u.vigil.Since = connected, connected, u.world.wall()
	if connected {
		u.wake()
	}
	u.keepVigil()
}

// noteUse records that the user has wanted the desktop from a time until now.
func (u *user) noteUse(from time.Time) {
	w := u.world
	if u.pending != nil && u.pending.ahead {
		u.end(report.Superseded, "")
	}
	u.routine.Uses = travel.WithUse(u.routine.Uses, travel.UseOf(u.at.name, from, w.wall()), w.scale.Clock(policy.UseGap))
	u.aim()
}

// book records a booking, unless the desktop's site is out of reach.
func (u *user) book(b travel.Booking) {
	if bookings, err := travel.WithBooking(u.routine.Bookings, b, u.world.wall()); err == nil && !u.site.silent {
		u.routine.Bookings = bookings
		u.aim()
	}
}

// goTo takes a trip or a sitting.
func (u *user) goTo(step *calendar.Step) {
	u.at, u.trip, u.backoff = u.month.sites[step.Site], step, firstBackoff
	u.since, u.seated = u.world.wall(), step.Action != calendar.Return
	u.listen()
	u.check()
	if u.waits && step.At >= u.month.timeline.MeasuredAfter {
		u.month.causes.Store(tripKey{u.person.Name, step.At}, u.cause())
	}
	u.pursue()
}

// pursue asks for the desktop, unless it is with the user or on its way. A request that cannot reach its site is made once it can.
func (u *user) pursue() {
	if u.retry.stop(); u.pending != nil && !u.pending.ahead && u.pending.to != u.at {
		u.end(report.Superseded, "")
		u.aim()
	}
	if u.pending != nil && !u.pending.ahead || !u.parted() || !u.reaches() {
		return
	}
	if !u.inUse { // the request is all that nodes hear
		u.noteUse(u.world.wall())
	}
	u.request(&request{to: u.at}, string(u.trip.Action.Kind()), u.trip.Day, u.trip.At)
}

// request asks for a move that has been wanted since some time, and reports it as it ends.
func (u *user) request(move *request, phase string, day int, wanted time.Duration) {
	m := u.month
	entry := report.Move{
		Desktop: u.person.Name, Group: u.person.Group.Name, Phase: phase, Day: day, Measured: wanted >= m.timeline.MeasuredAfter,
		From: string(u.site.name), To: string(move.to.name), Expect: "arrive", At: report.Millis(u.elapsed()), SpeedPercent: 100,
	}
	move.ended = func(outcome report.Outcome, reason string) {
		if entry.Measured {
			m.moves[u.person.Index] = append(m.moves[u.person.Index], move.describe(entry, u.world.now, outcome, reason))
		}
		if outcome == report.Refused && move.ahead {
			declined := &u.situation.Declined
			*declined = append(*declined, move.to.name)
			u.world.after(u.world.scale.Clock(policy.AheadDeclinedFor), func() { *declined = (*declined)[1:] })
		} else if outcome == report.Refused {
			u.retry.set(u.world, u.backoff, u.pursue)
			u.backoff = min(2*u.backoff, longestBackoff)
		}
	}
	move.waited = m.scale.Waited(u.elapsed() - wanted)
	u.ask(move, 0)
}
