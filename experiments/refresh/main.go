// Refresh keeps a standby of a recorded desktop, and prints as a Markdown table what each way of encoding its refreshes costs.
//
//	go run ./experiments/refresh -trace DIR -every 2m -from 12m
//
// A row has the MB of all the refreshes, by volume, and the seconds of CPU to encode them. Every batch of the product's levels is also decoded.
// It needs about 8 GB of memory.
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/experiments/internal/cpu"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

func main() {
	log.SetFlags(0)
	var s sender
	dir := flag.String("trace", "", "the trace's folder")
	every := flag.Duration("every", 2*time.Minute, "the time between refreshes")
	from := flag.Duration("from", time.Millisecond, "count only the refreshes after this time; a negative one counts the first visit too")
	to := flag.Duration("to", 24*time.Hour, "and none after this")
	only := flag.String("levels", "good|better|best|dense", "a regular expression for the levels to measure")
	workers := flag.Int("workers", 4, "batches encoded at once")
	flag.BoolVar(&s.noDiskSplices, "no-disk-splices", false, "take no splices from the disk's overlay")
	flag.BoolVar(&s.diskDiffs, "disk-diffs", false, "let the sender know the receiver's old version of each block")
	flag.BoolVar(&s.memoryFirst, "memory-first", false, "send the memory before the disk")
	flag.Parse()
	wanted, err := regexp.Compile(*only)
	if err != nil || *every <= 0 {
		log.Fatal("-levels must be a regular expression, and -every above zero")
	}
	var rows []*row
	for level := range codec.Dense + 1 {
		if wanted.MatchString(level.String()) {
			rows = append(rows, &row{level: level})
		}
	}
	err = s.replay(*dir, *every, *to, func(at time.Duration, batches []*batch) error {
		var g errgroup.Group
		g.SetLimit(max(*workers, 1))
		for _, b := range batches {
			for _, r := range rows {
				if at > *from {
					g.Go(func() error { return r.add(b) })
				}
			}
		}
		return g.Wait()
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("| Level | Disk | Memory | Both | CPU to encode |\n|%s\n", strings.Repeat("---|", 5))
	for _, r := range rows {
		disk, memory := float64(r.bytes[codec.Disk])/1e6, float64(r.bytes[codec.Memory])/1e6
		fmt.Printf("| %v | %.1f | %.1f | %.1f | %.1f |\n", r.level, disk, memory, disk+memory, r.took.Seconds())
	}
}

type row struct {
	level codec.Level

	mu    sync.Mutex
	bytes [codec.Memory + 1]int
	took  time.Duration
}

func (r *row) add(b *batch) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	level, began := r.level, cpu.Time()
	if level == codec.Dense && !codec.Repays(b.pages) {
		level = codec.Better
	}
	data := codec.Encode(nil, b.pages, level)
	took := cpu.Time() - began
	decoded, err := codec.Decode(data, int(b.pages[len(b.pages)-1].Number)+1, b)
	page.Return(decoded.Content)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes[b.volume], r.took = r.bytes[b.volume]+len(data), r.took+took
	return err
}
