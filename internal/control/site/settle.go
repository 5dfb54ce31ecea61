package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A settlement is the state of S1 or S3 for one attempt.
type settlement struct {
	epoch   cluster.Epoch
	due     clock.Time
	hurried bool // this node polls even if it does not lead
	noes    []cluster.Member
	unsure  []cluster.Member // of a pair, that have logged OPEN and know of no run
}

// settle polls an inbound attempt's replicas (S1), or asks for an outbound attempt's verdict (S3).
func (e *task) settle(leading bool) {
	a, s := e.record.Attempt, &e.settlement
	if a == nil {
		return
	}
	if s.epoch != a.Epoch {
		*s = settlement{epoch: a.Epoch, due: e.agent.now().Add(handoff.SettleAfter)}
		// A host's new daemon cannot go on with the attempt, so nothing is gained by waiting (X2).
		s.hurried = a.Index < e.agent.joined && (a.From.Node == e.agent.cfg.Self.Node || a.To == e.agent.cfg.Self.Node)
	}
	id := handoff.ID{Desktop: e.name, Epoch: a.Epoch}
	due := s.due
	if a.Inbound() && a.From.Node.Site() == e.agent.site() && e.agent.ledger.Rescues(e.record) { // whose pause may wait for its check
		due = due.Add(handoff.LongestRescue)
	}
	// The source's other replicas ask too, a little later, since the leader may be the one node that has lost its way there.
	seconds := !a.Inbound() && !e.agent.ledger.Stranded(e.record) && slices.Contains(e.record.Replicas, e.agent.cfg.Self)
	switch late := s.due.Add(handoff.SettleAfter / 2); {
	case !leading && !s.hurried && !seconds:
		return
	case !leading && !s.hurried && e.agent.now() < late:
		e.alarm.By(late)
		return
	case e.agent.now() < due && !s.hurried && !a.Revoked && !e.record.Revoked:
		e.alarm.By(min(due, max(s.due, e.agent.now().Add(port.Repeat)))) // the rescue may be called off
		return
	case !leading && !e.agent.Current(): // no verdict could be committed
	case a.Inbound():
		for _, r := range a.Replicas {
			e.agent.Send(r.Node, handoff.Poll{ID: id})
		}
		e.tally() // no vote will come if every replica is lost
	case e.agent.ledger.Stranded(e.record): // a ledger that is put back again repeats MOVED unasked
		e.questions.Canvass(e.turn)
	default:
		e.agent.node.SendSite(a.To.Site(), e.turn, handoff.Inquiry{ID: id})
	}
	e.alarm.In(port.Repeat)
}

// InDoubt reports whether a desktop may already run at another site, and this one has waited too long for the verdict.
// The host that paused it waits for patience.
func (a *Agent) InDoubt(name string, patience time.Duration) bool {
	rec := a.ledger.Desktop(name)
	if rec.Attempt == nil || rec.Attempt.Inbound() {
		return false
	}
	if d := a.desktops[name]; d != nil && d.departure != nil {
		return d.departure.frozen && a.now().Sub(d.departure.pausedAt) >= patience
	}
	if !a.ledger.Live(rec.Host) || rec.Host.Node == a.cfg.Self.Node { // no daemon knows how far the attempt got
		return !a.Hosting(name).Running
	}
	e := a.tasks[name]
	return e != nil && e.settlement.epoch == rec.Attempt.Epoch && a.now() >= e.settlement.due
}

// hurry polls the desktop's inbound attempt now, since its source has given up or is waiting.
func (a *Agent) hurry(name string) {
	if e := a.tasks[name]; e != nil && e.record.Attempt.Inbound() && !e.settlement.hurried {
		e.settlement.hurried = true
		e.run()
	}
}

// voted counts a replica's report towards a verdict (S2).
func (a *Agent) voted(from cluster.Member, v handoff.Vote) {
	e := a.tasks[v.Desktop]
	if e == nil {
		return
	}
	attempt, s := e.record.Attempt, &e.settlement
	if !attempt.Inbound() || attempt.Epoch != v.Epoch || !slices.Contains(ledger.NodesOf(attempt.Replicas), from.Node) {
		return
	}
	if v.Unlisted {
		from.Incarnation = 0
	}
	switch {
	case v.Open && attempt.Paired && !v.Ran: // P3
		e.askSource(from)
	case v.Open:
		e.propose(ledger.Close{Name: v.Desktop, Epoch: v.Epoch, Moved: true})
	case !slices.Contains(s.noes, from):
		s.noes = append(s.noes, from)
		e.tally()
	}
}

