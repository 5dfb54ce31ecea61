package receive

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	feedBlocks = 512
	packChunk  = 64
)

// tree returns what the copy holds. Once the memory is loaded, that is what the held process has.
func (in *intake) tree(v protocol.Volume) (tree *hashtree.Tree) {
	switch {
	case v == protocol.Disk:
		tree = hashtree.New(page.Count(in.hello.Spec.DiskBytes))
		in.Site.Do(func() { tree = in.overlay.Tree() })
		return tree
	case in.loader.Guest() != nil:
		return in.loader.Guest().Tree()
	}
	return in.stored().Tree()
}

// take applies steps in order, whichever way each comes first. A step from the stream comes with the borrowed frame that it lies in.
func (in *intake) take(ctx context.Context, st protocol.Step, frame []byte) error {
	if err := in.errIfBeyondDisk(st); err != nil {
		return err
	}
	in.stepped.Store(true)
	in.steps.add(st)
	for st, ok := in.steps.next(); ok; st, ok = in.steps.next() { // the first, if there is any, is the one that has come
		var err error
		if st.Urgent || st.Load || st.Seal != nil || st.Checkpoint != nil || in.arrived || in.outrunsProcess(st) {
			err = in.applyAlone(ctx, st)
		} else {
			err = in.applyBeside(ctx, st, frame)
		}
		if frame = nil; err != nil {
			return err
		}
	}
	return nil
}

// applyBeside starts to apply a step that has only pages, beside those before it.
func (in *intake) applyBeside(ctx context.Context, st protocol.Step, frame []byte) (err error) {
	outlines := make([]codec.Outline, len(st.Batches))
	for i, b := range st.Batches {
		if outlines[i], err = codec.OutlineOf(b.Data, in.pages(b.Volume)); err != nil {
			return err
		}
	}
	leave, err := in.pipeline.enter(ctx, in.spare)
	if err != nil {
		return err
	}
	var batches sync.WaitGroup
	expect := sync.OnceFunc(func() { in.expect(st, outlines) })
	for i, b := range st.Batches {
		f := in.pipeline.flights.add(b.Volume, outlines[i])
		batches.Go(func() {
			defer f.land()
			expect()
			keep, err := in.applyBatch(ctx, b, f, false)
			keep()
			in.pipeline.fail(err)
		})
	}
	before, answered := in.pipeline.answered, make(chan struct{})
	in.pipeline.answered = answered
	awaited := in.awaited()
	in.workers.Go(func() {
		defer close(answered)
		piece := pace.BeginFor(awaited)
		in.effort.begin()
		batches.Wait()
		in.effort.rest()
		page.Return(frame)
		in.workers.Go(func() {
			piece.End()
			leave()
		})
		if <-before; ctx.Err() == nil {
			in.pipeline.fail(in.write(protocol.Applied{Seq: st.Seq}))
		}
	})
	return nil
}

// applyBatch changes the replicas or the held process. Even after an error, the caller must then call keep, which changes the standby's memory.
func (in *intake) applyBatch(ctx context.Context, b protocol.Batch, f *flight, urgent bool) (keep func(), err error) {
	pages, blocks, err := in.decode(ctx, b, f)
	if f.clear(); err != nil {
		return func() {}, err
	}
	if b.Volume == protocol.Disk {
		return func() {}, in.feed(ctx, pages, blocks, urgent)
	}
	if guest := in.loader.Guest(); guest != nil {
		err = guest.FillHashed(pages.Numbers, pages.Hashes, pages.Content)
	}
	return func() {
		switch {
		case in.local:
		case blocks != nil:
			in.standby.PutPacked(blocks, time.Now())
		default:
			in.standby.Put(pages.Numbers, pages.Hashes, pages.Content, time.Now())
		}
		page.Return(pages.Content)
	}, err
}

func (in *intake) pages(v protocol.Volume) int {
	if v == protocol.Disk {
		return page.Count(in.hello.Spec.DiskBytes)
	}
	return page.Count(in.hello.Spec.MemoryBytes)
}

// decode also returns the blocks of a batch that has come as it is stored.
func (in *intake) decode(ctx context.Context, b protocol.Batch, f *flight) (codec.Batch, []store.Block, error) {
	if codec.IsStored(b.Data) {
		return codec.DecodeStored(b.Data, in.pages(b.Volume))
	}
	pages, err := codec.Decode(b.Data, in.pages(b.Volume), inTurn{held{ctx, in, b.Volume}, f})
	return pages, nil, err
}

