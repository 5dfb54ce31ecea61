package main

import (
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var zeros = make([]byte, page.Size)

// A disk is the guest's: the image, under the blocks that the guest has changed. It is an nbd.Device.
type disk struct {
	image *os.File
	size  int64

	mu      sync.Mutex
	overlay map[page.Number][]byte // whose blocks are replaced, never changed
	changed map[page.Number][]byte // since the last call of takeChanges
}

func openDisk(path string) (*disk, error) {
	image, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := image.Stat()
	if err != nil {
		image.Close()
		return nil, err
	}
	return &disk{image: image, size: info.Size(), overlay: map[page.Number][]byte{}, changed: map[page.Number][]byte{}}, nil
}

func (d *disk) Size() int64 { return d.size }

func (d *disk) ReadAt(_ context.Context, p []byte, off int64) error {
	return d.visit(off, int64(len(p)), func(part []byte, done int64) { copy(p[done:], part) })
}

func (d *disk) WriteAt(_ context.Context, p []byte, off int64) error {
	return d.visit(off, int64(len(p)), func(part []byte, done int64) { copy(part, p[done:]) })
}

func (d *disk) Zero(_ context.Context, off, length int64) error {
	return d.visit(off, length, func(part []byte, _ int64) { clear(part) })
}

// visit calls use with each block's part of a range, and how far into the range that lies. It keeps what use changes.
func (d *disk) visit(off, length int64, use func(part []byte, done int64)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	was, now := make([]byte, page.Size), make([]byte, page.Size)
	for done := int64(0); done < length; {
		n, within := page.Number((off+done)/page.Size), (off+done)%page.Size
		if block, ok := d.overlay[n]; ok {
			copy(was, block)
		} else if _, err := d.image.ReadAt(was, n.Offset()); err != nil {
			return err
		}
		copy(now, was)
		part := now[within:min(page.Size, within+length-done)]
		use(part, done)
		if done += int64(len(part)); !bytes.Equal(was, now) {
			if d.overlay[n] = zeros; !page.IsZero(now) {
				d.overlay[n] = bytes.Clone(now)
			}
			d.changed[n] = d.overlay[n]
		}
	}
	return nil
}

// takeChanges returns, in order, the blocks that have been changed since it was last called, and their content.
func (d *disk) takeChanges() ([]page.Number, map[page.Number][]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := d.changed
	d.changed = map[page.Number][]byte{}
	return slices.Sorted(maps.Keys(changed)), changed
}
