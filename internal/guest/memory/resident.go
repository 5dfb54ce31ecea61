package memory

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Resident sets the lowest bit of a page's flag if it is in RAM. The others are holes, or swapped out.
// Unlike Data, it can be shared among cores, and costs next to nothing for pages that have been visited.
func (r *Region) Resident(first page.Number, flags []byte) (err error) {
	if mapping := r.Visit(first, len(flags), func(run []byte) {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&run[0])), uintptr(len(run)), uintptr(unsafe.Pointer(&flags[0]))); errno != 0 {
			err = os.NewSyscallError("mincore", errno)
		}
	}); mapping != nil {
		return mapping
	}
	for i, each := len(flags)-1, os.Getpagesize()/page.Size; i > 0 && each > 1; i-- { // the kernel gives a flag for each of its own pages
		flags[i] = flags[i/each]
	}
	return err
}

// Filled counts the pages that are not holes, whether in RAM or swapped out. The kernel keeps that count.
func (r *Region) Filled() (int, error) {
	var stat unix.Stat_t
	err := control(r.file, func(fd int) error { return unix.Fstat(fd, &stat) })
	return min(page.Count(stat.Blocks*512), r.pages), err
}
