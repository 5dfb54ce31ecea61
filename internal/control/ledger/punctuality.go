package ledger

import (
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// timelinesSince is the protocol version from which a ledger keeps moves' timelines, and its uplink's traffic.
const timelinesSince = 2

// A Timeline says where a move's time has gone, as its source's host saw it. It is zero if that is unknown.
type Timeline struct {
	Queued  time.Duration `cbor:"1,keyasint,omitempty"` // waiting for its turn
	Sending time.Duration `cbor:"2,keyasint,omitempty"`
	Held    time.Duration `cbor:"3,keyasint,omitempty"` // unable to use a turn

	QueuedAt cluster.Site `cbor:"4,keyasint,omitempty"` // whose uplink it waited for longest, if that is known
	HeldBy   string       `cbor:"5,keyasint,omitempty"` // what held it longest
}

// kept returns a report without what some of the site's nodes would drop.
func (t *txn) kept(r Report) Report {
	if r.Checked = false; t.Version < timelinesSince {
		r.Time, r.Ahead = Timeline{}, 0
	}
	if t.Version < Version6 {
		r.Published = 0
	}
	return r
}

// Punctuality is how a move counts in the on-time share, which is the part of those OnTime or Late that are OnTime.
type Punctuality uint8

// A move is Uncounted if no user waited for it to cross the WAN, or while it can still be on time.
const (
	Uncounted Punctuality = iota
	OnTime
	Late // which includes refused and failed
)

// Took returns the time from the move's request to its end, or until now.
func (m *Move) Took(now time.Time) time.Duration {
	if m.Outcome != Pending {
		now = m.Ended
	}
	return max(now.Sub(m.Requested), 0)
}

// Punctuality judges a move that is due within the given time. One that was withdrawn counts only if it was overdue by then.
// So does a correction, since a wrong guess must not raise the share.
func (m *Move) Punctuality(due time.Duration, now time.Time) Punctuality {
	switch {
	case m.Kind == Found:
		return OnTime
	case m.From == m.To || m.Drain > 0 || m.Outcome == Skipped || m.Kind.Unasked():
		return Uncounted
	case m.Took(now) > due || m.Outcome == Refused || m.Outcome == Failed:
		return Late
	case m.Outcome == Arrived && m.Kind != Correction:
		return OnTime
	}
	return Uncounted
}

// A MoveRecord is a move apart from its desktop's record.
type MoveRecord struct {
	Desktop, User string
	Move
}

// Moves yields the moves that have ended at the site, the latest first. Those are its arrivals, and its own moves that did not arrive.
func (h Events) Moves(yield func(MoveRecord) bool) {
	measured, listed := map[[2]string]Event{}, map[[2]string]bool{}
	for e := range h.Backward {
		key := [2]string{e.Subject, e.Move}
		if e.Action == ActionMeasured {
			measured[key] = e
		}
		m, ended := e.Ending()
		if !ended || m.Outcome == Superseded && listed[key] { // it had given way to a rescue, and was then cancelled or replaced
			continue
		}
		listed[key] = m.Outcome == Cancelled || m.Outcome == Superseded
		if later, ok := measured[key]; ok {
			m.Report = later.report()
			delete(measured, key)
		}
		if !yield(m) {
			return
		}
	}
}

// Complete reports whether no event since the given time has been dropped.
func (h Events) Complete(since time.Time) bool {
	return len(h.Others) < keptOthers || h.Others[0].Time.Before(since)
}

var outcomesByAction = func() map[string]Outcome {
	outcomes := map[string]Outcome{}
	for o := range Outcomes {
		outcomes[o.Action()] = o
	}
	return outcomes
}()

// Ending returns the move whose end the event records, if it is such an event. It undoes noteMove.
func (e Event) Ending() (MoveRecord, bool) {
	outcome, ok := outcomesByAction[e.Action]
	if !ok {
		return MoveRecord{}, false
	}
	route, remark, _ := strings.Cut(e.Detail, ": ")
	from, to, _ := strings.Cut(strings.TrimPrefix(route, "from "), " to ")
	m := Move{
		ID: e.Move, From: cluster.Site(from), To: cluster.Node(to).Site(), By: e.By.Name, ByUser: e.By.User, Drain: e.Drain, Kind: e.Kind,
		Outcome: outcome, Requested: e.Time.Add(-e.Length), Ended: e.Time, Report: e.report(),
	}
	if to != string(m.To) {
		m.ToNode = cluster.Node(to)
	}
	if outcome != Arrived {
		m.Reason = remark
	}
	return MoveRecord{e.Subject, e.User, m}, true
}

func (e Event) report() Report {
	r := Report{Freeze: e.Freeze, BytesSent: e.Bytes, Published: e.Published}
	if e.Timeline != nil {
		r.Time = *e.Timeline
	}
	return r
}
