// Refresh keeps standbys of a recorded desktop, moves it to each at the end, and prints as a Markdown table what that costs.
//
//	go run ./experiments/refresh -trace DIR -to 2h -habits never,last,idle -levels good,dense
//
// A habit says what is copied ahead: "never" nothing, a time such as 10m all that has changed, "last" what the last release would,
// "idle" and "crowded" what the policy does for a commuter on such a link, and "hinted" what it does after an operator's hint.
// The level is the highest for copying ahead, and the move is always at Good. Sizes are in MB. It needs about 10 GB of memory.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

var (
	dir        = flag.String("trace", "", "the trace's folder")
	tick       = flag.Duration("tick", time.Minute, "the time between the recording's scans")
	from       = flag.Duration("from", 0, "when the desktop leaves its standby behind")
	to         = flag.Duration("to", 2*time.Hour, "when it moves back")
	firstVisit = flag.Bool("first-visit", false, "begin with no standby")
	habits     = flag.String("habits", "never,last,idle,crowded", "ways to copy ahead, separated by commas")
	levelNames = flag.String("levels", "good", "levels of the codec, separated by commas")
	freeOrder  = flag.Int("free-order", trace.MostOrder+1, "make zeros of free blocks of at least 2^`N` pages; Linux reports those from 9, and -1 is every free page")
	byKind     = flag.Bool("kinds", false, "also give the bytes at the first level for each kind of page")
	decode     = flag.Bool("decode", false, "decode each batch too")
	workers    = flag.Int("workers", 4, "batches encoded at once")
)

func main() {
	log.SetFlags(0)
	var how sender
	flag.BoolVar(&how.noDiskSplices, "no-disk-splices", false, "take no splices from the disk's overlay")
	flag.BoolVar(&how.diskDiffs, "disk-diffs", false, "let the sender know the receiver's old version of each block")
	flag.BoolVar(&how.noHeaps, "no-heaps", false, "leave pages of heaps to zstd")
	if flag.Parse(); *tick <= 0 || *workers < 1 || *from >= *to || *freeOrder < -1 || *freeOrder > math.MaxInt8 {
		log.Fatal("-tick and -workers must be above zero, -from before -to, and -free-order from -1")
	}
	if err := run(how); err != nil {
		log.Fatal(err)
	}
}

// A day is one standby, kept by one habit.
type day struct {
	*standby
	name      string
	habit     habit
	refreshes int
	ahead     []*tally // for each level
	move      tally
}

func run(how sender) error {
	d, err := openDesktop(*dir, trace.Use(int(trace.Free)+*freeOrder))
	if err != nil {
		return err
	}
	if _, err := d.advance(*from); err != nil {
		return err
	}
	var days []*day
	for name := range strings.SplitSeq(*habits, ",") {
		y := &day{standby: newStandby(d, how, *firstVisit), name: name, move: tally{level: codec.Good}}
		if y.habit, err = habitOf(name, y.standby, *to-*from); err != nil {
			return err
		}
		if y.ahead, err = talliesOf(*levelNames); err != nil {
			return err
		}
		days = append(days, y)
	}
	var encoders errgroup.Group
	encoders.SetLimit(*workers)
	for at := *from + *tick; at <= *to; at += *tick {
		if more, err := d.advance(at); err != nil {
			return err
		} else if !more && at+*tick <= *to {
			return fmt.Errorf("the recording ends by %v", at)
		}
		for _, y := range days {
			if at+*tick <= *to {
				y.copyAhead(at-*from, &encoders)
			} else {
				y.send(refresh{y.lacking(), codec.Good}, []*tally{&y.move}, &encoders)
			}
		}
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	report(days)
	return nil
}

func (y *day) copyAhead(at time.Duration, encoders *errgroup.Group) {
	rounds := y.habit(at)
	y.refreshes += min(len(rounds), 1)
	for _, r := range rounds {
		y.send(r, y.ahead, encoders)
	}
}

func (y *day) send(r refresh, tallies []*tally, encoders *errgroup.Group) {
	for _, b := range y.round(r.todo) {
		for _, t := range tallies {
			encoders.Go(func() error { return t.add(b, r.most) })
		}
		if *byKind {
			for k, part := range y.of.sortByKind(b) {
				encoders.Go(func() error { tallies[0].addKind(k, part, r.most); return nil })
			}
		}
	}
}
