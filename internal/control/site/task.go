package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A task is the work that a record asks of its site as a whole: settling an attempt,
// a failover, and asking other sites. Every node tracks it, and the leader does it.
type task struct {
	agent *Agent
	name  string
	alarm *loop.Alarm
	turn  int // chooses the node that a message to a site goes to

	since     clock.Time // when the record last changed
	record    *ledger.Desktop
	proposing bool

	settlement settlement
	failover   failover
	questions  *directory.Questions
}

func (a *Agent) runTask(name string) {
	rec, e := a.ledger.Desktop(name), a.tasks[name]
	if rec.Attempt == nil && !rec.Recovering() && rec.Provisional == nil && !a.directory.MustAsk(name) {
		if e != nil {
			e.questions.End()
		}
		delete(a.tasks, name)
		return
	}
	if e == nil {
		e = &task{agent: a, name: name, turn: a.cfg.Rand.IntN(1 << 16)}
		e.questions = a.directory.Begin(name, e.propose)
		e.alarm = loop.NewAlarm(a.cfg.Loop, func() {
			if a.tasks[name] == e {
				a.runTask(name)
			}
		})
		a.tasks[name] = e
	}
	if e.record == nil || rec.Highest != e.record.Highest {
		e.since = a.now()
	}
	e.record = rec
	e.run()
}

func (e *task) run() {
	_, leading := e.agent.member.Leading()
	e.turn++
	e.settle(leading)
	if !leading {
		return
	}
	rec := e.record
	if rec.Recovering() {
		e.poll()
	} else if rec.Provisional != nil {
		e.reconsider()
	}
	e.questions.Ask(e.turn)
	e.alarm.In(port.BackOff(e.agent.now().Sub(e.since)))
}

// lettersOf returns the verdicts and the news that a record owes to other sites.
func lettersOf(rec *ledger.Desktop) (letters []outbox.Letter) {
	for _, owed := range rec.Owed {
		letters = append(letters, outbox.Letter{To: owed.Site, About: owed, Message: handoff.Verdict{ID: handoff.ID{Desktop: rec.Name, Epoch: owed.Epoch}, Moved: true, Handed: owed.Handed}})
	}
	for _, site := range rec.Tell {
		if news := rec.News(); !rec.Held && rec.Unwitnessed == 0 {
			letters = append(letters, outbox.Letter{To: site, About: news.Epoch, Message: directory.Notice{Sighting: news}})
		}
	}
	return letters
}

// propose submits c unless an earlier one is in flight.
func (e *task) propose(c ledger.Command) {
	if !e.proposing {
		e.proposing = true
		e.agent.Propose(c, func(error) { e.proposing = false })
	}
}

// withLost adds the replicas that an operator has declared lost to those that have answered, as empty disks (X5).
func (e *task) withLost(answered, replicas []cluster.Member) []cluster.Member {
	for _, r := range replicas {
		if e.agent.ledger.LockedOut(r.Node) {
			answered = append(slices.Clip(answered), cluster.Member{Node: r.Node})
		}
	}
	return answered
}
