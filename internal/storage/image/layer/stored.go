package layer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

const (
	// ScanSlots is how many slots are read at once.
	ScanSlots = 256

	// scanCores leaves the rest to the desktops, which go on running while a restarted daemon checks every layer.
	scanCores = 2
)

var scanning = parallel.Chore{Crowd: 0.75, LongestRest: 20 * time.Millisecond}

// A run is large enough for Go to start it on a page, as O_DIRECT needs.
type run = [ScanSlots * page.Size]byte

var runs = sync.Pool{New: func() any { return new(run) }}

// A Depth says how far down a check reads.
type Depth int

const (
	// OnDisk reads past the page cache. That hides rot, and after a failed sync it goes on showing what will never be written.
	OnDisk Depth = unix.O_DIRECT

	// AsCached reads what a desktop would.
	AsCached Depth = 0
)

// Stored is a layer that is open to be checked. It is safe for concurrent use.
type Stored struct {
	layer  *File
	direct *os.File
}

// Stored opens the layer at a depth. It returns a *CorruptError if the index is wrong there.
func (f *File) Stored(ctx context.Context, depth Depth) (*Stored, error) {
	direct, err := os.Open(fmt.Sprint("/proc/self/fd/", f.file.Fd())) // its name may be another file's by now
	if err != nil {
		return nil, err
	}
	_, _ = unix.FcntlInt(direct.Fd(), unix.F_SETFL, int(depth)) // refused by a file system in memory, which has nothing past its cache
	s := &Stored{f, direct}
	if err := s.checkIndex(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close leaves the File open.
func (s *Stored) Close() { s.direct.Close() }

// read fills the first bytes of buf. It asks for whole pages, of which the last may pass the end of the file.
func (s *Stored) read(buf *run, offset int64, bytes int) error {
	defer reads.Enter(s.layer.file.Name())()
	if n, err := s.direct.ReadAt(buf[:page.Count(int64(bytes))*page.Size], offset); n < bytes {
		return fmt.Errorf("read at offset %d: %w", offset, err)
	}
	return nil
}

func (s *Stored) checkIndex(ctx context.Context) error {
	buf, sum, end := runs.Get().(*run), sha256.New(), s.layer.info.Size()
	defer runs.Put(buf)
	for offset := Offset(s.layer.Blocks()); offset < end; offset += int64(len(buf)) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		bytes := int(min(end-offset, int64(len(buf))))
		if err := s.read(buf, offset, bytes); err != nil {
			return s.layer.corrupt(err)
		}
		sum.Write(buf[:bytes])
	}
	if page.Hash(sum.Sum(nil)) != s.layer.name {
		return s.layer.corrupt(errors.New("its index on the disk does not match its name"))
	}
	return nil
}

// Scan returns the slots that are wrong or unreadable, among up to ScanSlots from first on.
// It reads them at once, and one by one only if that fails.
func (s *Stored) Scan(first int) (spans []Span) {
	buf, count := runs.Get().(*run), min(ScanSlots, s.layer.Blocks()-first)
	defer runs.Put(buf)
	good := func(slot, count int) bool {
		return s.read(buf, Offset(slot), count*page.Size) == nil && s.layer.Match(slot, buf[:count*page.Size]) == nil
	}
	if good(first, count) {
		return nil
	}
	for slot := first; slot < first+count; slot++ {
		if !good(slot, 1) {
			spans = extend(spans, Span{uint32(slot), 1})
		}
	}
	return spans
}

// Damaged reads the whole layer, and returns in order the slots that are wrong or unreadable,
// or a *CorruptError if the index is. It gives way on a busy machine unless it is awaited.
func (f *File) Damaged(ctx context.Context, depth Depth, awaited func() bool) ([]Span, error) {
	stored, err := f.Stored(ctx, depth)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	found := make([][]Span, (f.Blocks()+ScanSlots-1)/ScanSlots)
	var scanners errgroup.Group
	scanners.SetLimit(scanCores)
	for i := 0; i < len(found) && ctx.Err() == nil; i++ {
		scanners.Go(func() error {
			if !awaited() {
				defer pace.Begin().End()
				defer scanning.Rest(time.Now())
			}
			found[i] = stored.Scan(i * ScanSlots)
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

func extend(spans []Span, s Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].First+spans[last].Count == s.First {
		spans[last].Count += s.Count
		return spans
	}
	return append(spans, s)
}
