// Package trace reads and writes recordings of a real desktop's memory.
//
// A trace is a folder:
//
//	base.raw   the disk image that the desktop booted from
//	memory.0   its memory at the start, as a sparse file
//	steps.bin  records in time order, little-endian:
//	           milliseconds since the start u32 | page number u32 | 4096 bytes of new content
//	disk.bin   optional: the same records for the disk's blocks. Those at time 0 are how it differed from base.raw at the start
//	uses.bin   optional: the same records for the use map, which starts as zeros and has a byte for each page of memory: its Use
//
// steps.bin.zst, one zstd stream, may take the place of steps.bin, and so for the others. Scenarios share this
// format with other tools, so it has no header: another format would take another file name.
package trace

import (
	"fmt"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// BaseFile is the name of a trace's disk image.
const BaseFile = "base.raw"

const (
	memoryFile   = "memory.0"
	stepsFile    = "steps.bin"
	diskFile     = "disk.bin"
	useFile      = "uses.bin"
	packedSuffix = ".zst"

	headerSize = 8
	recordSize = headerSize + page.Size
)

// A Use is what the guest's kernel has a page for.
type Use byte

// The uses.
const (
	Kernel    Use = iota // or unknown
	Program              // a program's own memory, or memory that programs share
	FileCache            // part of a file
	JustFreed            // kept by a processor for its next allocation, and so never reported as free
	Free                 // Free+k is part of a free block of 2^k pages, for k up to MostOrder

	MostOrder = 10
)

// UseMapPages returns the length of the use map of a memory of so many pages.
func UseMapPages(pages int) int { return (pages + page.Size - 1) / page.Size }

// A Step says that a page took new content at some time after the tick before At, and no later than At.
type Step struct {
	At      time.Duration // whole milliseconds of the desktop's running time
	Page    page.Number
	Content []byte
}

// check says why the step cannot follow one at time last in a memory of that many pages, if it cannot.
func (s Step) check(last time.Duration, pages int) error {
	switch {
	case s.At < last:
		return fmt.Errorf("time goes back from %v to %v", last, s.At)
	case s.At.Milliseconds() > math.MaxUint32:
		return fmt.Errorf("time %v is later than a trace can hold", s.At)
	case int(s.Page) >= pages:
		return fmt.Errorf("page %d is outside a memory of %d pages", s.Page, pages)
	case len(s.Content) != page.Size:
		return fmt.Errorf("%d bytes are not a page", len(s.Content))
	}
	return nil
}
