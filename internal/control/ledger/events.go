package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// How many events a site keeps. Operators' orders are kept apart, so that a day's commuting pushes none out.
const (
	keptOrders = 10_000
	keptOthers = 30_000

	maxDetail = 300 // bytes
)

// The actions of the events that a ledger records by itself. The end of a move is [Outcome.Action].
const (
	ActionRequest  = "move.request"
	ActionAhead    = "move.ahead"    // the beginning of one that nobody has asked for
	ActionLeft     = "move.left"     // at the source of a move between sites
	ActionMeasured = "move.measured" // the figures of a move whose end was recorded without them
	ActionStalled  = "desktop.stalled"
	ActionRebooted = "desktop.rebooted"
)

// An Actor is who asked for a change. The zero value is the cluster itself.
type Actor struct {
	Name string `cbor:"1,keyasint,omitempty"`
	User bool   `cbor:"2,keyasint,omitempty"` // and not an operator
}

// An Event is one line of a site's history.
type Event struct {
	// The ledger sets these.
	Seq  uint64       `cbor:"1,keyasint,omitempty"` // from 1, with no gaps
	Time time.Time    `cbor:"2,keyasint,omitzero"`  // by the clock of Node
	Node cluster.Node `cbor:"3,keyasint,omitempty"` // which proposed the entry

	By      Actor  `cbor:"4,keyasint,omitzero"`
	Action  string `cbor:"5,keyasint,omitempty"` // NOUN.VERB
	Subject string `cbor:"6,keyasint,omitempty"`
	Detail  string `cbor:"7,keyasint,omitempty"`
	Move    string `cbor:"8,keyasint,omitempty"` // its ID

	Length time.Duration `cbor:"9,keyasint,omitempty"` // of a stall, or of a move from its request
	Freeze time.Duration `cbor:"10,keyasint,omitempty"`
	Bytes  int64         `cbor:"11,keyasint,omitempty"`

	Published int64 `cbor:"23,keyasint,omitempty"` // as in a Report

	// Of a move.
	User     string    `cbor:"12,keyasint,omitempty"` // the desktop's
	Drain    int       `cbor:"13,keyasint,omitempty"`
	Timeline *Timeline `cbor:"14,keyasint,omitempty"` // never changed
	Kind     Kind      `cbor:"20,keyasint,omitempty"`
}

// Events is a site's history, each list oldest first. The lists are only ever appended to, so a copy may be read from any goroutine.
type Events struct {
	Last           uint64
	Orders, Others []Event
}

// Backward yields the events, the latest first.
func (h Events) Backward(yield func(Event) bool) {
	for a, b := h.Orders, h.Others; len(a)+len(b) > 0; a = a[:len(a)-1] {
		if len(a) == 0 || len(b) > 0 && b[len(b)-1].Seq > a[len(a)-1].Seq {
			a, b = b, a
		}
		if !yield(a[len(a)-1]) {
			return
		}
	}
}

func (t *txn) note(e Event) { t.record(&t.Events.Others, keptOthers, e) }

func (t *txn) record(list *[]Event, kept int, e Event) {
	t.Events.Last++
	e.Seq, e.Time, e.Node = t.Events.Last, t.now, t.by.Node
	if len(e.Detail) > maxDetail {
		e.Detail = strings.ToValidUTF8(e.Detail[:maxDetail], "")
	}
	*list = keepLast(append(*list, e), kept)
}

// Outcomes lists the ways in which a move can end.
var Outcomes = map[Outcome]string{
	Arrived: "arrived", Refused: "refused", Failed: "failed", Cancelled: "cancelled", Superseded: "superseded", Skipped: "skipped",
}

// Action returns the action of the event with which a move ends so.
func (o Outcome) Action() string { return "move." + Outcomes[o] }

// chronicle records what the change from one record of a desktop to the next means for its moves and its user.
func (t *txn) chronicle(old, d *Desktop) {
	was, latest := old.Pending(), d.Move("")
	switch {
	case was == nil:
	case d.Move(was.ID) == nil && d.Presence == Away:
		t.noteMove(d, ActionLeft, was, was.By, "")
	case d.Move(was.ID) == nil:
		t.noteMove(d, Cancelled.Action(), was, was.By, reasonDeleted)
	case d.Move(was.ID).Outcome != Pending:
		t.noteEnd(d, d.Move(was.ID), was.By)
	}
	if m := old.deferred(); m != nil && t.Version >= Version6 && d.Move(m.ID) != nil && d.Move(m.ID).Outcome == Cancelled {
		t.noteEnd(d, d.Move(m.ID), m.By) // for the second time, since it had given way to a rescue
	}
	if latest != nil {
		switch before := old.Move(latest.ID); {
		case before == nil && latest.Outcome != Pending && latest.Ended.Equal(t.now):
			t.noteEnd(d, latest, latest.By)
		case before == nil && latest.Rebalance:
			t.noteMove(d, ActionRequest, latest, latest.By, "to rebalance the site")
		case before == nil && latest.Drain > 0:
			t.noteMove(d, ActionRequest, latest, latest.By, "for a drain")
		case before == nil && latest.Kind.Unasked():
			t.noteMove(d, ActionAhead, latest, "", "")
		case before != nil && before.Outcome == Arrived && !before.Report.measured() && latest.Report.measured():
			t.noteMove(d, ActionMeasured, latest, latest.By, "")
		}
	}
	// A desktop that arrives brings stalls that another site has recorded.
	if n := len(d.Stalls); n > 0 && old.Presence == d.Presence && !slices.Contains(old.Stalls, d.Stalls[n-1]) {
		s, action := d.Stalls[n-1], ActionStalled
		if s.Rebooted {
			if action = ActionRebooted; s.Slack > 0 && t.Version >= Version7 {
				s.Cause += " (at least so long, since no node saw it begin)"
			}
		} else if s.Slack > 0 {
			s.Cause += " (at least so long, since no node saw it end)"
		}
		t.note(Event{Action: action, Subject: d.Name, Detail: s.Cause, Length: s.Length})
	}
}

func (r Report) measured() bool { return r.Freeze > 0 || r.BytesSent > 0 }

func (t *txn) noteEnd(d *Desktop, m *Move, by string) {
	remark := m.Reason
	if m.Outcome == Arrived {
		remark = "now on " + string(d.Host.Node)
		remark += map[Kind]string{Ahead: ", ahead of its user", Retreat: ", since its user had not come"}[m.Kind]
	}
	t.noteMove(d, m.Outcome.Action(), m, by, remark)
}

func (t *txn) noteMove(d *Desktop, action string, m *Move, by, remark string) {
	e := Event{
		By: Actor{by, m.ByUser}, Action: action, Subject: d.Name, Move: m.ID, Detail: fmt.Sprintf("from %s to %s", m.From, m.Target()),
		Length: max(t.now.Sub(m.Requested), 0), Freeze: m.Report.Freeze, Bytes: m.Report.BytesSent, Published: m.Report.Published, Kind: m.Kind,
	}
	if remark != "" {
		e.Detail += ": " + remark
	}
	if t.Version >= timelinesSince {
		e.User, e.Drain = d.User, m.Drain
	}
	if m.Report.Time != (Timeline{}) {
		e.Timeline = new(m.Report.Time)
	}
	t.note(e)
}

// noteHealth records a node's health, unless it is as it was.
func (t *txn) noteHealth(node cluster.Node, was Health) {
	if now := t.Nodes[node].Health; now != was {
		t.note(Event{Action: "node." + Healths[now], Subject: string(node)})
	}
}
