package page

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestWhatIsBorrowedBeginsOnAPageWhateverWasReturned(t *testing.T) {
	for _, pages := range []int{1, 2, 8, 512} {
		for range 10 { // a pool may drop what it is given
			Return(Borrow(2 * pages)[5:])
			Return(make([]byte, 5))
			Return(nil)
			buf := Borrow(pages)
			require.Len(t, buf, pages*Size)
			require.Zero(t, uintptr(unsafe.Pointer(&buf[0]))%Size, pages)
		}
	}
}
