package check

import (
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// resumedAs begins the ID under which a site asks again for a move that gave way to a drain's. The rest is that one's ID.
const resumedAs = "after-"

// adoptSitesMoves takes the moves of a desktop's history that its site has made.
func (t *trial) adoptSitesMoves(moves []history.Move) {
	for i, m := range moves {
		switch {
		case t.request(m.ID) != nil:
		case m.Drains():
			t.adoptDrain(m)
		case i >= 2 && m.ID == resumedAs+moves[i-1].ID:
			t.adoptResumed(m, moves[i-2])
		}
		if rest := moves[i+1:]; gaveWay(m) && !m.Drains() && (len(rest) == 0 || len(rest) == 1 && rest[0].Drains() && rest[0].State == history.Arrived) {
			t.violate(history.Requests, history.At(m.Ended), "it gave way, and was not asked for again: %+v", m)
		}
	}
}

func (t *trial) request(id string) *request {
	if i := slices.IndexFunc(t.requests, func(r *request) bool { return r.ID == id }); i >= 0 {
		return t.requests[i]
	}
	return nil
}

// adoptDrain takes a move that a site has made to empty a node. The site may also cancel it.
func (t *trial) adoptDrain(m history.Move) {
	at := history.At(m.Requested)
	if !slices.ContainsFunc(t.drainsIn(history.Span{From: at, To: at}), func(f history.Fault) bool {
		return f.Touches(m.From) && (len(m.SourceReplicas) == 0 || m.State != history.Arrived || m.SourceReplicas[0] == f.Target)
	}) {
		t.violate(history.Requests, at, "nobody asked for this: %+v", m)
	}
	t.Counts["moves, of those, that drains made"]++
	t.adopt(m).cancelSent = true
}

// adoptResumed takes a move that goes on from one which gave way. A cancellation of that one is about this.
func (t *trial) adoptResumed(m, first history.Move) {
	old := t.request(first.ID)
	if old == nil || !gaveWay(first) || m.To != first.To || m.ToNode != first.ToNode {
		t.violate(history.Requests, history.At(m.Requested), "nobody asked for this: %+v", m)
		old = new(request)
	}
	t.Counts["moves, of those, that were asked for again"]++
	r := t.adopt(m)
	r.cancelSent, r.cancelled, old.cancelled = old.cancelSent, old.cancelled, nil
}

func (t *trial) adopt(m history.Move) *request {
	later := len(t.requests)
	for later > 0 && t.requests[later-1].Requested.After(m.Requested) {
		later--
	}
	r := &request{Move: history.Move{ID: m.ID, Requested: m.Requested}}
	t.requests = slices.Insert(t.requests, later, r)
	return r
}

// gaveWay reports whether a move says that it ended so that its desktop could leave a failing disk first.
func gaveWay(m history.Move) bool {
	return m.State == history.Superseded && strings.Contains(m.Reason, "must first leave a node whose disk is out")
}

// rightlyGaveWay also wants the audit to have filled or stalled a disk at the move's source.
func (t *trial) rightlyGaveWay(m history.Move) bool {
	at := history.At(m.Ended)
	return gaveWay(m) && slices.ContainsFunc(t.drainsIn(history.Span{From: at, To: at}), func(f history.Fault) bool {
		return f.Kind != history.Drain && f.Touches(m.From)
	})
}

// forgetRetried drops a drain's move whose place in the history the drain's next try has taken. A refusal of it is still judged.
func (t *trial) forgetRetried(shown []history.Move) {
	lists := func(r *request) bool {
		return slices.ContainsFunc(shown, func(m history.Move) bool { return m.ID == r.ID })
	}
	for i := len(t.requests) - 2; i >= max(len(t.requests)-len(shown)-1, 0); i-- {
		if r, next := t.requests[i], t.requests[i+1]; r.Drains() && r.State != history.Arrived && !lists(r) && next.Drains() && lists(next) {
			if t.requests = slices.Delete(t.requests, i, i+1); r.State == history.Refused || r.State == history.Failed {
				t.refusal(r)
			}
		}
	}
}
