package standby

import (
	"github.com/klauspost/compress/s2"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A block's data is the page itself, or if it is shorter, the page in S2, which is several times
// faster than zstd in both directions. For a page that the image has, it is this, which is not valid S2.
var inImage = []byte{0xff}

// pack may use room, which is two pages.
func (c cached) pack(n page.Number, room []byte) store.Block {
	b := store.Block{Number: n, Hash: c.hash}
	switch {
	case c.content != nil:
		if b.Data = s2.Encode(room, c.content[:]); len(b.Data) > page.Size-page.Size/8 {
			b.Data = c.content[:]
		}
	case c.hash != page.Absent:
		b.Data = inImage
	}
	return b
}

func unpack(b store.Block, dst []byte) bool {
	if len(b.Data) == page.Size {
		copy(dst, b.Data)
		return true
	}
	if n, err := s2.DecodedLen(b.Data); err != nil || n != page.Size {
		return false
	}
	_, err := s2.Decode(dst, b.Data)
	return err == nil
}