// tally closes an inbound attempt as STAYED if a quorum has said NO (S2).
func (e *task) tally() {
	if a := e.record.Attempt; handoff.Quorum(a.Replicas, e.withLost(e.settlement.noes, a.Replicas)) && e.believesNoes() {
		e.propose(ledger.Close{Name: e.name, Epoch: a.Epoch, Unsure: e.record.Leave.Epoch == a.Epoch || count(a.Replicas, e.restored) >= 2})
	}
}

// believesNoes reports whether that quorum rules out an OPEN on two disks that have both gone back (Q2). It has the replicas read if it must.
func (e *task) believesNoes() bool {
	a, state := e.record.Attempt, e.agent.ledger.State
	listed := count(a.Replicas, func(m cluster.Member) bool { return m.Incarnation != 0 && slices.Contains(e.settlement.noes, m) })
	if listed >= len(a.Replicas)-1 || e.record.Leave.Epoch == a.Epoch {
		return true
	}
	e.readReplicas()
	unread := func(m cluster.Member) bool {
		_, read := e.failover.positions[state.Member(m.Node)]
		return !read && !state.LockedOut(m.Node)
	}
	return !slices.ContainsFunc(a.Replicas, unread) && !e.needsLeave()
}

// inquired answers a source that asks for a verdict (S3).
func (a *Agent) inquired(from cluster.Node, q handoff.Inquiry) {
	rec := a.ledger.Desktop(q.Desktop)
	switch moved, settled := rec.Verdict(q.Epoch); {
	case rec.Attempt != nil && rec.Attempt.Epoch == q.Epoch:
		a.hurry(q.Desktop)
	case from.Site() == a.site():
	case settled:
		unknown := !moved && rec.Stayed != q.Epoch
		a.Send(from, handoff.Verdict{ID: q.ID, Moved: moved, Highest: rec.Highest, Unknown: unknown, GivenUp: unknown && rec.Leave.Epoch == q.Epoch, Handed: rec.Handed(q.Epoch)})
	default:
		port.ProposeOnce(a.node, ledger.Bar{Name: q.Desktop, Epoch: q.Epoch}, nil)
	}
}

// judged closes an outbound attempt on its verdict (S4).
func (a *Agent) judged(from cluster.Node, v handoff.Verdict) {
	confirm := func(error) {
		if v.Moved && a.ledger.Desktop(v.Desktop).Closed(v.Epoch) {
			a.Send(from, handoff.Closed{ID: v.ID})
		}
	}
	rec := a.ledger.Desktop(v.Desktop)
	unknown := ledger.NoteUnknown{Name: v.Desktop, Epoch: v.Epoch, Highest: v.Highest, GivenUp: v.GivenUp}
	switch {
	case !rec.LeavingFor(from.Site()) || rec.Attempt.Epoch != v.Epoch:
		confirm(nil)
	case !v.Unknown:
		port.ProposeOnce(a.node, ledger.Close{Name: v.Desktop, Epoch: v.Epoch, Moved: v.Moved, Highest: v.Highest, Handed: v.Handed}, confirm)
	case unknown.IsNews(rec):
		port.ProposeOnce(a.node, unknown, nil)
	}
}

func (a *Agent) confirmed(from cluster.Node, c handoff.Closed) {
	if slices.ContainsFunc(a.ledger.Desktop(c.Desktop).Owed, func(o ledger.Owed) bool { return o.Epoch == c.Epoch && o.Site == from.Site() }) {
		port.ProposeOnce(a.node, ledger.Forget{Name: c.Desktop, Epoch: c.Epoch}, nil)
	}
}

// cutoverCame takes a message about an attempt, for the site or for one of this node's parties to it.
func (a *Agent) cutoverCame(from cluster.Member, msg handoff.Message) {
	switch msg := msg.(type) {
	case handoff.Inquiry:
		a.inquired(from.Node, msg)
	case handoff.Doubt:
		a.doubted(from.Node, msg)
	case handoff.Cede:
		a.ceded(from.Node, msg)
	case handoff.Verdict:
		a.judged(from.Node, msg)
	case handoff.Closed:
		a.confirmed(from.Node, msg)
	case handoff.Vote:
		a.voted(from, msg)
	default:
		a.attempted(from, msg)
	}
}
