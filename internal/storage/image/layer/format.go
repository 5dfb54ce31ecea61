// Package layer reads and writes layer files: immutable, sparse sets of disk
// blocks, named by the SHA-256 of their index.
//
// A file of n blocks, with little-endian numbers:
//
//	blocks   n x 4096        in ascending order; a block's place here is its slot
//	entries  n x 44          block number u32 | its SHA-256 | CRC-32C | check u32   \
//	table    2n x u32        slot + 1, or 0; open addressing by the block's hash     | the index
//	trailer  "DDLAYER" | version u8 | pages u32 | n u32 | seed u64 | parent's name  /
//
// Every byte follows from the content and the parent, so equal content gets
// equal names. A block of zeros appears only to hide one in the parent.
//
// Blocks are checked by SHA-256 when they are fetched, served or scanned. A disk's
// reads, which have only accidents to fear, check the CRC, at a tenth of the cost.
//
// The name is checked when a file is opened, but the index is then read again,
// and kept in memory for months. So each entry has a check that is tested
// on every use. It covers the entry's slot and the seed, a digest of all the
// entries, so that neither a misplaced entry nor another layer's will pass.
package layer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	magic   = "DDLAYER"
	version = 2

	maxPages = math.MaxUint32

	entrySize   = 44
	crcOffset   = 36
	checkOffset = 40
	cellSize    = 4
	trailerSize = 56
)

var le = binary.LittleEndian

// A CorruptError reports a layer whose bytes do not match its name.
type CorruptError struct {
	Layer page.Hash
	Cause error
}

func (e *CorruptError) Error() string {
	return fmt.Sprintf("layer %s is corrupt: %v", e.Layer, e.Cause)
}

func (e *CorruptError) Unwrap() error { return e.Cause }

// CheckSize says why a layer cannot describe a disk of size bytes, if it cannot.
func CheckSize(size int64) error {
	if size <= 0 || size > maxPages*page.Size {
		return fmt.Errorf("an image must be larger than 0 bytes and smaller than 16 TiB, not %d bytes", size)
	}
	return nil
}

// IndexSize returns the length of the index of a layer with that many blocks.
func IndexSize(blocks int) int64 { return int64(blocks)*(entrySize+2*cellSize) + trailerSize }

// Offset returns where in the file a slot starts. The index follows the last slot.
func Offset(slot int) int64 { return int64(slot) * page.Size }

type trailer struct {
	Magic         [len(magic)]byte
	Version       uint8
	Pages, Blocks uint32
	Seed          uint64
	Parent        page.Hash
}

func parseTrailer(b []byte, fileSize int64) (trailer, error) {
	var t trailer
	if _, err := binary.Decode(b, le, &t); err != nil {
		return t, err
	}
	blocks := int(t.Blocks)
	switch {
	case string(t.Magic[:]) != magic:
		return t, errors.New("the file is truncated, or is not a layer")
	case t.Version != version:
		return t, fmt.Errorf("the file has format version %d, and this release reads version %d", t.Version, version)
	case t.Blocks > t.Pages || fileSize != Offset(blocks)+IndexSize(blocks):
		return t, fmt.Errorf("a file of %d bytes cannot hold %d of a disk's %d blocks", fileSize, t.Blocks, t.Pages)
	}
	return t, nil
}

func (t *trailer) check(slot int, entry []byte) uint32 {
	return uint32(xxh3.HashSeed(entry[:checkOffset], t.Seed+uint64(slot)))
}

// home returns the table cell at which the search for h starts.
func home(h page.Hash, cells int) int { return int(le.Uint64(h[:]) % uint64(cells)) }
