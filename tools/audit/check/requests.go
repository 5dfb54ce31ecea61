package check

import (
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// transit is how far a reported freeze may exceed the true one, since the time that RELEASE travels is a guess.
const transit = 150 * time.Millisecond

// A request is one for a move, which the cluster has taken.
type request struct {
	history.Move                 // the latest answer about it
	compared     bool            // an answer has had checksums
	watched      history.Instant // when a watch saw it end, or zero
	cancelSent   bool
	cancelled    *history.Command // once that has been answered
}

// span lasts as long as the move.
func (r *request) span() history.Span {
	if !r.Over() {
		return history.Span{From: history.At(r.Requested), To: 1 << 62}
	}
	return history.Span{From: history.At(r.Requested), To: history.At(r.Ended)}
}

// commands replays the operator's commands, and holds each answer against the earlier ones.
func (t *trial) commands() {
	byID := map[string]*request{}
	for _, c := range t.Commands {
		r := byID[c.ID]
		if c.Verb == history.Cancel && r != nil {
			r.cancelSent = true
		}
		switch {
		case !c.Answered:
			t.violate(history.Recovery, c.From, "%s %s was never answered: %s%s", c.Verb, c.ID, c.Err, t.describe(c.Span))
		case c.Verb == history.Reuse:
			if c.Exit != history.ExitRefused || c.Move != nil {
				t.violate(history.Requests, c.From, "%s was taken for a second destination, %s", c.ID, c.Place)
			}
		case c.Verb == history.Cancel && r != nil && (c.Granted() || strings.Contains(c.Err, "too late")):
			r.cancelled = &c
		case c.Shown != nil:
			t.shown(c)
		case c.Move != nil:
			if r == nil {
				r = &request{Move: history.Move{Requested: c.Move.Requested}}
				byID[c.ID], t.requests = r, append(t.requests, r)
			}
			t.hear(r, *c.Move, c.To)
			if c.Verb == history.Watch && r.watched == 0 {
				r.watched = c.To
			}
		case !c.Granted() && !t.mayRefuse(c.Err, c.Span):
			t.violate(history.Requests, c.From, "%s %s %s through %s was refused: %s%s", c.Verb, c.ID, c.Place, c.Via, c.Err, t.describe(c.Span))
		}
	}
}

// shown finds every recent request in the desktop's history, in order.
func (t *trial) shown(c history.Command) {
	if t.shownInDoubt(c.Shown.Sighting(t.Name, c.Span)) {
		return
	}
	moves := c.Shown.Moves
	t.adoptSitesMoves(moves)
	t.forgetRetried(moves)
	recent := t.requests[max(len(t.requests)-max(len(moves), history.Remembered), 0):]
	if !slices.EqualFunc(recent, moves, func(r *request, m history.Move) bool { return r.ID == m.ID }) {
		var want, got []string
		for _, r := range recent {
			want = append(want, r.ID)
		}
		for _, m := range moves {
			got = append(got, m.ID)
		}
		t.violate(history.Requests, c.From, "it is shown on %s with the moves %v, and not %v%s", c.Shown.Host, got, want, t.describe(c.Span))
		return
	}
	for i, r := range recent {
		t.hear(r, moves[i], c.To)
	}
}

func (t *trial) hear(r *request, m history.Move, at history.Instant) {
	if r.State == history.Arrived && !m.Over() && m.InDoubt && t.inDoubtAt(m.From, history.Span{From: at, To: at}) {
		return
	}
	old := r.Move
	if r.Move = m; len(m.Replicas) == 0 { // only the latest move keeps them
		r.Replicas = old.Replicas
	}
	switch {
	case !old.Requested.Equal(m.Requested):
		t.violate(history.Requests, at, "%s was made twice: %+v, then %+v", m.ID, old, m)
	case old.Over() && old.State != m.State && (!gaveWay(old) || m.State != history.Cancelled): // one that gave way can still be cancelled
		t.violate(history.Requests, at, "%s changed after it had ended: %+v, then %+v", m.ID, old, m)
	case r.cancelled != nil && (!m.Over() || r.cancelled.Granted() == (m.State == history.Arrived)):
		t.violate(history.Requests, at, "its cancellation exited with %d, and then %s was %s", r.cancelled.Exit, m.ID, m.State)
		r.cancelled = nil
	case old.State == m.State, t.rightlyGaveWay(m):
	case m.State == history.Cancelled && !r.cancelSent, gaveWay(m), m.State == history.Superseded && r == t.requests[len(t.requests)-1]:
		t.violate(history.Requests, at, "nobody asked for this: %+v", m)
	}
	if m.Source != (history.Sums{}) && !r.compared {
		if r.compared = true; m.Source != m.Destination {
			t.violate(history.Checksums, at, "in %s, %+v left and %+v arrived", m.ID, m.Source, m.Destination)
		}
	}
}

// outcomes holds the moves' outcomes against where the desktop was seen to run. Only an arrival takes it to
// another site, or to another node with its memory, so a false cancellation or arrival breaks the match.
func (t *trial) outcomes() {
	var told, seen []string
	var arrivals []*request
	for _, r := range t.requests {
		t.Counts["moves"]++
		t.Counts["moves, "+strings.ToLower(strings.TrimPrefix(r.State, "MOVE_STATE_"))]++
		switch r.State {
		case history.Arrived:
			if arrivals = append(arrivals, r); r.From != r.To {
				told = append(told, r.To)
			}
			t.arrival(r)
		case history.Cancelled, history.Superseded, history.Skipped:
		default:
			t.refusal(r)
		}
	}
	for _, s := range t.Stops {
		if s.Came != "" && history.Site(s.Left) != history.Site(s.Came) {
			seen = append(seen, history.Site(s.Came))
		}
		if s.Came == "" || s.Left == s.Came || s.Rebooted() {
			continue
		}
		i := slices.IndexFunc(arrivals, func(r *request) bool {
			return r.To == history.Site(s.Came) && r.span().Meets(history.Span{From: s.AtMost.From - grain, To: s.To})
		})
		if i < 0 {
			t.violate(history.Outcomes, s.From, "it moved, and no move arrived: %v", s)
			continue
		}
		t.cutover(arrivals[i], s)
		arrivals = arrivals[i+1:]
	}
	for i := range max(len(told), len(seen)) {
		if i >= min(len(told), len(seen)) || told[i] != seen[i] {
			t.violate(history.Outcomes, 0, "after %d changes of site, it was said to arrive at %v, and ran at %v", i, told[i:min(i+5, len(told))], seen[i:min(i+5, len(seen))])
			break
		}
	}
}

// refusal judges a move that has failed or been refused. One that names a sick node is tried at most once after that was noticed.
func (t *trial) refusal(r *request) {
	switch sick := t.blamesASickNode(r.Move, r.span()); {
	case sick && r.Attempts > 1 && t.knownSick(r.ToNode, r.span()):
		t.violate(history.Outcomes, r.span().From, "it was paused again for a node that was known to be sick: %+v%s", r.Move, t.describe(r.span()))
	case sick:
		t.Counts["moves, refused, that named a sick node"]++
	case r.State != history.Refused || !t.mayRefuse(r.Reason, r.span()):
		t.violate(history.Outcomes, r.span().From, "a move that is possible did not arrive: %+v%s", r.Move, t.describe(r.span()))
	}
}

// knownSick reports whether an alarm had named a node before a span, and its fault lasted throughout.
func (t *trial) knownSick(node string, span history.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		return f.Target == node && f.Noticed != 0 && f.Noticed+grain < span.From && span.To < f.To
	})
}

