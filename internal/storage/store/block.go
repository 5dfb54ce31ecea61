package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Block is one page as it is stored and sent.
//
// If Hash is page.Absent the page is dropped, and if it is page.Zero the page is
// zeros; neither has Data. Otherwise Data is the page itself or, if it is shorter
// than a page, an S2 block of it.
type Block struct {
	Number page.Number
	Hash   page.Hash
	Data   []byte
}

// Rotten returns a block that stands for one whose content is not to be had. Reading it gives a *RotError.
func Rotten(rot RotError) Block {
	return Block{Number: rot.Number, Hash: rot.Hash, Data: []byte(rottenData)}
}

// IsRotten reports whether Rotten made the block.
func (b Block) IsRotten() bool { return string(b.Data) == rottenData }

// rottenData is no page's encoding, since that begins with a page's length.
const rottenData = "\x00rotten"

// maxPacked is the longest encoding that saves enough to be worth decoding on every read.
const maxPacked = page.Size * 7 / 8

// PackRoom is a size that the encoding of any page fits in.
const PackRoom = 2 * page.Size

var rooms = sync.Pool{New: func() any { return new([PackRoom]byte) }}

// Pack makes the block for page n, whose content has the hash h, compressing it
// if that is worthwhile. The block may alias content. Pack is safe for concurrent use.
func Pack(n page.Number, h page.Hash, content []byte) Block {
	room := rooms.Get().(*[PackRoom]byte)
	defer rooms.Put(room)
	b := PackIn(room, n, h, content)
	if len(b.Data) < len(content) {
		b.Data = bytes.Clone(b.Data)
	}
	return b
}

// PackIn is Pack without an allocation. The block may alias room as well as content.
// It compresses with S2, which is several times faster than zstd in both directions.
func PackIn(room *[PackRoom]byte, n page.Number, h page.Hash, content []byte) Block {
	if !hasData(h) {
		return Block{Number: n, Hash: h}
	}
	if encoded := s2.Encode(room[:], content); len(encoded) <= maxPacked {
		content = encoded
	}
	return Block{Number: n, Hash: h, Data: content}
}

// Unpack fills the first page of dst with the block's content, or leaves it
// untouched if the block is Absent. It does not check the content against Hash.
func (b Block) Unpack(dst []byte) error { return b.UnpackOver(dst[:min(len(dst), page.Size)]) }

// UnpackOver is Unpack, but may overwrite the rest of dst too. That spares a copy to those who unpack pages end to end.
func (b Block) UnpackOver(dst []byte) error {
	if err := b.Check(); err != nil {
		return err
	}
	if len(dst) < page.Size {
		return fmt.Errorf("block %d does not fit in %d bytes", b.Number, len(dst))
	}
	switch {
	case b.Hash == page.Absent:
	case b.Hash == page.Zero:
		clear(dst[:page.Size])
	case len(b.Data) == page.Size:
		copy(dst, b.Data)
	default:
		return b.decompress(dst)
	}
	return nil
}

// S2's decoder copies a run byte by byte if that ends near the end of its output, which takes longer than hashing the page does.
// Many pages end in a run, so each is decoded with a literal after it.
const (
	padding = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	slack   = 16 // its length
)

func (b Block) decompress(dst []byte) error {
	length, width := binary.Uvarint(b.Data)
	if length != page.Size {
		return fmt.Errorf("block %d decompresses to %d bytes, not a page", b.Number, length)
	}
	in := rooms.Get().(*[PackRoom]byte)
	defer rooms.Put(in)
	out := dst
	if len(out) < page.Size+slack {
		room := rooms.Get().(*[PackRoom]byte)
		defer rooms.Put(room)
		defer copy(dst, room[:])
		out = room[:]
	}
	padded := append(binary.AppendUvarint(in[:0], page.Size+slack), b.Data[width:]...)
	padded = append(append(padded, (slack-1)<<2), padding...)
	decoded, err := s2.Decode(out, padded)
	if err == nil && string(decoded[page.Size:]) != padding {
		err = s2.ErrCorrupt
	}
	if err != nil {
		return fmt.Errorf("decompress block %d: %w", b.Number, err)
	}
	return nil
}

func hasData(h page.Hash) bool { return h != page.Absent && h != page.Zero }

// Check says why Append would refuse the block, if it would for its own sake.
func (b Block) Check() error { return checkLength(b.Number, b.Hash, len(b.Data)) }

// checkLength says why a block with the hash h cannot have so much data, if it cannot.
func checkLength(n page.Number, h page.Hash, length int) error {
	if length > page.Size || hasData(h) != (length > 0) {
		return fmt.Errorf("block %d with hash %s cannot have %d bytes of data", n, h.Short(), length)
	}
	return nil
}
