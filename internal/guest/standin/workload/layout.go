package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// ExtentBlocks is how many slots lie next to each other on the disk, from each multiple of it.
const ExtentBlocks = 256

// Slot 0 is block 0, the superblock: superMagic, a byte of version, a big-endian uint64 count of
// reserved slots, another that is the first slot lent to services, or zero, and a third that is the
// blocks of its Layout, which stay as they are when the disk grows. That is zero on a disk of an earlier release.
// No slot beyond those reserved is written once there is a superblock,
// so a desktop that has lost its memory still knows every block that it may have written.
const (
	superMagic   = "DDSTAND"
	superVersion = 1
	firstSlot    = 1
)

// A Layout places a desktop's overlay on its disk. The overlay is a row of
// slots, one block each, that are used in order and scattered in extents.
type Layout struct {
	Blocks int // of the whole disk, when it was formatted
}

// slots returns how many there is room for.
func (l Layout) slots() int {
	if l.Blocks < ExtentBlocks {
		return l.Blocks
	}
	return l.Blocks - l.Blocks%ExtentBlocks
}

// Block returns where a slot lies.
func (l Layout) Block(slot int) page.Number {
	const scatter = 0x5bd1e9955bd1e995
	extent := slot / ExtentBlocks
	if extent > 0 {
		extent = 1 + shuffle(scatter, extent-1, l.Blocks/ExtentBlocks-1)
	}
	return page.Number(extent*ExtentBlocks + slot%ExtentBlocks)
}

// run returns a read of the slots from first, short of end and within one extent.
func (l Layout) run(first, end int) Request {
	return Request{Slot: first, First: l.Block(first), Count: min(end-first, ExtentBlocks-first%ExtentBlocks)}
}

// runs returns reads of the next few extents' slots from first, short of end, and where they stop.
func (l Layout) runs(first, end int) (requests []Request, next int) {
	const depth = 4
	for first < end && len(requests) < depth {
		r := l.run(first, end)
		requests = append(requests, r)
		first += r.Count
	}
	return requests, first
}

func (l Layout) encodeSuperblock(p []byte, reserved, lent int) {
	head := binary.BigEndian.AppendUint64(append([]byte(superMagic), superVersion), uint64(reserved))
	copy(p, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(head, uint64(lent)), uint64(l.Blocks)))
}

// recorded returns the Layout that a superblock names, if it names one that fits in this one. Otherwise it returns this one.
func (l Layout) recorded(p []byte) (_ Layout, ok bool) {
	if rest, formatted := bytes.CutPrefix(p, []byte(superMagic)); formatted {
		if blocks := binary.BigEndian.Uint64(rest[17:]); blocks > 0 && blocks <= uint64(l.Blocks) {
			return Layout{int(blocks)}, true
		}
	}
	return l, false
}

// decodeSuperblock returns the slots reserved, which is none for a disk that was never formatted, and the first that is lent.
func (l Layout) decodeSuperblock(p []byte) (reserved, lent int, err error) {
	rest, ok := bytes.CutPrefix(p, []byte(superMagic))
	if !ok {
		return 0, 0, nil
	}
	count, first := binary.BigEndian.Uint64(rest[1:]), binary.BigEndian.Uint64(rest[9:])
	if rest[0] != superVersion || count > uint64(l.slots()) {
		return 0, 0, fmt.Errorf("the disk's superblock has version %d and %d slots: want version %d and at most %d",
			rest[0], count, superVersion, l.slots())
	}
	if first != 0 && (first%ExtentBlocks != 0 || first >= count || count-first < ExtentBlocks) {
		return 0, 0, fmt.Errorf("the disk's superblock lends slot %d, which starts no extent of its %d", first, count)
	}
	return int(count), int(first), nil
}
