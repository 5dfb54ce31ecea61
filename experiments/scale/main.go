// Scale runs the control plane in the simulation at several numbers of equal sites, and prints what a node costs at each.
//
//	go run ./experiments/scale [-sites 10,40,100,200] [-nodes 5] [-desktops 500] [-rush 2m] [-seed 1]
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/sim"
)

func main() {
	var scale sim.Scale
	sizes := flag.String("sites", "10,40,100,200", "the numbers of sites to run, one after another")
	flag.IntVar(&scale.Nodes, "nodes", 5, "nodes in each site")
	flag.IntVar(&scale.Desktops, "desktops", 500, "desktops in each site")
	flag.DurationVar(&scale.Rush, "rush", 2*time.Minute, "how much of the rush hour to measure")
	flag.Uint64Var(&scale.Seed, "seed", 1, "the seed of every choice")
	flag.Parse()

	var t table
	for size := range strings.SplitSeq(*sizes, ",") {
		var err error
		if scale.Sites, err = strconv.Atoi(size); err != nil {
			log.Fatalf("-sites: %v", err)
		}
		log.Printf("simulating %d sites", scale.Sites)
		figures, err := sim.Measure(scale)
		if err != nil {
			log.Fatal(err)
		}
		t.column(scale, figures)
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, label := range t.labels {
		fmt.Fprintf(out, "%s\t%s\n", label, strings.Join(t.cells[label], "\t"))
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

type table struct {
	labels []string
	cells  map[string][]string
}

func (t *table) add(label, format string, values ...any) {
	if t.cells == nil {
		t.cells = map[string][]string{}
	}
	if t.cells[label] == nil {
		t.labels = append(t.labels, label)
	}
	t.cells[label] = append(t.cells[label], fmt.Sprintf(format, values...))
}

func (t *table) column(s sim.Scale, f sim.Figures) {
	t.add("SIMULATED: sites", "%d", s.Sites)
	t.add("nodes", "%d", s.Sites*s.Nodes)
	t.add("desktops", "%d", s.Sites*s.Desktops)
	t.add("moves measured", "%d", f.Moves)
	t.add("WAN bytes of control for a move", "%.0f", f.WANBytesPerMove)
	t.group("ordinary", f.Ordinary)
	t.group("popular", f.Popular)
	t.add("search, round trips: median, p99, longest", "%.2f, %.2f, %.2f", f.Search.Median, f.Search.P99, f.Search.Longest)
	t.add("the same with a site cut off", "%.2f, %.2f, %.2f", f.CutOff.Median, f.CutOff.P99, f.CutOff.Longest)
	t.add("a dead node's desktops: how many, s after failover_after", "%d, %.1f", f.Orphans, f.Failover.Seconds())
	t.add("a bad day's moves: how many, p99 and longest in s", "%d, %.1f, %.1f", f.BadDay.Moves, f.BadDay.P99.Seconds(), f.BadDay.Longest.Seconds())
	t.add("s after a power cut until all run, and have left", "%.1f, %.1f", f.BadDay.Run.Seconds(), f.BadDay.Left.Seconds())
}

func (t *table) group(kind string, g sim.Group) {
	t.add(kind+" node: records, residents, standbys", "%.0f, %.0f, %.0f", g.Records, g.Residents, g.Standbys)
	t.add(kind+" node: heap, MiB", "%.2f", float64(g.Heap)/(1<<20))
	t.add(kind+" node: snapshot, KiB", "%.0f", g.SnapshotBytes/(1<<10))
	t.add(kind+" node: callbacks/s idle, rush", "%.1f, %.1f", g.Idle.Callbacks, g.Rush.Callbacks)
	t.add(kind+" node: CPU µs/s idle, rush", "%d, %d", g.Idle.CPU.Microseconds(), g.Rush.CPU.Microseconds())
	t.add(kind+" node: WAN bytes/s idle, rush", "%.0f, %.0f", g.Idle.WANBytes, g.Rush.WANBytes)
	t.add(kind+" node: WAN bytes/s for the lease between sites", "%.0f", g.Rush.LeaseBytes)
}
