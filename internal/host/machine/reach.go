package machine

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// leastReach is what any core reads in a pause, at 2.7 GB/s.
	leastReach = 512 << 20

	// A trial fills so much for each core, which is more than its share of a cache.
	// Each pass reads that several times over, since idle cores can take milliseconds to wake.
	trialBytes, trialLaps, trialPasses = 48 << 20, 8, 3

	trialsEvery = time.Minute
)

// Reach measures how much memory this machine's cores can check in one pause, with a fifth of the time to spare. It takes under a second.
func Reach() (int64, error) {
	defer pace.Wide()()
	size := int64(max(parallel.Workers(), 4)) * trialBytes
	region, err := memory.Create(size)
	if err != nil {
		return 0, err
	}
	defer region.Close()
	content := bytes.Repeat([]byte{1}, checkChunk*page.Size)
	err = parallel.Chunks(region.Pages(), checkChunk, func(from, _ int) error { return region.Write(page.Number(from), content) })
	expected, prints, hash, best := hashtree.New(region.Pages()), newFingerprints(region.Pages()), Sum(content[:page.Size]), time.Hour
	for n := range page.Number(region.Pages()) {
		expected.Set(n, hash)
		prints.note(n, content[:page.Size], hash)
	}
	var laps [trialLaps]*check
	for i := range laps {
		laps[i] = newCheck(region, expected, prints, new(suspects))
	}
	defer pace.Urgent()()
	for pass, pages := 0, region.Pages(); pass < trialPasses && err == nil; pass++ {
		began := time.Now()
		err = parallel.Rush(trialLaps*pages, checkChunk, pace.Urgent, func(from, _ int) error {
			return laps[from/pages].readChunk(from%pages, from%pages+checkChunk)
		})
		best = min(best, time.Since(began))
	}
	return max(int64(float64(trialLaps*size)*0.8*float64(policy.LongestCheck)/float64(best)), smallMemory), err
}

// reach is the most that trials have found, since a busy moment says little of the next move.
type reach struct {
	mu    sync.Mutex
	bytes int64
	tried time.Time
}

// Immobile says why a desktop with so much memory may be unable to leave this node, if it may.
func (p *Pool) Immobile(memory int64) error {
	if memory <= int64(parallel.Workers())*leastReach {
		return nil
	}
	r := &p.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	if memory > r.bytes && time.Since(r.tried) >= trialsEvery {
		found, err := Reach()
		if err != nil {
			return fmt.Errorf("its host cannot tell how much memory it can check in a move's pause: %w", err)
		}
		r.bytes, r.tried = max(r.bytes, found), time.Now()
	}
	if memory <= r.bytes {
		return nil
	}
	return fmt.Errorf("its host's cores can check about %s of memory in a move's pause", humanize.IBytes(uint64(r.bytes)))
}
