package receive

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	seedChunk = 4096 // pages, which get huge ones in one call
	seedPart  = 128  // of those, which stay in a core's cache

	// That call mostly waits for the kernel's other threads, so it is made this far ahead of all the cores that fill.
	seedAhead = 12 * seedChunk

	// A disk is given up once it is seedSlack behind seedRate, which is about what a gigabit port brings of packed pages.
	seedRate, seedSlack = 3 * policy.LANRate, 250 * time.Millisecond

	// A read has waited for the disk if it took slowRead times as long as hashing and filling its pages. A few such may be chance.
	slowRead, fewReads = 4, 3
)

// seed makes the process for a move inside the site. This node is most often the desktop's heir, with a copy of the memory as it
// was last sent to another site. If most of that still holds, the process starts from it, and the sender has only the rest to send.
func (in *intake) seed(ctx context.Context) error {
	in.load()
	if err := in.awaitLoad(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), in.tryProcess(ctx), err)
	}
	if !in.hello.Sample.Resembles(in.standby.Tree()) {
		return nil
	}
	began := time.Now()
	pages, err := seedFrom(ctx, in.standby, in.loader.Guest())
	in.Log.Debug("started from this node's copy of the memory", "desktop", in.name, "pages", pages, "took", time.Since(began))
	return err
}

// seedFrom fills an empty process with as much of a copy as can be read quickly, and returns how many pages that was.
func seedFrom(ctx context.Context, from preload.Copy, to *machine.Machine) (int64, error) {
	s := &seeding{from: from, held: from.Tree(), to: to, began: time.Now()}
	err := parallel.Chunks(s.held.Pages(), seedChunk, func(first, end int) error { return s.chunk(ctx, page.Number(first), page.Number(end)) })
	return s.pages.Load(), err
}

// A seeding is safe for concurrent use.
type seeding struct {
	from  preload.Copy
	held  *hashtree.Tree
	to    *machine.Machine
	began time.Time

	pages  atomic.Int64
	waited atomic.Int64 // the reads that have, less the others
}

// waitsForDisk reports whether the link would be quicker. It would not if cores are what is short, since that way takes more of them.
func (s *seeding) waitsForDisk() bool {
	return time.Since(s.began) > seedSlack+policy.OnLink(s.pages.Load()*page.Size, seedRate) && s.waited.Load() > fewReads
}

func (s *seeding) chunk(ctx context.Context, first, end page.Number) error {
	if ctx.Err() != nil || s.waitsForDisk() {
		return context.Cause(ctx)
	}
	defer pace.Begin().End()
	var ahead sync.WaitGroup
	defer ahead.Wait()
	if int(end)+seedAhead <= s.held.Pages() {
		ahead.Go(func() { s.expect(first+seedAhead, end+seedAhead) })
	}
	for part := range slices.Chunk(s.expect(first, end), seedPart) {
		if err := s.part(part); err != nil || s.waitsForDisk() {
			return err
		}
	}
	return nil
}

// expect readies the process for those of a run of pages that the copy holds, and returns them.
func (s *seeding) expect(first, end page.Number) []page.Number {
	numbers := make([]page.Number, 0, seedChunk)
	for n := first; n < end; n++ {
		if s.held.Get(n) != page.Absent {
			numbers = append(numbers, n)
		}
	}
	s.to.Memory().Expect(first, end-1, len(numbers))
	return numbers
}

// part hashes what it has read, whatever the copy says of that.
func (s *seeding) part(numbers []page.Number) error {
	buf, began := page.Borrow(len(numbers)), time.Now()
	defer page.Return(buf)
	s.from.Read(numbers, func(i int) []byte { return page.At(buf, i) })
	read := time.Now()
	err := s.to.FillHashed(numbers, page.SumAll(buf), buf)
	s.pages.Add(int64(len(numbers)))
	if read.Sub(began) > slowRead*time.Since(read) {
		s.waited.Add(1)
	} else {
		s.waited.Add(-1)
	}
	return err
}