// arrival judges what a move that arrived says of itself.
func (t *trial) arrival(r *request) {
	freeze := time.Duration(r.Freeze)
	t.tally("move", r.span().Length())
	t.tally("freeze, as reported", freeze)
	stops := filter(t.Stops, func(s history.Stop) bool { return s.AtMost.Widen(grain).Meets(r.span()) })
	if r.compared {
		t.Counts["checksums compared"]++
	} else if r.watched != 0 && !t.mayLackChecksums(r, stops) {
		t.violate(history.Checksums, r.span().To, "%s arrived without checksums%s", r.ID, t.describe(r.span()))
	}
	if freeze > freezeLimit && !slices.ContainsFunc(stops, func(s history.Stop) bool { return t.excuse(s).why != "" }) {
		t.violate(history.Freeze, r.span().To, "%s reports a freeze of %v%s", r.ID, freeze, t.describe(r.span()))
	}
}

// mayLackChecksums reports whether a drain's move had taken the place of the latest, which alone keeps them, before the watch
// was answered, or whether a fault stopped the daemon that had to record them.
func (t *trial) mayLackChecksums(r *request, stops []history.Stop) bool {
	watch := history.Span{From: r.span().From, To: r.watched}
	return slices.ContainsFunc(t.requests, func(later *request) bool { return later.Drains() && watch.Holds(later.span().From) }) ||
		slices.ContainsFunc(t.faultsIn(r.span()), func(f history.Fault) bool {
			return !f.Kind.Sickens() && f.Kind != history.DiskFull && slices.ContainsFunc(stops, func(s history.Stop) bool { return t.strikesOwner(f, s) })
		})
}

// cutover holds a move against the stop that was seen.
func (t *trial) cutover(r *request, s history.Stop) {
	t.Counts["freezes compared"]++
	if r.ToNode == "" && t.knownSick(s.Came, r.span()) {
		t.violate(history.Placement, s.From, "%s went to %s, which was known to be sick%s", r.ID, s.Came, t.describe(r.span()))
	}
	if t.Role == history.Large && !slices.ContainsFunc(t.requests, func(other *request) bool { return other.To == r.To && other.span().Widen(grain).Holds(s.Found) }) {
		t.Counts["moves into a process that was loaded ahead"]++
	}
	// A pause of the new host's machine just after the resume, or one of the old that came first, joins a second stop to the freeze. If that is long, it must be reported as a stall.
	joined := slices.ContainsFunc(t.faultsIn(s.Span), func(f history.Fault) bool {
		return f.Kind == history.Pause && (f.Strikes(s.Came) || f.Strikes(s.Left) && f.From <= s.From)
	})
	most := s.AtMost.Length() + transit
	if t.Role == history.Linux { // its freeze lasts until the guest has got going, which the control page does not show
		most = max(most, freezeLimit)
		for _, earlier := range t.Stops { // and a fault may have lengthened a stop to save its devices
			if !earlier.NewProcess && earlier.From >= r.span().From && earlier.From < s.From {
				most = max(most, earlier.AtMost.Length()+transit)
			}
		}
	}
	if told := time.Duration(r.Freeze); told > 0 && (told < s.Length()-grain && !joined || told > most) {
		t.violate(history.Reports, s.From, "%s reports a freeze of %v, but it stopped for %v%s", r.ID, told, s, t.describe(s.Span))
	}
}
