// Bound prints the most trips of a calendar that any policy could have on time, for seeds 1 to 5.
//
//	go run ./experiments/bound scenarios/month.toml
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: bound SCENARIO")
	}
	s, err := scenario.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for s.Seed = 1; s.Seed <= 5; s.Seed++ {
		b, err := day.BoundOf(s)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("seed %d: %.2f%% with moving ahead, %.2f%% without\n", s.Seed, b.MovingAhead.Percent(), b.Staying.Percent())
	}
}
