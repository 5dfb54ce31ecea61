package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"os"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// A sketch's file is the start of a hash table of a layer's anchors, with little-endian numbers:
//
//	bucket = 8 x (the low half of an anchor's hash u32 | the first slot that has it, plus 1, u32)
//
// An anchor's bucket rises with its hash. So any start of the table is an even sample that both
// the layer and a page agree on, and a node that is short of memory just uses less of the file.
const (
	sketchSuffix = ".sketch1" // the number changes with this format, or with codec.AnchorsOf

	cellSize   = 8
	bucketSize = 8 * cellSize

	wholeTable  = 2       // buckets for each block, which would hold about all anchors
	keptPart    = 4       // of that table
	mostBuckets = 1 << 20 // which is 64 MiB, for a layer of 8 GiB or more

	// The first cell has this in place of an anchor if the layer has so many DEFLATE blocks that they are no accident.
	hasDeflated, leastDeflated = 1, 16

	drawnAtOnce = 256 // blocks
)

var (
	le      = binary.LittleEndian
	drawing = parallel.Chore{Crowd: 0.75, LongestRest: 5 * time.Millisecond}
)

// A sketch says where in a layer some content may be, at any offset. Nothing in it is trusted.
type sketch struct {
	table []byte // its layer's share of the file
}

func bucketsOf(blocks int) int { return min(blocks*wholeTable/keptPart+1, mostBuckets) }

func bucketOf(blocks int, anchor uint64) uint64 {
	bucket, _ := bits.Mul64(anchor, uint64(blocks)*wholeTable)
	return bucket
}

// cellOf returns the cell that has an anchor or is free for it, or nil.
func cellOf(table []byte, blocks int, anchor uint64) []byte {
	bucket := bucketOf(blocks, anchor)
	if bucket >= uint64(len(table)/bucketSize) {
		return nil
	}
	for cells := table[bucket*bucketSize:][:bucketSize]; len(cells) > 0; cells = cells[cellSize:] {
		if le.Uint32(cells) == uint32(anchor) || le.Uint64(cells) == 0 {
			return cells
		}
	}
	return nil
}

// draw reads a whole layer, and returns its sketch's file. It gives way to desktops.
func draw(ctx context.Context, file *layer.File) ([]byte, error) {
	table, buf := make([]byte, bucketsOf(file.Blocks())*bucketSize), make([]byte, drawnAtOnce*page.Size)
	deflated := 0
	note := func(slot int, anchors codec.Anchors) {
		for _, a := range anchors {
			if cell := cellOf(table, file.Blocks(), a.Hash); cell != nil && le.Uint64(cell) == 0 {
				le.PutUint64(cell, uint64(slot+1)<<32|uint64(uint32(a.Hash)))
			}
		}
	}
	add := func(first, count int) error {
		defer pace.Begin().End()
		defer drawing.Rest(time.Now())
		if err := file.PeekSlots(first, buf[:count*page.Size]); err != nil {
			return err
		}
		for i := range count {
			note(first+i, codec.AnchorsOf(page.At(buf, i)))
		}
		for i, anchors := range codec.DeflatedAnchors(buf[:count*page.Size]) {
			note(first+i, anchors)
			if deflated++; deflated == leastDeflated {
				le.PutUint64(table, hasDeflated)
			}
		}
		return ctx.Err()
	}
	for first := 0; first < file.Blocks(); first += drawnAtOnce {
		if err := add(first, min(drawnAtOnce, file.Blocks()-first)); err != nil {
			return nil, err
		}
	}
	return table, nil
}

// readSketch reads the first buckets of a sketch into RAM. A mapping would let a hung disk stop the whole daemon.
func readSketch(path string, blocks, buckets int) (*sketch, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := bucketsOf(blocks) * bucketSize
	if info, err := file.Stat(); err != nil || info.Size() != int64(size) {
		return nil, fmt.Errorf("%s is not a sketch of %d bytes", path, size)
	}
	table := make([]byte, buckets*bucketSize)
	if _, err := io.ReadFull(file, table); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &sketch{table}, nil
}

// hints appends the blocks of the layer that may have the anchors. A nil sketch has none.
func (s *sketch) hints(hints []codec.Hint, e *entry, anchors codec.Anchors) []codec.Hint {
	if s == nil {
		return hints
	}
	for _, a := range anchors {
		if cell := cellOf(s.table, e.file.Blocks(), a.Hash); cell != nil && le.Uint32(cell[4:]) != 0 {
			hints = append(hints, codec.Hint{At: a.At, From: codec.Ref{Source: e.source, Number: page.Number(le.Uint32(cell[4:]) - 1)}})
		}
	}
	return hints
}

func (s *sketch) deflated() bool {
	return s != nil && len(s.table) > 0 && le.Uint64(s.table) == hasDeflated
}
