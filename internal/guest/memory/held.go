package memory

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Held appends, ascending, those of a run of pages that are not holes. It reports false if it cannot tell:
// when some are swapped out, when holes are filled meanwhile, and before Linux 6.5.
func (r *Region) Held(held []page.Number, first page.Number, count int) (_ []page.Number, known bool) {
	inRAM, errno := make([]byte, count), unix.Errno(0)
	if r.access(first, count*page.Size, func(run []byte) {
		_, _, errno = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&run[0])), uintptr(len(run)), uintptr(unsafe.Pointer(&inRAM[0])))
	}) != nil || errno != 0 {
		return held, false
	}
	had := len(held)
	for i, flags := range inRAM {
		if flags&1 != 0 {
			held = append(held, first+page.Number(i))
		}
	}
	var stat unix.Cachestat_t
	err := control(r.file, func(fd int) error {
		return unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(first.Offset()), Len: uint64(count) * page.Size}, &stat, 0)
	})
	return held, err == nil && stat.Evicted == 0 && stat.Cache == uint64(len(held)-had) && os.Getpagesize() == page.Size
}
