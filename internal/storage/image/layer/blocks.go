package layer

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A Span is a run of slots.
type Span struct{ First, Count uint32 }

// Read fills dst, a whole number of pages, with the blocks from first on, each
// checked against its CRC. It calls beneath for each run that the layer lacks.
func (f *File) Read(first page.Number, dst []byte, beneath func(first page.Number, dst []byte) error) error {
	for len(dst) > 0 {
		var count int
		var held bool
		err := f.use(func() (err error) {
			count, held, err = f.readRun(first, dst)
			return err
		})
		if err == nil && !held {
			err = beneath(first, dst[:count*page.Size])
		}
		if err != nil {
			return err
		}
		first, dst = first+page.Number(count), dst[count*page.Size:]
	}
	return nil
}

// readRun measures the run at the start of dst that the layer either holds or lacks, and reads it if held.
func (f *File) readRun(first page.Number, dst []byte) (count int, held bool, err error) {
	limit := len(dst) / page.Size
	slot, e, err := f.seek(first)
	if err != nil || e.Number != first {
		return min(int(e.Number-first), limit), false, err
	}
	for count = 1; count < limit; count++ {
		if e, err = f.entry(slot + count); err != nil {
			return 0, false, err
		}
		if e.Number != first+page.Number(count) {
			break
		}
	}
	if err := f.readAt(slot, dst[:count*page.Size]); err != nil {
		return count, true, err
	}
	return count, true, f.check(slot, count, func(i int, e Entry) bool { return e.hasCRC(page.At(dst, i)) })
}

// ReadSlots fills dst with the checked content of the slots from first on, which must exist.
func (f *File) ReadSlots(first int, dst []byte) error {
	return f.use(func() error {
		if err := f.readAt(first, dst); err != nil {
			return err
		}
		return f.match(first, dst)
	})
}

// Match checks data against the hashes of the slots from first on, which must exist.
func (f *File) Match(first int, data []byte) error {
	return f.guard(func() error { return f.match(first, data) })
}

func (e Entry) hasCRC(block []byte) bool { return record.Checksum(block) == e.crc }

// reads are those of all layers, which may be on other disks than the replicas, and than each other.
var reads = vfs.NewBound(64, 16)

func (f *File) readAt(slot int, dst []byte) error {
	defer reads.Enter(f.file.Name())()
	if _, err := f.file.ReadAt(dst, Offset(slot)); err != nil {
		return fmt.Errorf("read at offset %d: %w", Offset(slot), err)
	}
	return nil
}

func (f *File) match(first int, data []byte) error {
	hashes := page.SumAll(data)
	return f.check(first, len(hashes), func(i int, e Entry) bool { return hashes[i] == e.Hash })
}

// check asks whether each of a run of slots is good, by its index in the run.
func (f *File) check(first, count int, good func(int, Entry) bool) error {
	for i := range count {
		e, err := f.entry(first + i)
		if err != nil {
			return err
		}
		if !good(i, e) {
			return fmt.Errorf("block %d does not match its hash", e.Number)
		}
	}
	return nil
}

const (
	scanSlots = 256

	// scanCores leaves the rest to the desktops, which go on running while a restarted daemon checks every layer.
	scanCores = 2

	// A check that is awaited takes up to half of the cores while they are idle, and looks again after so many runs of slots.
	scanRuns = 64
)

var scanning = parallel.Chore{Crowd: 0.75, LongestRest: 20 * time.Millisecond}

// Damaged reads every block, and returns in order the slots that
// are wrong or unreadable. It fails only if ctx ends. It gives way on a busy machine unless it is awaited.
func (f *File) Damaged(ctx context.Context, awaited func() bool) ([]Span, error) {
	found := make([][]Span, (f.Blocks()+scanSlots-1)/scanSlots)
	for from := 0; from < len(found); from += scanRuns {
		var scanners errgroup.Group
		if scanners.SetLimit(scanCores); from > 0 && awaited() && parallel.Idle() {
			scanners.SetLimit(max(scanCores, runtime.GOMAXPROCS(0)/2))
		}
		for i := from; i < min(from+scanRuns, len(found)) && ctx.Err() == nil; i++ {
			scanners.Go(func() error {
				if !awaited() {
					defer pace.Begin().End()
					defer scanning.Rest(time.Now())
				}
				first := i * scanSlots
				buf := page.Borrow(min(scanSlots, f.Blocks()-first))
				defer page.Return(buf)
				found[i] = f.scan(first, buf)
				return nil
			})
		}
		_ = scanners.Wait()
	}
	var spans []Span
	for _, s := range slices.Concat(found...) {
		spans = extend(spans, s)
	}
	return spans, context.Cause(ctx)
}

// scan reads a run of slots at once, and one by one only if the disk fails to.
func (f *File) scan(first int, buf []byte) (spans []Span) {
	count := len(buf) / page.Size
	switch {
	case f.readAt(first, buf) == nil:
		for i, h := range page.SumAll(buf) {
			if !f.lists(first+i, h) {
				spans = extend(spans, Span{uint32(first + i), 1})
			}
		}
	case count == 1:
		return []Span{{uint32(first), 1}}
	default:
		for i := range count {
			spans = append(spans, f.scan(first+i, buf[:page.Size])...)
		}
	}
	return spans
}

// lists reports whether a slot's entry is sound, and has the hash.
func (f *File) lists(slot int, h page.Hash) bool {
	var e Entry
	err := f.guard(func() (err error) {
		e, err = f.entry(slot)
		return err
	})
	return err == nil && e.Hash == h
}

func extend(spans []Span, s Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].First+spans[last].Count == s.First {
		spans[last].Count += s.Count
		return spans
	}
	return append(spans, s)
}
