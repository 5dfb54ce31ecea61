package disk

import (
	"context"
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	extentBlocks = 256
	readBlocks   = 64 // of the image at a time, which stay in a core's cache

	// roundBlocks are read from the overlay in one step, and held in memory until they are sent.
	roundBlocks = 8192

	// An export gives up after this many rounds, beyond those that two passes over the overlay take.
	spareRounds = 32
)

// ErrOutrun ends an export that does not catch up with the desktop's writes.
var ErrOutrun = errors.New("writes to its disk faster than the export is received; export it from its own site, or stop it first")

// Export calls write with extents which, written in order over zeros, give the disk as it was at one moment
// during the call: what a power cut would have left then. An extent is valid only until write returns.
//
// It holds up no write. It sends the image, and then rounds of the blocks in which the overlay differs
// from what has been sent, until one round has them all.
func (d *Disk) Export(ctx context.Context, write func(off int64, data []byte) error) error {
	return d.export(ctx, roundBlocks, write)
}

func (d *Disk) export(ctx context.Context, perRound int, write func(off int64, data []byte) error) error {
	r, err := d.replica(ctx)
	if err != nil {
		return err
	}
	out := &extents{write: write, buf: make([]byte, 0, extentBlocks*page.Size)}
	if err := d.exportImage(ctx, out); err != nil {
		return err
	}
	sent := hashtree.New(page.Count(d.Size()))
	for range 2*r.Store().Len()/perRound + spareRounds {
		var blocks []store.Block
		err := d.site.ReadReplica(ctx, r, func(s *store.Store) (err error) {
			blocks, err = s.Changes(sent, perRound)
			return err
		})
		if err != nil {
			return disconnect(err)
		}
		// The blocks are the desktop's only if the epoch had not ended when they were read.
		if _, err := d.replica(ctx); err != nil {
			return err
		}
		for _, b := range blocks {
			if err := d.exportBlock(ctx, out, b); err != nil {
				return err
			}
			sent.Set(b.Number, b.Hash)
		}
		if len(blocks) < perRound {
			return out.flush()
		}
	}
	return ErrOutrun
}

// exportImage leaves out the blocks of zeros.
func (d *Disk) exportImage(ctx context.Context, out *extents) error {
	room, end := make([]byte, readBlocks*page.Size), page.Number(page.Count(d.image.Size()))
	for n, ok := d.image.Next(0); ok && n < end; n, ok = d.image.Next(n) {
		run := room[:min(readBlocks, end-n).Offset()]
		if err := d.readImage(ctx, n, run); err != nil {
			return err
		}
		for block := range slices.Chunk(run, page.Size) {
			if !page.IsZero(block) {
				dst, err := out.add(n)
				if err != nil {
					return err
				}
				copy(dst, block)
			}
			n++
		}
	}
	return nil
}

func (d *Disk) exportBlock(ctx context.Context, out *extents, b store.Block) error {
	dst, err := out.add(b.Number)
	switch {
	case err != nil:
		return err
	case b.Hash == page.Absent:
		return d.readImage(ctx, b.Number, dst)
	}
	return b.Unpack(dst)
}

// extents joins neighbouring blocks.
type extents struct {
	write func(off int64, data []byte) error
	off   int64
	buf   []byte
}

// add returns room for block n, which the caller fills.
func (e *extents) add(n page.Number) ([]byte, error) {
	if n.Offset() != e.off+int64(len(e.buf)) || len(e.buf) == cap(e.buf) {
		if err := e.flush(); err != nil {
			return nil, err
		}
		e.off = n.Offset()
	}
	e.buf = e.buf[:len(e.buf)+page.Size]
	return e.buf[len(e.buf)-page.Size:], nil
}

func (e *extents) flush() error {
	data := e.buf
	if e.buf = e.buf[:0]; len(data) == 0 {
		return nil
	}
	return e.write(e.off, data)
}
