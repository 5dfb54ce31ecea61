package disk

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// borrowAfter is far more than a busy disk takes, whose peers are likely to be as busy.
	borrowAfter = 2 * time.Second

	borrowBlocks = 64 // at once
)

// read borrows from the site's other nodes what this node's disk does not give, since a desktop cannot be moved while it waits for a read.
// Nothing can end a read that is stuck in the kernel, so that has a goroutine and a buffer of its own, and may outlast the call.
func (d *Disk) read(ctx context.Context, first page.Number, buf []byte) error {
	r, err := d.replica(ctx)
	if err != nil {
		return err
	}
	if d.stuck.Load() > 0 && d.borrow(ctx, r, first, buf) == nil {
		return nil
	}
	own, ended := page.Borrow(len(buf)/page.Size), make(chan error, 1)
	go func() {
		late := time.AfterFunc(borrowAfter, func() { d.stuck.Add(1) })
		err := d.readOwn(ctx, r, first, own)
		if !late.Stop() {
			d.stuck.Add(-1)
		}
		ended <- err
	}()
	for {
		select {
		case err := <-ended:
			if err == nil { // or else own may hold another desktop's pages
				copy(buf, own)
			}
			page.Return(own)
			return err
		case <-time.After(borrowAfter):
		}
		if _, err := d.replica(ctx); err != nil {
			return err
		}
		if d.borrow(ctx, r, first, buf) == nil {
			return nil
		}
	}
}

func (d *Disk) borrow(ctx context.Context, r *replica.Replica, first page.Number, buf []byte) error {
	for part := range slices.Chunk(buf, borrowBlocks*page.Size) {
		from, count := first, len(part)/page.Size
		blocks, err := loop.Await(ctx, d.site.Real, func(done func([]store.Block, error)) { r.Borrow(from, count, done) })
		if err == nil && slices.ContainsFunc(blocks, func(b store.Block) bool { return b.Hash == page.Absent }) {
			err = d.depot.Borrow(ctx, d.spec.Layers, from, part)
		}
		for i, b := range blocks {
			if b.Hash != page.Absent {
				err = errors.Join(err, b.Unpack(page.At(part, i)))
			}
		}
		if err != nil {
			return err
		}
		first += borrowBlocks
	}
	return nil
}
