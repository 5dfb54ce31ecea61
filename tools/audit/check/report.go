package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// periods is how many columns a trend has.
const periods = 6

// Report prints what was done, how long interruptions lasted, what the daemons held, and the violations.
func Report(out io.Writer, h *history.History, v *Verdict) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	printCounts(w, h, v)
	printLengths(w, v.Lengths)
	printTrends(w, h.Samples)
	fmt.Fprintf(w, "\n%d violations\n", len(v.Violations))
	stages := h.Stages
	for _, x := range v.Violations {
		for ; len(stages) > 0 && stages[0].At <= x.At; stages = stages[1:] {
			fmt.Fprintf(w, "%s %s:\n", history.Clock(stages[0].At), stages[0].Name)
		}
		fmt.Fprintf(w, "  %s %s %s: %s\n", history.Clock(x.At), x.Rule, x.Desktop, x.Detail)
	}
}

func printCounts(w io.Writer, h *history.History, v *Verdict) {
	counts := maps.Clone(v.Counts)
	for _, f := range h.Faults {
		switch f.Kind {
		case history.Snapshot:
		case history.Drain, history.PauseMoves, history.Upgrade:
			counts["upkeep, "+string(f.Kind)]++
		default:
			counts["faults"]++
			counts["faults, "+string(f.Kind)]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "%s\t%d\n", name, counts[name])
	}
}

func printLengths(w io.Writer, lengths map[string][]time.Duration) {
	fmt.Fprintln(w, "\nms\tcount\tmedian\tp99\tlongest")
	for _, name := range slices.Sorted(maps.Keys(lengths)) {
		sorted := slices.Sorted(slices.Values(lengths[name]))
		n := len(sorted)
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", name, n, sorted[n/2].Milliseconds(), sorted[n*99/100].Milliseconds(), sorted[n-1].Milliseconds())
	}
}

func printTrends(w io.Writer, samples []history.Sample) {
	byNode := map[string][]history.Sample{}
	for _, s := range samples {
		byNode[s.Node] = append(byNode[s.Node], s)
	}
	for _, trend := range []struct {
		name string
		of   func(history.Sample) int64
	}{
		{"resident MiB", func(s history.Sample) int64 { return s.Resident >> 20 }},
		{"descriptors", func(s history.Sample) int64 { return s.Descriptors }},
		{"goroutines", func(s history.Sample) int64 { return s.Goroutines }},
		{"disk MiB", func(s history.Sample) int64 { return s.Disk >> 20 }},
		{"desktops' processes", func(s history.Sample) int64 { return s.Desktops }},
	} {
		fmt.Fprintf(w, "\n%s: least/median/most in each of %d periods\n", trend.name, periods)
		for _, node := range slices.Sorted(maps.Keys(byNode)) {
			printTrend(w, byNode[node], trend.of)
		}
	}
}

func printTrend(w io.Writer, samples []history.Sample, of func(history.Sample) int64) {
	daemons := map[int]bool{}
	fmt.Fprint(w, samples[0].Node)
	for period := range slices.Chunk(samples, (len(samples)+periods-1)/periods) {
		var values []int64
		for _, s := range period {
			values = append(values, of(s))
			daemons[s.PID] = true
		}
		slices.Sort(values)
		fmt.Fprintf(w, "\t%d/%d/%d", values[0], values[len(values)/2], values[len(values)-1])
	}
	fmt.Fprintf(w, "\tdaemons: %d\n", len(daemons))
}
