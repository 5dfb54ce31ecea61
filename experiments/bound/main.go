// Bound prints the best that any policy could do with a calendar.
//
//	go run ./experiments/bound -seed 1 -seeds 5 scenarios/month.toml
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func main() {
	first, seeds := flag.Int64("seed", 1, "the first"), flag.Int64("seeds", 5, "how many")
	within := flag.Duration("within", time.Duration(policy.OnTime), "the true time that a trip may take")
	regulars := flag.Bool("regulars", false, "leave out first visits")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: bound [-seed N] [-seeds N] [-within TIME] [-regulars] SCENARIO")
	}
	s, err := scenario.Load(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	for _, g := range s.Groups {
		if *regulars && g.Habit != nil {
			g.Habit.FirstVisitPercent = 0
		}
	}
	for s.Seed = *first; s.Seed < *first+*seeds; s.Seed++ {
		b, err := day.BoundOf(s, policy.DayTime(*within))
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("seed %d: %.2f%% with moving ahead (%d of %d late), %.2f%% without; %d never come\n",
			s.Seed, b.MovingAhead.Percent(), b.MovingAhead.Late, b.MovingAhead.Trips, b.Staying.Percent(), b.Never)
	}
}
