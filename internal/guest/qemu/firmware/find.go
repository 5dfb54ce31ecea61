package firmware

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// A disk that grows, or goes back to a smaller snapshot, has its area at a former end until it next boots. No guest runs
// meanwhile, so all beyond the area is zeros. The area can therefore be found from the disk alone, whatever its history.

// A Reader is a disk that is only read.
type Reader interface {
	ReadAt(ctx context.Context, p []byte, off int64) error
}

// mostFound bounds the areas that Find returns.
const mostFound = 8

// Find returns the end of the area that is the last data in [floor, top), if one is. If that is a copy which a boot
// did not finish, the end of its source comes before it. It reads every zero that it passes.
func Find(ctx context.Context, disk Reader, floor, top int64) (ends []int64, _ error) {
	for range mostFound {
		at, serial, err := lastSlot(ctx, disk, max(floor, 0), top)
		area := at
		if serial%2 == 1 || serial == 0 { // the odd slot is the last to be cleared
			area -= slotBytes
		}
		if err != nil || area < 0 {
			return ends, err
		}
		ends, top = slices.Insert(ends, 0, area+AreaBytes), area
		if s, err := read(ctx, disk, area); errors.Is(err, ErrDamaged) {
			break
		} else if err != nil || s.serial > 1 {
			return ends, err
		}
	}
	return ends, nil
}

// lastSlot returns where the slot begins in which the last data lies, or -1.
func lastSlot(ctx context.Context, disk Reader, floor, top int64) (at int64, serial uint64, _ error) {
	room := make([]byte, AreaBytes)
	for top > floor {
		part := room[:min(top-floor, AreaBytes)]
		top -= int64(len(part))
		if err := disk.ReadAt(ctx, part, top); err != nil {
			return -1, 0, err
		}
		for i := len(part)/page.Size - 1; i >= 0 && top+int64(i)*page.Size >= floor; i-- {
			block, at := page.At(part, i), top+int64(i)*page.Size
			if bytes.HasPrefix(block, []byte(magic)) {
				return at, binary.BigEndian.Uint64(block[len(magic):]), nil
			} else if !page.IsZero(block) {
				floor = max(floor, at+page.Size-slotBytes)
			}
		}
	}
	return -1, 0, nil
}

// Former returns, in order, those ends of areas that lie clear of the area of a disk of this size.
func Former(size int64, ends ...int64) []int64 {
	ends = slices.DeleteFunc(slices.Sorted(slices.Values(ends)), func(end int64) bool { return end <= AreaBytes || end > size-AreaBytes })
	return slices.Compact(ends)
}

// Past is what a desktop's record says of where its area may have been.
type Past struct {
	Grown int64 // by how much the disk is larger than its image

	// Ends are sizes that the disk has had. They spare a search, but a recovery can forget some, and a copy can have too many.
	Ends []int64
}

// search returns the latest state beneath the disk's own area, and the ends of all the places that may have one.
func (p Past) search(ctx context.Context, disk nbd.Device) (state, []int64, error) {
	ends := Former(disk.Size(), p.Ends...)
	s, top, err := latest(ctx, disk, ends)
	if err != nil || s.serial > 1 {
		return s, ends, err
	} else if s.serial == 0 {
		top = disk.Size() - AreaBytes
	}
	found, err := Find(ctx, disk, disk.Size()-p.Grown-AreaBytes, top)
	if err != nil {
		return s, nil, err
	}
	ends = Former(disk.Size(), append(ends, found...)...)
	s, _, err = latest(ctx, disk, ends)
	return s, ends, err
}

// latest returns the state in the last of some areas that has one, and where that area begins.
func latest(ctx context.Context, disk Reader, ends []int64) (_ state, area int64, _ error) {
	for _, end := range slices.Backward(ends) {
		if s, err := read(ctx, disk, end-AreaBytes); err != nil || s.serial != 0 {
			return s, end - AreaBytes, err
		}
	}
	return state{}, 0, nil
}
