// Ahead plays a calendar with and without moving ahead, and prints what that gains and costs as a Markdown table.
//
//	go run ./experiments/ahead -seed 101 scenarios/month.toml
//
// Desktops and bytes are counted at the scenario's first site.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func main() {
	seed := flag.Int64("seed", 101, "in place of the scenario's")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: ahead [-seed N] SCENARIO")
	}
	var rows [2]string
	var runs errgroup.Group
	for i, name := range [...]string{"On", "Off"} {
		runs.Go(func() error {
			s, err := scenario.Load(flag.Arg(0))
			if err != nil || s.Calendar == nil {
				return cmp.Or(err, fmt.Errorf("%s has no calendar", flag.Arg(0)))
			}
			s.Seed = *seed
			r, err := day.Run(context.Background(), s, day.Options{NoMovingAhead: name == "Off"})
			if err == nil {
				rows[i] = "| " + name + " | " + figures(s, r)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Println("| Moving ahead | On time, % | Freezes | With a user connected | Sittings that wait | And are late | Desktops: mean | Most | TB in | Out |")
	fmt.Printf("|---|---|---|---|---|---|---|---|---|---|\n%s\n%s\n", rows[0], rows[1])
}

func figures(s *scenario.Scenario, r *report.Report) string {
	var freezes, felt, waits int
	for _, m := range r.Moves {
		freezes += len(m.Pauses)
		if kind := report.TripKind(m.Phase); kind == report.Morning || kind == report.Sitting {
			felt += len(m.Pauses)
		}
	}
	sitting := func(t report.Trip) bool { return t.Kind == report.Sitting }
	for _, t := range r.Trips {
		if sitting(t) && (t.Wait == nil || *t.Wait > 0) {
			waits++
		}
	}
	var link report.Traffic
	site := string(s.Sites[0].Name)
	for _, p := range r.Phases[s.Calendar.MeasuredAfter/scenario.Day:] {
		link.DownBytes, link.UpBytes = link.DownBytes+p.Links[site].DownBytes, link.UpBytes+p.Links[site].UpBytes
	}
	mean, most := occupancy(r, site, s.LabTime(s.Calendar.MeasuredAfter), s.LabTime(s.Calendar.Length))
	return fmt.Sprintf("%.1f | %d | %d | %d | %d | %.0f | %d | %.1f | %.1f |",
		r.Punctuality(nil).Percent(), freezes, felt, waits, r.Punctuality(sitting).Late, mean, most, float64(link.DownBytes)/1e12, float64(link.UpBytes)/1e12)
}

// occupancy counts the desktops at a site between two times, of those that moved meanwhile.
func occupancy(r *report.Report, site string, from, until time.Duration) (mean float64, most int) {
	moves := slices.DeleteFunc(slices.Clone(r.Moves), func(m report.Move) bool { return m.Outcome != report.Arrived })
	slices.SortFunc(moves, func(a, b report.Move) int { return cmp.Compare(a.At+a.Took, b.At+b.Took) })
	here, seen := 0, map[string]bool{}
	for _, m := range moves {
		if !seen[m.Desktop] && m.From == site {
			here++
		}
		seen[m.Desktop] = true
	}
	mean, most = float64(here), here
	for _, m := range moves {
		change := map[string]int{m.From: -1, m.To: 1}[site]
		here += change
		mean += float64(change) * float64(max(until-time.Duration(m.At+m.Took), 0)) / float64(until-from)
		most = max(most, here)
	}
	return mean, most
}
