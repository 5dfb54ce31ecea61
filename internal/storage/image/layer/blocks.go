package layer

import (
	"context"
	"fmt"
	"slices"
	"sync"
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
	return count, true, f.readSlots(slot, dst[:count*page.Size], Entry.hasCRC)
}

// ReadSlots fills dst with the checked content of the slots from first on, which must exist.
func (f *File) ReadSlots(first int, dst []byte) error {
	return f.use(func() error { return f.readSlots(first, dst, Entry.hasHash) })
}

// Match checks data against the hashes of the slots from first on, which must exist.
func (f *File) Match(first int, data []byte) error {
	return f.guard(func() error { return f.match(first, data, Entry.hasHash) })
}

func (e Entry) hasHash(block []byte) bool { return page.Sum(block) == e.Hash }
func (e Entry) hasCRC(block []byte) bool  { return record.Checksum(block) == e.crc }

// reads are those of all layers, which may be on other disks than the replicas, and than each other.
var reads = vfs.NewBound(64, 16)

func (f *File) readSlots(first int, dst []byte, good func(Entry, []byte) bool) error {
	leave := reads.Enter(f.file.Name())
	_, err := f.file.ReadAt(dst, Offset(first))
	if leave(); err != nil {
		return fmt.Errorf("read at offset %d: %w", Offset(first), err)
	}
	return f.match(first, dst, good)
}

func (f *File) match(slot int, data []byte, good func(Entry, []byte) bool) error {
	for block := range slices.Chunk(data, page.Size) {
		e, err := f.entry(slot)
		if err != nil {
			return err
		}
		if !good(e, block) {
			return fmt.Errorf("block %d does not match its hash", e.Number)
		}
		slot++
	}
	return nil
}

const (
	scanSlots = 256

	// scanCores leaves the rest to the desktops, which go on running while a restarted daemon checks every layer.
	scanCores = 2
)

var scanning = parallel.Chore{Crowd: 0.75, LongestRest: 20 * time.Millisecond}

// Damaged reads every block, and returns in order the slots that
// are wrong or unreadable. It fails only if ctx ends. It gives way on a busy machine unless it is awaited.
func (f *File) Damaged(ctx context.Context, awaited func() bool) ([]Span, error) {
	buffers := sync.Pool{New: func() any { return new([scanSlots * page.Size]byte) }}
	found := make([][]Span, (f.Blocks()+scanSlots-1)/scanSlots)
	var scanners errgroup.Group
	scanners.SetLimit(scanCores)
	for i := 0; i < len(found) && ctx.Err() == nil; i++ {
		scanners.Go(func() error {
			if !awaited() {
				defer pace.Begin().End()
				defer scanning.Rest(time.Now())
			}
			buf := buffers.Get().(*[scanSlots * page.Size]byte)
			defer buffers.Put(buf)
			first := i * scanSlots
			found[i] = f.scan(first, buf[:min(scanSlots, f.Blocks()-first)*page.Size])
			return nil
		})
	}
	_ = scanners.Wait()
	var spans []Span
	for _, s := range slices.Concat(found...) {
		spans = extend(spans, s)
	}
	return spans, context.Cause(ctx)
}

// scan reads a run of slots at once, and one by one only if that fails.
func (f *File) scan(first int, buf []byte) (spans []Span) {
	good := func(slot int, dst []byte) bool {
		return f.guard(func() error { return f.readSlots(slot, dst, Entry.hasHash) }) == nil
	}
	if good(first, buf) {
		return nil
	}
	for slot := first; slot < first+len(buf)/page.Size; slot++ {
		if !good(slot, buf[:page.Size]) {
			spans = extend(spans, Span{uint32(slot), 1})
		}
	}
	return spans
}

func extend(spans []Span, s Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].First+spans[last].Count == s.First {
		spans[last].Count += s.Count
		return spans
	}
	return append(spans, s)
}
