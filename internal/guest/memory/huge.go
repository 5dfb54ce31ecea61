package memory

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	hugeSize  = 2 << 20
	hugePages = hugeSize / page.Size

	// faultsTake is about what the small pages of a huge one cost to fault in, and later to free.
	faultsTake = 2 * time.Millisecond

	// Huge pages are given up once they have lost this much time, as they do where the kernel must first compact its memory.
	mostLost = 50 * time.Millisecond
)

// huge is which stretches of a region have been given huge pages. It is safe for concurrent use.
type huge struct {
	stretches []stretch
	lost      atomic.Int64 // a time.Duration
}

type stretch struct {
	trying sync.Mutex // held while it is, so that nobody faults its small pages in meanwhile
	tried  bool
	whole  atomic.Bool
}

func newHuge(pages int) *huge { return &huge{stretches: make([]stretch, pages/hugePages)} }

func (h *huge) has(n page.Number) bool {
	return int(n/hugePages) < len(h.stretches) && h.stretches[n/hugePages].whole.Load()
}

// Expect says that so many of the pages from first to last are about to be written. If that is most of them, it gives them huge pages
// where the kernel has any to spare. Those take a third of the time to fill, and leave no holes. The process must not have run yet.
func (r *Region) Expect(first, last page.Number, count int) {
	if count < hugePages/4 || 3*count < 2*int(last-first) {
		return
	}
	h := r.huge
	for i, end := int(first/hugePages), min(int(last/hugePages)+1, len(h.stretches)); i < end && time.Duration(h.lost.Load()) < mostLost; {
		i += max(r.collapseFrom(i, end), 1)
	}
}

// collapseFrom takes the stretches from first on that nobody has tried, and returns how many those were.
// It takes them in one call, since each call waits for a kernel thread on every busy core.
func (r *Region) collapseFrom(first, end int) (count int) {
	run := r.huge.stretches[first:end]
	for ; count < len(run); count++ {
		s := &run[count]
		if s.trying.Lock(); s.tried {
			s.trying.Unlock()
			break
		}
		defer s.trying.Unlock()
		s.tried = true
	}
	if count == 0 {
		return 0
	}
	_ = r.access(page.Number(first*hugePages), count*hugeSize, func(mapped []byte) { // the write reports any error
		lost, err := collapse(mapped)
		for i := 0; i < count && err == nil; i++ {
			run[i].whole.Store(true)
			lost -= faultsTake
		}
		r.huge.lost.Add(int64(lost))
	})
	return count
}

// collapse returns the processor time that it took.
func collapse(run []byte) (time.Duration, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	for stretch := range slices.Chunk(run, hugeSize) { // the kernel passes over one that is all holes
		err = errors.Join(err, unix.Madvise(stretch[:page.Size], unix.MADV_POPULATE_READ))
	}
	err = errors.Join(err, unix.Madvise(run, unix.MADV_COLLAPSE), unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano()), err
}

// A window is a region in this process's address space, at a multiple of hugeSize.
type window struct {
	bytes    []byte
	reserved []byte // around those
}

func (r *Region) openWindow() (*window, error) {
	size := r.pages * page.Size
	reserved, err := unix.Mmap(-1, 0, size+hugeSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map memory: %w", err)
	}
	w := &window{reserved[-uintptr(unsafe.Pointer(&reserved[0]))%hugeSize:][:size:size], reserved}
	if err := control(r.file, func(fd int) error {
		_, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&w.bytes[0]), uintptr(size), r.protection(), unix.MAP_SHARED|unix.MAP_FIXED)
		return err
	}); err != nil {
		return nil, errors.Join(fmt.Errorf("map memory: %w", err), w.close())
	}
	_ = unix.Madvise(w.bytes, unix.MADV_RANDOM) // or unmapping would mark each page as used, which doubles its cost
	return w, nil
}

func (w *window) close() error { return unix.Munmap(w.reserved) }
