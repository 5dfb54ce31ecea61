package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// blur is how far a gap between two runs may exceed the stop: two looks at each end.
const blur = 100 * time.Millisecond

// stops judges the times in which no process of the desktop was allowed to run, and those in which none worked.
func (t *trial) stops() {
	for _, s := range t.Stops {
		t.stop(s, freezeLimit)
		if s.Length() > freezeLimit+grain && s.Came != "" && !t.reported(s) {
			t.violate(history.Reports, s.From, "it has no stall for its stop of %v%s", s, t.describe(s.Span))
		}
	}
	var last history.Run
	for _, run := range t.Runs {
		gap := history.Span{From: last.To, To: run.From}
		if last.Node != "" && gap.Length() > freezeLimit+blur && !slices.ContainsFunc(t.Stops, func(s history.Stop) bool { return s.Meets(gap) && s.Length() > freezeLimit }) {
			t.stop(history.Stop{Span: gap, AtMost: gap, Left: last.Node, Came: run.Node}, freezeLimit+blur)
		}
		if run.To > last.To {
			last = run
		}
	}
}

// stop holds a stop to its limit, or else to the recovery from the faults that explain it.
func (t *trial) stop(s history.Stop, limit time.Duration) {
	if s.Length() <= limit {
		t.tally("stop, short", s.Length())
		return
	}
	e := t.excuse(s)
	t.tally("stop, "+cmp.Or(e.why, "unexplained"), s.Length())
	switch {
	case e.why == "":
		t.violate(history.Freeze, s.From, "no exception applies to a stop of %v%s", s, t.describe(s.Span))
	case s.Came == "":
		t.violate(history.Recovery, s.From, "it never ran again after %s%s", e.why, t.describe(s.Span))
	case s.To > e.until+limit-freezeLimit:
		t.violate(history.Recovery, s.From, "a stop of %v ended %v late%s", s, s.To-e.until, t.describe(s.Span))
	}
}

// reported reports whether `desktop show` ever listed a stall for a stop, or later stalls had filled its list before the first look.
// They never push out a reboot.
func (t *trial) reported(s history.Stop) bool {
	const listed = 8
	if i := slices.IndexFunc(t.Commands, func(c history.Command) bool { return c.Shown != nil && c.From > s.To }); i >= 0 && !s.Rebooted() {
		if stalls := t.Commands[i].Shown.Stalls; len(stalls) >= listed && !slices.ContainsFunc(stalls, func(stall history.Stall) bool {
			return !stall.Rebooted && history.At(stall.Ended) <= s.To
		}) {
			return true
		}
	}
	return slices.ContainsFunc(t.Commands, func(c history.Command) bool {
		return c.Shown != nil && c.To > s.From && slices.ContainsFunc(c.Shown.Stalls, func(stall history.Stall) bool {
			ended := history.At(stall.Ended)
			return s.Meets(history.Span{From: ended - time.Duration(stall.Length), To: ended}) && (stall.Rebooted || !s.Rebooted())
		})
	})
}
