// Package nbdtest has a disk for tests to serve.
package nbdtest

import (
	"context"
	"slices"
	"sync"
)

// A Disk is an nbd.Device in memory.
type Disk struct {
	mu   sync.RWMutex // guards the content of data
	data []byte
}

// NewDisk returns a disk of zeros.
func NewDisk(size int) *Disk { return &Disk{data: make([]byte, size)} }

// Bytes returns a copy of the disk's content.
func (d *Disk) Bytes() []byte {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.data)
}

// Size returns the disk's length in bytes.
func (d *Disk) Size() int64 { return int64(len(d.data)) }

// ReadAt panics outside the disk, as do WriteAt and Zero.
func (d *Disk) ReadAt(_ context.Context, p []byte, off int64) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	copy(p, d.data[off:][:len(p)])
	return nil
}

// WriteAt never fails.
func (d *Disk) WriteAt(_ context.Context, p []byte, off int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	copy(d.data[off:][:len(p)], p)
	return nil
}

// Zero never fails.
func (d *Disk) Zero(_ context.Context, off, length int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.data[off:][:length])
	return nil
}