// applyAlone applies any step, once those before it have been.
func (in *intake) applyAlone(ctx context.Context, st protocol.Step) error {
	if in.arrived {
		return errors.New("a step came after the desktop had arrived")
	}
	if st.Hush {
		in.endHush()
		in.endHush = pace.Hush()
	}
	if err := in.pipeline.drain(ctx); err != nil {
		return err
	}
	if st.Urgent || st.Seal != nil {
		defer pace.Urgent()()
	} else {
		if len(st.Batches) > 0 && !in.local {
			if err := in.awaitRoom(ctx); err != nil {
				return err
			}
		}
		defer pace.BeginFor(in.awaited() || st.Load && !in.hello.Ahead).End()
	}
	if st.Load {
		in.load()
	}
	if in.outrunsProcess(st) {
		if err := in.awaitLoad(ctx); err != nil {
			return err
		}
	}
	took := move.StartLaps()
	var late []func() // for the standby, which the freeze does not wait for
	for _, b := range st.Batches {
		f := in.pipeline.flights.add(b.Volume, codec.Outline{}) // no other is in flight
		keep, err := in.applyBatch(ctx, b, f, st.Urgent)
		if in.loader.Guest() == nil {
			keep()
		} else {
			late = append(late, keep)
		}
		f.land()
		if took.Lap("write"); err != nil {
			return err
		}
	}
	if st.Checkpoint != nil {
		if err := in.checkpoint(ctx, st); err != nil {
			return err
		}
	}
	var settled <-chan bool
	var err error
	if st.Seal != nil {
		settled, err = in.seal(ctx, *st.Seal)
		took.Lap("verify")
		in.Log.Debug("applied the last delta", "desktop", in.name, "epoch", st.Seal.Epoch, "took", took)
	}
	err = errors.Join(err, in.write(protocol.Applied{Seq: st.Seq}))
	for _, keep := range late {
		keep()
	}
	if settled != nil {
		in.settle(settled)
		in.endHush()
	}
	if err != nil {
		return err
	}
	return in.reload(ctx)
}

// feed writes pages to the overlay's three replicas, as the given blocks if there are any. A slow peer's share may outlast the call.
func (in *intake) feed(ctx context.Context, pages codec.Batch, blocks []store.Block, urgent bool) error {
	if blocks != nil {
		page.Return(pages.Content)
		detach(blocks)
	} else {
		blocks = make([]store.Block, len(pages.Numbers))
		_ = parallel.Chunks(len(blocks), packChunk, func(from, to int) error {
			for i := from; i < to; i++ {
				blocks[i] = store.Pack(pages.Numbers[i], pages.Hashes[i], page.At(pages.Content, i))
			}
			return nil
		})
	}
	if !urgent && len(blocks) > packChunk {
		var size int64
		for _, b := range blocks {
			size = min(size+int64(len(b.Data)), feedBlocks*page.Size)
		}
		if err := in.feeds.Acquire(ctx, size); err != nil {
			return context.Cause(ctx)
		}
		defer in.feeds.Release(size)
	}
	defer in.effort.suspend()() // a disk that hangs is not waited for
	for part := range slices.Chunk(blocks, feedBlocks) {
		if err := in.Site.Wait(ctx, func(done func(error)) { in.Site.Agent.Feed(in.name, in.term, part, done) }); err != nil {
			return err
		}
	}
	return nil
}

// detach gives blocks their own copy of their data.
func detach(blocks []store.Block) {
	parts := make([][]byte, len(blocks))
	for i, b := range blocks {
		parts[i] = b.Data
	}
	joined := bytes.Join(parts, nil)
	for i, part := range parts {
		blocks[i].Data, joined = joined[:len(part):len(part)], joined[len(part):]
	}
}

// seal gives the image to the agent. Unless the channel is nil, nothing may change until it says whether the desktop has moved.
func (in *intake) seal(ctx context.Context, s protocol.Seal) (settled <-chan bool, err error) {
	result := make(chan bool, 1)
	image := &site.Image{Report: s.Report}
	left := protocol.Trees{protocol.Disk: in.tree(protocol.Disk)}
	sums := ledger.Checksums{Disk: left[protocol.Disk].Root()}
	if in.local { // the agent waits for the replicas to reach the source's root
		sums.Disk = s.Report.Source.Disk
	}
	if guest := in.loader.Guest(); guest != nil {
		left[protocol.Memory] = guest.Tree()
		image.Machine, sums.Memory = guest, left[protocol.Memory].Root()
	} else if in.bringsSave() { // the ledger has opened the attempt only if two nodes have that
		left[protocol.Memory] = in.standby.Tree()
		sums.Memory = in.Site.Record(in.name).Bed.Root
	}
	if image.Report.Destination = sums; sums == s.Report.Source {
		if err := in.restore(ctx, image); err != nil {
			return nil, err
		}
	}
	image.Settled = func(moved bool) {
		if moved && !in.local {
			in.overlay.Store().KeepFormer(left[protocol.Disk].Clone())
			in.arrivals(in.name, s.Epoch, in.from, left, in.hello.Keepers)
		}
		result <- moved
	}
	err = errors.New("the node is shutting down")
	in.Site.Do(func() { err = in.Site.Agent.Verified(in.name, s.Epoch, image) })
	switch {
	case err == nil:
		return result, nil
	case errors.Is(err, site.ErrChecksum): // the next session starts from the standby, and compares it afresh
		return nil, err
	}
	return nil, nil // the attempt was over, and the sender makes another
}

// settle waits for an attempt's verdict, whatever becomes of the stream.
func (in *intake) settle(verdict <-chan bool) {
	select {
	case in.arrived = <-verdict:
	case <-in.Site.Stopped():
		in.arrived = true // or it may yet, under the next daemon
	}
	if in.arrived {
		if guest := in.loader.Guest(); guest != nil && !in.local {
			if tree := guest.Tree(); tree != nil {
				in.standby.Share(tree)
			}
		}
		in.loader = nil
		in.release()
		in.release = nil
	}
}
