// Package memory holds a desktop's memory and finds the pages that it writes.
package memory

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const sizeSeals = unix.F_SEAL_GROW | unix.F_SEAL_SHRINK

// A Region is page-addressed memory of a fixed size that processes can share.
// A page that was never written is a hole: it reads as zeros and takes no RAM.
// A Region is safe for concurrent use.
type Region struct {
	file  *os.File
	pages int
	huge  *huge

	*mapped
	closed bool // guarded by viewing
}

// mapped is what a region shares with those that Dup has made of it.
type mapped struct {
	viewing sync.RWMutex // read-held while view is in use
	view    *window      // made on first use
	holds   int          // that are open

	sealed atomic.Bool
}

func regionOf(f *os.File, size int64) *Region {
	return &Region{file: f, pages: page.Count(size), huge: newHuge(page.Count(size)), mapped: &mapped{holds: 1}}
}

// Create returns a region of zeros.
func Create(size int64) (*Region, error) {
	if err := page.CheckMemorySize(size); err != nil {
		return nil, err
	}
	fd, err := unix.MemfdCreate("driftdesk-memory", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create memory: %w", err)
	}
	f := os.NewFile(uintptr(fd), "memory")
	if err = f.Truncate(size); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, sizeSeals)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("size memory: %w", err), f.Close())
	}
	return regionOf(f, size), nil
}

// Open returns the region behind a file that Create made, in this process or another.
// On success the region owns f.
func Open(f *os.File) (*Region, error) {
	seals, err := unix.FcntlInt(f.Fd(), unix.F_GET_SEALS, 0)
	if err != nil || seals&sizeSeals != sizeSeals {
		return nil, fmt.Errorf("%s is not a memory region: its size is not sealed", f.Name())
	}
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if err := page.CheckMemorySize(info.Size()); err != nil {
		return nil, err
	}
	r := regionOf(f, info.Size())
	r.sealed.Store(seals&unix.F_SEAL_FUTURE_WRITE != 0)
	return r, nil
}

// Dup returns another hold on the same memory. The two share this process's mapping of it, which is dear to make and to undo.
func (r *Region) Dup() (other *Region, _ error) {
	r.viewing.Lock()
	defer r.viewing.Unlock()
	err := control(r.file, func(fd int) error {
		fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			other = &Region{file: os.NewFile(uintptr(fd), r.file.Name()), pages: r.pages, huge: r.huge, mapped: r.mapped}
			r.holds++
		}
		return os.NewSyscallError("fcntl", err)
	})
	return other, err
}

// Pages returns the size of the region in pages.
func (r *Region) Pages() int { return r.pages }

// File returns the file to hand to another process. The region still owns it.
func (r *Region) File() *os.File { return r.file }

// Close drops this process's hold on the region.
func (r *Region) Close() (err error) {
	r.viewing.Lock()
	defer r.viewing.Unlock()
	if r.closed {
		return os.ErrClosed
	}
	if r.closed, r.holds = true, r.holds-1; r.holds == 0 && r.view != nil {
		err = r.view.close()
	}
	return errors.Join(err, r.file.Close())
}

// access calls use with a run of pages, as this process maps them.
// That spares a system call for each, and pwrite would let only one core write at a time.
func (r *Region) access(first page.Number, size int, use func([]byte)) error {
	if err := r.checkRun(first, size); err != nil {
		return err
	}
	r.viewing.RLock()
	if r.view != nil && !r.closed {
		defer r.viewing.RUnlock()
		use(r.view.bytes[first.Offset():][:size])
		return nil
	}
	r.viewing.RUnlock()
	if err := r.mapView(); err != nil {
		return err
	}
	return r.access(first, size, use)
}

func (r *Region) mapView() (err error) {
	r.viewing.Lock()
	defer r.viewing.Unlock()
	if r.closed {
		return os.ErrClosed
	}
	if r.view == nil {
		r.view, err = r.openWindow()
	}
	return err
}

// Peek is a faster Read, for pages that are seldom holes. It fills those that are.
func (r *Region) Peek(first page.Number, dst []byte) error {
	return r.access(first, len(dst), func(run []byte) { copy(dst, run) })
}

// Visit is Peek with no copy. The pages are only for reading, until use returns.
func (r *Region) Visit(first page.Number, count int, use func([]byte)) error {
	return r.access(first, count*page.Size, use)
}

// Read copies whole pages into dst. Holes stay holes.
func (r *Region) Read(first page.Number, dst []byte) error {
	if err := r.checkRun(first, len(dst)); err != nil {
		return err
	}
	_, err := r.file.ReadAt(dst, first.Offset())
	return err
}

// Write copies whole pages from src.
func (r *Region) Write(first page.Number, src []byte) error {
	if r.sealed.Load() {
		return ErrSealed
	}
	return r.access(first, len(src), func(run []byte) { copy(run, src) })
}

// Edit is Visit for writing. The pages that use does not touch stay holes.
func (r *Region) Edit(first page.Number, count int, use func([]byte)) error {
	if r.sealed.Load() {
		return ErrSealed
	}
	return r.Visit(first, count, use)
}

// Zero turns count pages into a hole, or clears them if that would split a huge page, which takes far longer.
func (r *Region) Zero(first page.Number, count int) error {
	if err := r.checkRun(first, count*page.Size); err != nil || count == 0 {
		return err
	}
	if r.sealed.Load() {
		return ErrSealed
	}
	if count < hugePages && r.huge.has(first) {
		return r.access(first, count*page.Size, func(run []byte) { clear(run) })
	}
	return control(r.file, func(fd int) error {
		const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
		return os.NewSyscallError("fallocate", unix.Fallocate(fd, punch, first.Offset(), int64(count)*page.Size))
	})
}

// NextData returns the first page from n on that is not a hole, or else the size in pages.
func (r *Region) NextData(n page.Number) (page.Number, error) {
	at, err := r.file.Seek(n.Offset(), unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return page.Number(r.pages), nil
	}
	return page.Number(at / page.Size), err
}

// Data returns, ascending, the pages that are not holes. Some may hold zeros.
func (r *Region) Data() ([]page.Number, error) {
	var data []page.Number
	err := control(r.file, func(fd int) error {
		for end := int64(0); ; {
			start, err := unix.Seek(fd, end, unix.SEEK_DATA)
			if errors.Is(err, unix.ENXIO) {
				return nil
			}
			if err == nil {
				end, err = unix.Seek(fd, start, unix.SEEK_HOLE)
			}
			if err != nil {
				return os.NewSyscallError("lseek", err)
			}
			data = appendRun(data, uint64(start), uint64(end))
		}
	})
	return data, err
}

func (r *Region) checkRun(first page.Number, size int) error {
	if size < 0 || size%page.Size != 0 || int(first)+size/page.Size > r.pages {
		return fmt.Errorf("%d bytes at page %d are not whole pages within a memory of %d", size, first, r.pages)
	}
	return nil
}

// appendRun appends the pages between two byte offsets.
func appendRun(pages []page.Number, start, end uint64) []page.Number {
	for ; start < end; start += page.Size {
		pages = append(pages, page.Number(start/page.Size))
	}
	return pages
}

// control calls use with f's descriptor, which a concurrent Close cannot take away meanwhile.
func control(f *os.File, use func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
