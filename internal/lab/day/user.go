package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

// A user whose move is refused asks again after a wait that doubles, between these bounds, as `driftdesk connect` does.
const firstBackoff, longestBackoff = 15 * time.Second, 10 * time.Minute

// A user is one of a calendar's people, with their desktop.
// Its events may run beside those of other shards, so they change only its own part of the month.
type user struct {
	*agingStandIn
	month  *month
	person *calendar.Person
	host   int // the desktop's node at its site

	at      *site // where the user is
	trip    *calendar.Step
	waits   bool
	leaving bool // the desktop is to be deleted

	retry   timer
	backoff time.Duration
}

func newUser(m *month, p *calendar.Person) *user {
	planned := *p.Desktop
	planned.Home = p.Start
	u := &user{agingStandIn: newAgingStandIn(m.worldOf(p), p.Index, &planned, m.size, m.options), month: m, person: p}
	u.at, u.arrived = u.site, u.settle
	if p.Sheet != nil {
		u.routine.Commute = commuteOf(p.Sheet)
	}
	if p.Standby != "" {
		u.state.copyAt(m.sites[p.Standby], bulk{})
	}
	u.settle()
	u.aim()
	return u
}

func (u *user) elapsed() time.Duration { return u.world.now.Sub(u.month.began) }

// settle finds the desktop a node at the site that it has come to.
func (u *user) settle() {
	u.host = u.month.outages.liveNode(u.site, u.number)
	u.noteRun()
}

// noteRun records that the desktop has stopped, started or moved.
func (u *user) noteRun() {
	runs, now := &u.month.runs[u.person.Index], u.elapsed()
	if last := len(*runs) - 1; last >= 0 {
		(*runs)[last].Until = min((*runs)[last].Until, now)
	}
	if !u.stopped {
		*runs = append(*runs, calendar.Run{Site: u.site.name, From: now, Until: calendar.Forever, Asked: true})
	}
	u.check()
}

// check keeps the count of users who wait, and deletes a desktop that is due for that.
func (u *user) check() {
	m := u.month
	if waits := u.site != u.at || u.stopped; waits != u.waits {
		if u.waits = waits; waits {
			m.waiting.Add(1)
		} else {
			m.waiting.Add(-1)
		}
	}
	if u.leaving && !u.waits {
		u.leaving, u.stopped, m.users[u.person.Index] = false, true, nil
		u.aim()
		u.state.copies = nil
	}
}

func (u *user) connect(connected bool) {
	u.use(connected)
	if u.pending != nil {
		u.aim()
	}
}

// goTo takes a trip or a sitting.
func (u *user) goTo(step *calendar.Step) {
	u.at, u.trip, u.backoff = u.month.sites[step.Site], step, firstBackoff
	u.check()
	if u.waits && step.At >= u.month.timeline.MeasuredAfter {
		u.month.causes[tripKey{u.person.Name, step.At}] = u.cause()
	}
	u.pursue()
}

// pursue asks for the desktop, unless it is with the user or on its way. A request that cannot reach its site is made once it can.
func (u *user) pursue() {
	if u.retry.stop(); u.pending != nil && u.pending.to != u.at {
		u.end(report.Superseded, "")
		u.aim()
	}
	if u.pending != nil || u.site == u.at || u.site.silent || u.at.silent {
		return
	}
	m := u.month
	move := &request{to: u.at}
	entry := report.Move{
		Desktop: u.person.Name, Group: u.person.Group.Name, Phase: string(u.trip.Action.Kind()), Day: u.trip.Day, Measured: u.trip.At >= m.timeline.MeasuredAfter,
		From: string(u.site.name), To: string(u.at.name), Expect: "arrive", At: report.Millis(u.elapsed()), SpeedPercent: 100,
	}
	move.ended = func(outcome report.Outcome, reason string) {
		if entry.Measured {
			m.moves[u.person.Index] = append(m.moves[u.person.Index], move.describe(entry, u.world.now, outcome, reason))
		}
		if outcome == report.Refused {
			u.retry.set(u.world, u.backoff, u.pursue)
			u.backoff = min(2*u.backoff, longestBackoff)
		}
	}
	u.ask(move, 0)
}
