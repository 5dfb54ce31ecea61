// Package check holds an audit's history against the promises of docs/guarantees.md. It needs no cluster.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// The documented limits.
const (
	freezeLimit = 500 * time.Millisecond
	bootLimit   = 4 * time.Second // after failover_after
	retryLimit  = time.Second     // for a connection to go on, once its path has healed
)

// grain is how far the audit's measure of a stop may differ from the product's.
const grain = 60 * time.Millisecond

// A Verdict is the violations, how much was checked, and how near the rest came.
type Verdict struct {
	Violations []history.Failure
	Counts     map[string]int
	Lengths    map[string][]time.Duration // of stops and waits, by what explains them
}

// A trial is the judging of one desktop. Its History has only that desktop's records, and the faults that may excuse something.
type trial struct {
	history.History
	history.Desktop
	*Verdict
	everyFault    []history.Fault
	failoverAfter time.Duration
	requests      []*request // in the order in which they were taken
}

// Judge applies every rule to every desktop.
func Judge(h *history.History) *Verdict {
	v := &Verdict{Violations: slices.Clone(h.Failures), Counts: map[string]int{}, Lengths: map[string][]time.Duration{}}
	if len(h.Desktops) == 0 || len(h.Settings) == 0 {
		v.Violations = append(v.Violations, history.Failure{Rule: history.Evidence, Detail: "the record has no desktop"})
		return v
	}
	end := history.Instant(1<<63 - 1)
	if i := slices.IndexFunc(h.Stages, func(s history.Stage) bool { return s.Name == history.Epilogue }); i >= 0 {
		end = h.Stages[i].At
	}
	for _, d := range h.Desktops {
		t := trial{Desktop: d, everyFault: h.Faults, Verdict: v, failoverAfter: h.Settings[0].FailoverAfter, History: history.History{
			Faults:    filter(h.Faults, func(f history.Fault) bool { return !f.Kind.ExcusesNothing() }),
			Commands:  filter(h.Commands, func(r history.Command) bool { return r.Desktop == d.Name }),
			Sightings: filter(h.Sightings, func(r history.Sighting) bool { return r.Desktop == d.Name }),
			Orders:    filter(h.Orders, func(r history.Order) bool { return r.Desktop == d.Name }),
			Trips:     filter(h.Trips, func(r history.Trip) bool { return r.Desktop == d.Name }),
			Exchanges: filter(h.Exchanges, func(r history.Exchange) bool { return r.Desktop == d.Name }),
			Notices:   filter(h.Notices, func(r history.Notice) bool { return r.Desktop == d.Name && r.At < end }),
			Notes:     filter(h.Notes, func(r history.Notes) bool { return r.Desktop == d.Name }),
			Lines:     filter(h.Lines, func(r history.Line) bool { return r.Desktop == d.Name }),
			Loans:     filter(h.Loans, func(r history.Loan) bool { return r.Desktop == d.Name }),
			Accesses:  filter(h.Accesses, func(r history.Access) bool { return r.Desktop == d.Name && r.From < end }),
			Stops:     filter(h.Stops, func(r history.Stop) bool { return r.Desktop == d.Name && r.From < end }),
			Doubles:   filter(h.Doubles, func(r history.Double) bool { return r.Desktop == d.Name }),
			Runs:      filter(h.Runs, func(r history.Run) bool { return r.Desktop == d.Name && r.Length() >= leastRun && r.From < end }),
		}}
		t.judge()
		t.lostSite(h)
	}
	sites := trial{Verdict: v, History: history.History{Orders: filter(h.Orders, func(r history.Order) bool { return r.Desktop == "" })}}
	sites.orders()
	slices.SortStableFunc(v.Violations, func(a, b history.Failure) int { return cmp.Compare(a.At, b.At) })
	return v
}

func (t *trial) judge() {
	t.disk()
	t.diskWaits()
	t.orders()
	t.trips()
	if t.Role == history.Ordered { // one name is several desktops in turn, and nobody uses them
		return
	}
	small := t.Role == history.Quiet || t.Role == history.Busy
	if len(t.Exchanges) == 0 || len(t.Stops) == 0 || len(t.Sightings) == 0 || small && len(t.Runs) == 0 || t.Role == history.Quiet && len(t.Accesses) == 0 {
		t.violate(history.Evidence, 0, "it has %d exchanges, %d stops, %d sightings, %d runs and %d accesses",
			len(t.Exchanges), len(t.Stops), len(t.Sightings), len(t.Runs), len(t.Accesses))
		return
	}
	t.commands()
	t.oneOwner()
	t.epochs()
	t.memory()
	t.outcomes()
	t.stops()
	t.connections()
	t.store()
	t.waits()
	t.gatewayChanges()
	t.notes()
	t.selfcheck()
	t.tokens()
}

func (t *trial) violate(rule history.Rule, at history.Instant, format string, args ...any) {
	t.Violations = append(t.Violations, history.Failure{At: at, Rule: rule, Desktop: t.Name, Detail: fmt.Sprintf(format, args...)})
}

func (t *trial) tally(what string, length time.Duration) {
	t.Lengths[what] = append(t.Lengths[what], length)
}

func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, v := range all {
		if keep(v) {
			kept = append(kept, v)
		}
	}
	return kept
}
