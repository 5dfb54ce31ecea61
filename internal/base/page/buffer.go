package page

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/idle"
)

// Buffers of 2^i pages are in class i. Only small ones are worth keeping on each processor.
var (
	small [9]sync.Pool
	large [24]idle.Pool[[]byte]
)

// Borrow returns room for count pages, which may hold anything, and begins on a page as direct I/O needs.
// Fresh memory costs a fault for each page, which is more than hashing it does.
func Borrow(count int) []byte {
	class := bits.Len(uint(max(count, 1) - 1))
	var buf *[]byte
	if class < len(small) {
		buf, _ = small[class].Get().(*[]byte)
	} else {
		buf = large[class].Get()
	}
	if buf != nil {
		return (*buf)[:count*Size]
	}
	return make([]byte, count*Size, Size<<class)
}

// Return gives back what Borrow returned, once nothing refers to it. Leaving that out does no harm.
// It takes the end of such a buffer too.
func Return(buf []byte) {
	odd := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buf))) % Size)
	buf = buf[min(odd, cap(buf)):cap(buf)]
	switch class := bits.Len(uint(cap(buf)/Size)) - 1; {
	case class >= len(small):
		large[class].Put(&buf)
	case class >= 0:
		small[class].Put(&buf)
	}
}
