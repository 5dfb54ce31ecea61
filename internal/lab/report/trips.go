package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/driftdesk/driftdesk/internal/policy"
)

// A TripKind says why a user wants a desktop at a site.
type TripKind string

// The kinds.
const (
	Morning TripKind = "morning" // an arrival at an office
	Evening TripKind = "evening" // at home, from one
	Sitting TripKind = "sitting" // any other start of use
)

// A Trip is a measured trip or sitting of a calendar.
type Trip struct {
	Desktop    string   `json:"desktop"`
	Day        int      `json:"day"` // on which the shift began
	Kind       TripKind `json:"kind"`
	Site       string   `json:"site"`
	FirstVisit bool     `json:"first_visit"`
	Wait       *Millis  `json:"wait_ms"`       // nil if the desktop never came
	InFailure  bool     `json:"in_failure"`    // an event other than a patch was in force at one of its sites during the wait
	At         Millis   `json:"at_ms"`         // from the calendar's beginning
	Why        string   `json:"why,omitempty"` // it was late, where the simulator can tell
}

// IsLate reports whether a trip's desktop took over 15 true minutes to run at its site.
func (r *Report) IsLate(t Trip) bool {
	return t.Wait == nil || time.Duration(*t.Wait) > policy.Scale(r.TimeScale).Clock(policy.OnTime)
}

// Punctuality counts trips and sittings.
type Punctuality struct{ Trips, Late int }

// Percent is the share on time. Late sittings count against it, and others do not count for it. With no trips it is NaN.
func (p Punctuality) Percent() float64 {
	if p.Trips == 0 {
		return math.NaN()
	}
	return 100 - 100*float64(p.Late)/float64(p.Trips)
}

// Punctuality counts the trips and sittings that are chosen, or all if that is nil.
func (r *Report) Punctuality(chosen func(Trip) bool) (p Punctuality) {
	for _, t := range r.Trips {
		if chosen != nil && !chosen(t) {
			continue
		}
		if t.Kind != Sitting {
			p.Trips++
		}
		if r.IsLate(t) {
			p.Late++
		}
	}
	return p
}

// tripSummary has a row for each kind of trip and of user.
func (r *Report) tripSummary() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nKIND\tUSERS\tCOUNT\tLATE\tOF THOSE, IN A FAILURE\tTRUE WAIT p50 / p99 / max")
	for _, kind := range []TripKind{Morning, Evening, Sitting} {
		for _, users := range []string{"regulars", "first visits"} {
			var waits []time.Duration
			var late, inFailure int
			for _, t := range r.Trips {
				if t.Kind != kind || t.FirstVisit != (users != "regulars") {
					continue
				}
				if waits = append(waits, r.trueWait(t)); r.IsLate(t) {
					if late++; t.InFailure {
						inFailure++
					}
				}
			}
			if len(waits) > 0 {
				fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\n", kind, users, len(waits), late, inFailure, spread(waits))
			}
		}
	}
	_ = table.Flush() // a strings.Builder takes every write
	out.WriteString(r.whyLate())
	if all := r.Punctuality(nil); all.Trips > 0 {
		fmt.Fprintf(&out, "\nOn time: %.1f%% of %d trips", all.Percent(), all.Trips)
	} else {
		out.WriteString("\nNo trip was measured")
	}
	if slices.ContainsFunc(r.Trips, func(t Trip) bool { return t.Wait == nil }) {
		fmt.Fprintf(&out, "; the desktop never came for %d", r.Punctuality(func(t Trip) bool { return t.Wait == nil }).Late)
	}
	if moved := r.MovedWhileConnected; moved != nil && *moved > 0 {
		fmt.Fprintf(&out, "; %d were moved away from a connected user", *moved)
	}
	if a := r.CopyAges; a != nil {
		fmt.Fprintf(&out, "\nAge of off-site copies, p50 / p95 / p99 / max: %d / %d / %d / %d minutes", a.P50, a.P95, a.P99, a.Max)
		if a.CatchUp > 0 {
			fmt.Fprintf(&out, "; after a cut, all were renewed within %d", a.CatchUp)
		}
	}
	return out.String()
}

func (r *Report) whyLate() string {
	counts := map[string]int{}
	for _, t := range r.Trips {
		if t.Why != "" {
			counts[t.Why]++
		}
	}
	var parts []string
	for _, why := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }) {
		parts = append(parts, fmt.Sprint(why, " ", counts[why]))
	}
	if parts == nil {
		return ""
	}
	return "\nWhy they were late: " + strings.Join(parts, ", ")
}

func (r *Report) trueWait(t Trip) time.Duration {
	if t.Wait == nil {
		return never
	}
	return time.Duration(float64(*t.Wait) * r.TimeScale)
}
