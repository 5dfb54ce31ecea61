package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	never           = time.Duration(math.MaxInt64) // the wait of a move that did not arrive
	violationsShown = 10
)

// Summary describes the run in a few lines, with a row for each measured phase and group.
func (r *Report) Summary() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tGROUP\tREQUESTS\tARRIVAL p50 / p99 / max\tFREEZE p50 / p99 / max\tUSER'S WAIT p50 / p99 / max\tOUTCOMES")
	for _, row := range r.rows() {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n", row.phase, row.group, row.requests, spread(row.waits), spread(row.freezes), spread(row.felt), row.tally())
	}
	_ = table.Flush() // a strings.Builder takes every write
	if r.TimeScale != 1 {
		fmt.Fprintf(&out, "\nIn true time (x%g), arrival p50 / p99 / max: %s", r.TimeScale, spread(r.trueWaits()))
	}
	if r.Trips != nil {
		out.WriteString(r.tripSummary())
	} else if onTime, measured := r.OnTime(); measured > 0 {
		fmt.Fprintf(&out, "\nOn time: %d of %d, %.1f%%", onTime, measured, 100*float64(onTime)/float64(measured))
	}
	if r.Simulated {
		return out.String() + "\nThis was simulated: no promise was checked, and freezes are forecasts.\n"
	}
	fmt.Fprintf(&out, "\n%d faults, %d outages that they explain; %d cutovers compared; %d of %d acknowledged writes read back\n",
		len(r.Faults), len(r.Outages), r.Checked.CutoversCompared, r.Checked.WritesReadBack, r.Checked.WritesAcked)
	if r.Checked.WakingsCompared > 0 {
		fmt.Fprintf(&out, "%d wakings compared; the median of those that users waited for took %v\n", r.Checked.WakingsCompared, roundUp(time.Duration(r.Waking)))
	}
	fmt.Fprintf(&out, "Users had %d keys answered, and were told of %d reboots", r.Checked.KeysAnswered, r.Checked.RebootsTold)
	if w := r.Waiting; w != nil {
		fmt.Fprintf(&out, "; while waiting they got %g kbit/s each, with a round trip p50 / p99 of %v / %v", w.KbitS, roundUp(time.Duration(w.P50)), roundUp(time.Duration(w.P99)))
	}
	out.WriteByte('\n')
	for _, reason := range r.Invalid {
		fmt.Fprintf(&out, "NOT VALID: %s\n", reason)
	}
	fmt.Fprintf(&out, "%d violations\n", len(r.Violations))
	if len(r.Violations) > 0 {
		fmt.Fprintf(&out, "  (the machine's own disk took up to %v to sync a block)\n", time.Duration(r.LongestSync).Round(time.Millisecond))
	}
	for _, v := range r.Violations[:min(len(r.Violations), violationsShown)] {
		fmt.Fprintf(&out, "  %v\n", v)
	}
	return out.String()
}

// OnTime counts the measured requests that should have arrived, and those of them that did within 15 true minutes.
func (r *Report) OnTime() (onTime, measured int) {
	for _, m := range r.Moves {
		if m.Measured && m.Expect == "arrive" && m.Outcome != Superseded && m.Outcome != Skipped {
			if measured++; r.IsOnTime(m) {
				onTime++
			}
		}
	}
	return onTime, measured
}

// IsOnTime reports whether a move arrived within 15 true minutes.
func (r *Report) IsOnTime(m Move) bool {
	return (m.Outcome == Arrived || m.Outcome == Asleep) && time.Duration(m.Took) <= policy.Scale(r.TimeScale).Clock(policy.OnTime)
}

type row struct {
	phase, group   string
	requests       int
	waits, freezes []time.Duration
	felt           []time.Duration // by users
	outcomes       map[Outcome]int
}

func (r *Report) rows() []*row {
	var rows []*row
	for _, m := range r.Moves {
		if !m.Measured {
			continue
		}
		i := slices.IndexFunc(rows, func(r *row) bool { return r.phase == m.Phase && r.group == m.Group })
		if i < 0 {
			i, rows = len(rows), append(rows, &row{phase: m.Phase, group: m.Group, outcomes: map[Outcome]int{}})
		}
		rows[i].add(m)
	}
	return rows
}

func (r *row) add(m Move) {
	r.requests++
	r.outcomes[m.Outcome]++
	if len(m.Pauses) > 0 && m.Outage == 0 { // a pause that a fault cut short would flatter the figures
		r.freezes = append(r.freezes, time.Duration(slices.Max(m.Pauses)))
	}
	if len(m.UserWaits) > 0 && m.UserWaitFault == nil {
		r.felt = append(r.felt, time.Duration(slices.Max(m.UserWaits)))
	}
	switch {
	case m.Outcome == Arrived, m.Outcome == Asleep:
		r.waits = append(r.waits, time.Duration(m.Took))
	case m.Outcome == Superseded, m.Outcome == Skipped, m.Outcome == Refused && m.Expect != "arrive":
	default:
		r.waits = append(r.waits, never)
	}
}

func (r *row) tally() string {
	var parts []string
	for _, outcome := range []Outcome{Arrived, Asleep, Refused, Failed, Late, Superseded, Skipped} {
		if n := r.outcomes[outcome]; n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n, outcome))
		}
	}
	return strings.Join(parts, ", ")
}

func (r *Report) trueWaits() []time.Duration {
	var waits []time.Duration
	for _, row := range r.rows() {
		for _, wait := range row.waits {
			if wait != never {
				wait = time.Duration(float64(wait) * r.TimeScale)
			}
			waits = append(waits, wait)
		}
	}
	return waits
}

// spread gives the 50th, 99th and 100th percentiles.
func spread(values []time.Duration) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	var parts []string
	for _, percent := range []int{50, 99, 100} {
		text := "never"
		if v := percentile(values, percent); v != never {
			text = roundUp(v).String()
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, " / ")
}

// percentile is by nearest rank.
func percentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)*percent+99)/100-1]
}

func roundUp(d time.Duration) time.Duration {
	return (d + time.Millisecond - 1).Truncate(time.Millisecond)
}
