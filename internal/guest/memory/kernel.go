package memory

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// From linux/fs.h.
const (
	pagemapScan = 0xc0606610

	scanProtectMatching = 1 << 0
	scanCheckAsync      = 1 << 1
	pageIsWritten       = 1 << 1
)

// scanArg is struct pm_scan_arg.
type scanArg struct {
	size, flags                       uint64
	start, end, walkEnd               uint64
	vec, vecLen, maxPages             uint64
	inverted, mask, anyOf, returnMask uint64
}

// scanRun is struct page_region.
type scanRun struct{ start, end, categories uint64 }

// ErrEnded is what a KernelTracker's Scan returns once the guest's process has ended,
// and taken the record of its writes with it.
var ErrEnded = errors.New("the tracked process has ended")

// A View is part of a region as one process maps it, with the kernel noting the writes through it.
// It works in any process that is handed its file.
type View struct {
	Pagemap *os.File `json:"-"`
	Address uint64
	First   page.Number
	Pages   int

	// Nested says that a hypervisor maps these pages too. KVM unmaps the whole range of a call that protects, written or not,
	// and its guest then faults on every page that it touches. So only the written runs are protected, at a call for each.
	Nested bool `json:",omitempty"`
}

// From returns the view without its pages before first.
func (v View) From(first page.Number) View {
	skipped := first - v.First
	return View{v.Pagemap, v.Address + uint64(skipped.Offset()), first, v.Pages - int(skipped), v.Nested}
}

// A KernelTracker asks the kernel which pages were written through some views.
type KernelTracker struct {
	region *Region
	views  []View

	mu    sync.Mutex // guards parts
	parts []part     // of the views, from the first Scan
}

// The kernel visits every page, written or not, at about a millisecond for each GiB. So a freeze shares a large view among cores.
const partPages = 1 << 17

// A part is what one core scans.
type part struct {
	View
	found, protected []scanRun // on the heap, so that their addresses hold while the kernel fills them
}

// NewKernelTracker tracks views of r, which are ascending and do not overlap. It owns their files.
func NewKernelTracker(r *Region, views ...View) *KernelTracker {
	return &KernelTracker{region: r, views: views}
}

// Scan implements Tracker. The kernel protects each page again as it reports it.
func (t *KernelTracker) Scan() ([]page.Number, error) { return t.scan(true) }

// Peek implements Tracker.
func (t *KernelTracker) Peek() ([]page.Number, error) { return t.scan(false) }

func (t *KernelTracker) scan(protect bool) ([]page.Number, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.parts == nil {
		t.parts = split(t.views)
	}
	written := make([][]page.Number, len(t.parts))
	if err := parallel.Chunks(len(t.parts), 1, func(from, to int) (err error) {
		for i := from; i < to && err == nil; i++ {
			written[i], err = t.parts[i].scan(protect)
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("scan for written pages: %w", err)
	}
	return slices.Concat(written...), nil
}

func split(views []View) (parts []part) {
	for _, v := range views {
		for done := 0; done < v.Pages; done += partPages {
			p := part{v.From(v.First + page.Number(done)), make([]scanRun, min(v.Pages, 512)), make([]scanRun, 8)}
			p.Pages = min(p.Pages, partPages)
			parts = append(parts, p)
		}
	}
	return parts
}

func (v part) scan(protect bool) (written []page.Number, _ error) {
	origin := v.Address - uint64(v.First.Offset())
	note := func(run scanRun) error { //nolint:unparam // as eachWritten takes it
		written = appendRun(written, run.start-origin, run.end-origin)
		return nil
	}
	all := scanRun{start: v.Address, end: v.Address + uint64(v.Pages)*page.Size}
	err := control(v.Pagemap, func(fd int) error {
		switch {
		case !protect:
			return eachWritten(fd, all, 0, v.found, note)
		case !v.Nested:
			return eachWritten(fd, all, scanProtectMatching, v.found, note)
		}
		return eachWritten(fd, all, 0, v.found, func(run scanRun) error { return eachWritten(fd, run, scanProtectMatching, v.protected, note) })
	})
	// A process that ends first loses its protection, which gives EPERM, and then its address
	// space. From then on a scan succeeds and finds nothing, but the page map reads as empty.
	if _, readErr := v.Pagemap.ReadAt(make([]byte, 8), 0); errors.Is(err, unix.EPERM) || errors.Is(readErr, io.EOF) {
		err = ErrEnded
	}
	return written, err
}

// eachWritten calls use with each run of written pages within a range, as many at a time as there is room for.
func eachWritten(pagemap int, within scanRun, flags uint64, room []scanRun, use func(scanRun) error) error {
	arg := scanArg{
		size: uint64(unsafe.Sizeof(scanArg{})), flags: flags | scanCheckAsync, start: within.start, end: within.end,
		vec: uint64(uintptr(unsafe.Pointer(&room[0]))), vecLen: uint64(len(room)),
		mask: pageIsWritten, returnMask: pageIsWritten,
	}
	for ; arg.start < arg.end; arg.start = arg.walkEnd {
		n, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(pagemap), pagemapScan, uintptr(unsafe.Pointer(&arg)))
		if errno != 0 {
			return errno
		}
		for _, run := range room[:n] {
			if err := use(run); err != nil {
				return err
			}
		}
	}
	return nil
}

// Visit implements Tracker.
func (t *KernelTracker) Visit(first page.Number, count int, use func([]byte)) error {
	return t.region.Visit(first, count, use)
}

// Read implements Tracker.
func (t *KernelTracker) Read(first page.Number, dst []byte) error { return t.region.Read(first, dst) }

// Reset implements Tracker.
func (t *KernelTracker) Reset() error {
	_, err := t.Scan()
	return err
}

// Wrote implements Tracker. The kernel notes only writes through the guest's mapping.
func (t *KernelTracker) Wrote(page.Number, []byte) {}

// Close frees the tracker. The kernel goes on noting writes, for a later one.
func (t *KernelTracker) Close() (err error) {
	for _, v := range t.views {
		err = errors.Join(err, v.Pagemap.Close())
	}
	return err
}
