package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// Excerpt gives the first violation of each rule, and what the record has of the faults and of its desktop in the seconds around it.
// It is for a reader who cannot get at the record.
func Excerpt(h *history.History, violations []history.Failure) string {
	counts := map[history.Rule]int{}
	var firsts []history.Failure
	for _, v := range violations {
		if counts[v.Rule]++; counts[v.Rule] == 1 {
			firsts = append(firsts, v)
		}
	}
	var lines []string
	for _, v := range firsts {
		lines = append(lines, fmt.Sprintf("%s %s (first of %d) %s: %s", history.Clock(v.At), v.Rule, counts[v.Rule], v.Desktop, v.Detail))
		lines = append(lines, around(h, v)...)
	}
	return strings.Join(lines, "\n")
}

// around returns the records that are nearest to a violation, in order of time.
func around(h *history.History, v history.Failure) (lines []string) {
	const near, most = 10 * time.Second, 8
	type record struct {
		history.Span
		text string
	}
	var records []record
	add := func(s history.Span, format string, args ...any) {
		if s.Widen(near).Holds(v.At) {
			records = append(records, record{s, fmt.Sprintf(format, args...)})
		}
	}
	for _, s := range h.Stops {
		if s.Desktop == v.Desktop {
			add(s.Span, "stop from %s to %s, epoch %d to %d, booted %v", s.Left, s.Came, s.WasEpoch, s.Epoch, s.Booted)
		}
	}
	for _, c := range h.Commands {
		if c.Desktop == v.Desktop {
			add(c.Span, "%s %s %s %+v", c.Verb, c.Place, c.ID, c.Outcome)
		}
	}
	distance := func(r record) time.Duration { return max(r.From-v.At, v.At-r.To, 0) }
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(distance(a), distance(b)) })
	records = records[:min(len(records), most)]
	for _, f := range h.Faults {
		add(f.Span, "fault %s %s %s", f.Kind, f.Target, f.Other)
	}
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.From, b.From) })
	for _, r := range records {
		lines = append(lines, fmt.Sprintf("  %s for %v: %s", history.Clock(r.From), r.Length().Round(time.Millisecond), strings.TrimSpace(r.text)))
	}
	return lines
}
