package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A stored batch is for a link that is faster than zstd. It has each page as a store keeps it, so a disk's blocks
// are never packed again on their way, and a page of memory is packed once for both ends. It depends on nothing that the receiver holds.
//
//	batch = storedVersion | pages | 16 bytes of digest | label... | data...
//	label = how many numbers are skipped before the page | 0 if it is Absent, or else 1 + the length of its data
//
// Nodes before protocol version 6 cannot decode it.
const storedVersion = 16

// EncodeStored returns a stored batch in a buffer from page.Borrow. The blocks must be ascending, and at most MaxPages.
func EncodeStored(blocks []store.Block) []byte {
	size := 1 + binary.MaxVarintLen16 + digestSize
	for _, b := range blocks {
		size += binary.MaxVarintLen32 + binary.MaxVarintLen16 + len(b.Data)
	}
	sum := digest(len(blocks), func(i int) (page.Number, page.Hash) { return blocks[i].Number, blocks[i].Hash })
	dst := append(binary.AppendUvarint(append(borrow(size)[:0], storedVersion), uint64(len(blocks))), sum[:]...)
	var next page.Number
	for _, b := range blocks {
		length := 1 + len(b.Data)
		if b.Hash == page.Absent {
			length = 0
		}
		dst, next = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Number-next)), uint64(length)), b.Number+1
	}
	for _, b := range blocks {
		dst = append(dst, b.Data...)
	}
	return dst
}

// IsStored reports whether a batch is for DecodeStored, and not for Decode.
func IsStored(data []byte) bool { return len(data) > 0 && data[0] == storedVersion }

// readStored returns a batch's digest and its blocks, of which those with data are notYetHashed.
func readStored(data []byte, limit int) ([]store.Block, []byte, error) {
	in := reader{rest: data}
	if v := in.number(math.MaxInt); v != storedVersion {
		in.fail("version %d is not that of a stored batch", v)
	}
	count := in.number(min(limit, MaxPages))
	sum := in.take(digestSize)
	blocks, lengths := make([]store.Block, count), make([]int, count)
	for i, next := 0, 0; i < count; i, next = i+1, next+1 {
		next += in.number(min(limit-1, math.MaxUint32) - next)
		blocks[i].Number, lengths[i] = page.Number(next), in.number(1+page.Size)-1
	}
	for i, length := range lengths {
		if length == 0 {
			blocks[i].Hash = page.Zero
		} else if length > 0 {
			blocks[i].Hash, blocks[i].Data = notYetHashed, in.take(length)
		}
	}
	return blocks, sum, finish(&in)
}

// DecodeStored is Decode for a stored batch, on the caller's goroutine alone. It also returns the blocks as they came, which refer to data.
func DecodeStored(data []byte, limit int) (Batch, []store.Block, error) {
	blocks, want, err := readStored(data, limit)
	if err != nil {
		return Batch{}, nil, err
	}
	count := len(blocks)
	b := Batch{Numbers: make([]page.Number, count), Hashes: make([]page.Hash, count), Content: page.Borrow(count)}
	summer := page.NewSummer()
	for i := range blocks {
		block, content := &blocks[i], page.At(b.Content, i)
		if block.Data == nil {
			clear(content)
			continue
		}
		if err := block.UnpackOver(b.Content[i*page.Size:]); err != nil {
			return Batch{}, nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		summer.Add(content, &block.Hash)
	}
	summer.Finish()
	for i, block := range blocks {
		if block.Hash == page.Zero {
			blocks[i].Data = nil // which no store would take
		}
		b.Numbers[i], b.Hashes[i] = block.Number, block.Hash
	}
	if got := digest(count, func(i int) (page.Number, page.Hash) { return b.Numbers[i], b.Hashes[i] }); !bytes.Equal(got[:], want) {
		return Batch{}, nil, ErrMismatch
	}
	return b, blocks, nil
}

// notYetHashed is any hash of a block that has data.
var notYetHashed = page.Hash{1}

// NearlyOld reports whether a page is so like its old version that a diff is worth its time on any link.
func (p *Page) NearlyOld() bool { return p.Old != nil && nearlyEqual(p.Old, p.Content) }
