package codec

import "github.com/driftdesk/driftdesk/internal/base/page"

// borrow is page.Borrow for any number of bytes.
func borrow(size int) []byte {
	if size == 0 {
		return nil
	}
	return page.Borrow(page.Count(int64(size)))[:size]
}

func giveBack(buffers ...[]byte) {
	for _, b := range buffers {
		page.Return(b)
	}
}
