package memory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// minShare is the fewest pages worth a goroutine of their own in a scan.
const minShare = 4096

// A ComparingTracker finds written pages by comparing the region with its own copy.
// It works on any kernel, but doubles the RAM in use, and a scan reads all of it.
// A write that leaves a page as it was does not show.
type ComparingTracker struct {
	region *Region

	mu   sync.RWMutex // guards the rest
	live *Mapping     // touched only where the region has data, so that holes stay holes
	seen []byte       // the region as of the last Scan, Reset or Wrote; nil once closed
}

// NewComparingTracker tracks r, taking all zeros as clean.
func NewComparingTracker(r *Region) (*ComparingTracker, error) {
	live, err := r.mapAs(unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	seen, err := unix.Mmap(-1, 0, len(live.Bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map a copy of memory: %w", err), live.Close())
	}
	return &ComparingTracker{region: r, live: live, seen: seen}, nil
}

// Scan implements Tracker.
func (t *ComparingTracker) Scan() ([]page.Number, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.scan()
}

// Peek implements Tracker.
func (t *ComparingTracker) Peek() ([]page.Number, error) { return t.Scan() }

func (t *ComparingTracker) scan() ([]page.Number, error) {
	if t.seen == nil {
		return nil, os.ErrClosed
	}
	data, err := t.region.Data()
	if err != nil {
		return nil, err
	}
	shares := slices.Collect(slices.Chunk(data, max(minShare, len(data)/runtime.GOMAXPROCS(0)+1)))
	var wg sync.WaitGroup
	for i, share := range shares {
		wg.Go(func() {
			shares[i] = slices.DeleteFunc(share, func(n page.Number) bool {
				return !t.update(n, t.live.Bytes[n.Offset():][:page.Size])
			})
		})
	}
	wg.Wait()
	return slices.Concat(shares...), nil
}

// update makes the copy of page n equal to content, and reports whether it differed.
// If content changes meanwhile the copy may be torn, and then differs again next time.
func (t *ComparingTracker) update(n page.Number, content []byte) bool {
	seen := t.seen[n.Offset():][:page.Size]
	if bytes.Equal(seen, content) {
		return false
	}
	copy(seen, content)
	return true
}

// Visit implements Tracker. It reads the copy: in the region, a page could change,
// be read, and change back between two scans.
func (t *ComparingTracker) Visit(first page.Number, count int, use func([]byte)) error {
	size := count * page.Size
	if err := t.region.checkRun(first, size); err != nil {
		return err
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.seen == nil {
		return os.ErrClosed
	}
	use(t.seen[first.Offset():][:size])
	return nil
}

// Read implements Tracker.
func (t *ComparingTracker) Read(first page.Number, dst []byte) error {
	return t.Visit(first, len(dst)/page.Size, func(run []byte) { copy(dst, run) })
}

// Reset implements Tracker.
func (t *ComparingTracker) Reset() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A scan skips holes, so forget whatever a hole has replaced.
	if err := unix.Madvise(t.seen, unix.MADV_DONTNEED); err != nil {
		return fmt.Errorf("clear the copy of memory: %w", err)
	}
	_, err := t.scan()
	return err
}

// Wrote implements Tracker.
func (t *ComparingTracker) Wrote(first page.Number, content []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen == nil {
		return
	}
	for p := range slices.Chunk(content, page.Size) {
		t.update(first, p)
		first++
	}
}

// Close frees the copy.
func (t *ComparingTracker) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen == nil {
		return os.ErrClosed
	}
	err := errors.Join(t.live.Close(), unix.Munmap(t.seen))
	t.seen = nil
	return err
}
