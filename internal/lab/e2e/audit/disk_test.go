//go:build external

package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

const (
	block     = 4096
	diskBytes = 16 << 20
	writers   = 4
	zeroEvery = 7 // of a cell's versions
)

// A cell is a register on a disk. Its one writer numbers the versions in order, from the image's
// zero, so its history is linearizable exactly if each read returns a version from floor to issued.
type cell struct {
	desktop string
	offset  int64
	size    int

	mu     sync.Mutex // guards the rest
	floor  int        // the latest that was acknowledged or read
	issued int
}

// newCells gives some cells a block each, and lets others share one with other writers' cells.
func newCells(desktop string) (cells []*cell) {
	for i := range int64(128) {
		cells = append(cells, &cell{desktop: desktop, offset: i * block / writers, size: block / writers})
	}
	for i := range int64(192) {
		cells = append(cells, &cell{desktop: desktop, offset: diskBytes - (1+9*i)*block, size: block})
	}
	return cells
}

// newStretch returns cells that lie end to end, clear of the others.
func newStretch(desktop string) (cells []*cell) {
	for i := range int64(640) {
		cells = append(cells, &cell{desktop: desktop, offset: 1<<20 + i*block, size: block})
	}
	return cells
}

func noise(label string, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(content)
	copy(content, label)
	return content
}

var baseImage = sync.OnceValue(func() []byte { return noise("base", diskBytes) })

func (c *cell) content(version int) []byte {
	switch {
	case version == 0:
		return baseImage()[c.offset:][:c.size]
	case version%zeroEvery == 0:
		return make([]byte, c.size)
	}
	return noise(fmt.Sprintf("%s at %d, version %d;", c.desktop, c.offset, version), c.size)
}

func (c *cell) bounds() (floor, issued int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.floor, c.issued
}

func (c *cell) raise(floor, issued int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.floor, c.issued = max(c.floor, floor), max(c.issued, issued)
}

// A disk is a desktop's, as the audit's client reaches it.
type disk struct {
	*record
	device         *nbd.Client
	cells, stretch []*cell
}

// call reports whether a request was answered without an error.
func (d *disk) call(ctx context.Context, kind string, c *cell, request func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	err := request(ctx)
	switch {
	case err == nil:
		d.note(kind, "%s at %d took %v", c.desktop, c.offset, time.Since(began))
	case ctx.Err() != nil:
		d.broken("recovery", "%s at %d: a %s got no answer: %v", c.desktop, c.offset, kind, err)
	default:
		d.note(kind+" failed", "%s at %d after %v: %v", c.desktop, c.offset, time.Since(began), err)
	}
	return err == nil
}

func (d *disk) read(ctx context.Context, c *cell) {
	got := make([]byte, c.size)
	floor, _ := c.bounds()
	if d.call(ctx, "read", c, func(ctx context.Context) error { return d.device.ReadAt(ctx, got, c.offset) }) {
		d.judge(c, floor, got)
	}
}

// judge takes the floor as it was before the read began.
func (d *disk) judge(c *cell, floor int, got []byte) {
	_, issued := c.bounds()
	for version := floor; version <= issued; version++ {
		if bytes.Equal(got, c.content(version)) {
			c.raise(version, 0)
			return
		}
	}
	d.broken("disk", "%s at %d: want a version from %d to %d, got %.40q", c.desktop, c.offset, floor, issued, got)
}

// write reads the cell first, so that no lost write is hidden by the next.
func (d *disk) write(ctx context.Context, c *cell) {
	d.read(ctx, c)
	_, version := c.bounds()
	version++
	c.raise(0, version)
	if d.call(ctx, "write", c, func(ctx context.Context) error {
		if version%zeroEvery == 0 {
			return d.device.Zero(ctx, c.offset, int64(c.size))
		}
		return d.device.WriteAt(ctx, c.content(version), c.offset)
	}) {
		c.raise(version, 0)
	}
}

// writeMany reads and then writes 132 KiB to 2.5 MiB of the stretch at once. Only each block is promised to be whole.
func (d *disk) writeMany(ctx context.Context, draw *rand.Rand) {
	count := 33 + draw.IntN(len(d.stretch)>>draw.IntN(4)-32)
	cells := d.stretch[draw.IntN(len(d.stretch)-count+1):][:count]
	data, versions := make([]byte, count*block), make([]int, count)
	if !d.call(ctx, "large read", cells[0], func(ctx context.Context) error { return d.device.ReadAt(ctx, data, cells[0].offset) }) {
		return
	}
	for i, c := range cells {
		floor, issued := c.bounds()
		d.judge(c, floor, data[i*block:][:block])
		versions[i] = issued + 1
		c.raise(0, versions[i])
		copy(data[i*block:], c.content(versions[i]))
	}
	if d.call(ctx, "large write", cells[0], func(ctx context.Context) error { return d.device.WriteAt(ctx, data, cells[0].offset) }) {
		for i, c := range cells {
			c.raise(versions[i], 0)
		}
	}
}

// pick favours the first few cells, so that reads meet writes in flight.
func (d *disk) pick(draw *rand.Rand, writer int) *cell {
	rows := len(d.cells) / writers
	if draw.IntN(2) == 0 {
		rows = 2
	}
	return d.cells[draw.IntN(rows)*writers+writer]
}

// sweep compares the whole disk, once nothing writes it.
func (d *disk) sweep(ctx context.Context) error {
	got := make([]byte, diskBytes)
	if err := d.device.ReadAt(ctx, got, 0); err != nil {
		return err
	}
	for _, c := range slices.Concat(d.cells, d.stretch) {
		floor, _ := c.bounds()
		d.judge(c, floor, got[c.offset:][:c.size])
		copy(got[c.offset:], c.content(0))
	}
	if !bytes.Equal(got, baseImage()) {
		d.broken("disk", "%s has changed where nobody wrote", d.cells[0].desktop)
	}
	return nil
}
