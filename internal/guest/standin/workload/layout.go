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
// reserved slots, and another that is the first slot lent to services, or zero.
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
	Blocks int // of the whole disk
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

func encodeSuperblock(p []byte, reserved, lent int) {
	head := binary.BigEndian.AppendUint64(append([]byte(superMagic), superVersion), uint64(reserved))
	copy(p, binary.BigEndian.AppendUint64(head, uint64(lent)))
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
