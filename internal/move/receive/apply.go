package receive

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	return in.standby.Tree()
}

// take applies steps in order, whichever way each comes first.
func (in *intake) take(ctx context.Context, st protocol.Step) error {
	in.stepped.Store(true)
	in.steps.add(st)
	for st, ok := in.steps.next(); ok; st, ok = in.steps.next() {
		if err := in.apply(ctx, st); err != nil {
			return err
		}
	}
	return nil
}

func (in *intake) apply(ctx context.Context, st protocol.Step) error {
	if in.arrived {
		return errors.New("a step came after the desktop had arrived")
	}
	if st.Urgent || st.Seal != nil {
		defer pace.Urgent()()
	} else {
		if len(st.Batches) > 0 && !in.local {
			if err := in.awaitRoom(ctx); err != nil {
				return err
			}
		}
		defer pace.Begin().End()
	}
	if st.Load {
		in.load()
	}
	took := move.StartLaps()
	var borrowed [][]byte
	defer func() {
		for _, buf := range borrowed {
			page.Return(buf)
		}
	}()
	var late []codec.Batch // for the standby, which the freeze does not wait for
	for _, b := range st.Batches {
		size := in.hello.Spec.MemoryBytes
		if b.Volume == protocol.Disk {
			size = in.hello.Spec.DiskBytes
		}
		pages, err := codec.Decode(b.Data, page.Count(size), held{ctx, in, b.Volume})
		took.Lap("decode")
		switch guest := in.loader.Guest(); {
		case err != nil:
		case b.Volume == protocol.Disk:
			err = in.feed(ctx, pages, st.Urgent)
		case guest != nil:
			err, late, borrowed = guest.FillHashed(pages.Numbers, pages.Hashes, pages.Content), append(late, pages), append(borrowed, pages.Content)
		default:
			borrowed = append(borrowed, pages.Content)
			in.standby.Put(pages.Numbers, pages.Hashes, pages.Content)
		}
		if took.Lap("write"); err != nil {
			return err
		}
	}
	if st.Checkpoint != nil {
		in.Site.Do(func() { in.Site.Agent.KeepCheckpoint(in.name, in.term, *st.Checkpoint) })
	}
	var settled <-chan bool
	var err error
	if st.Seal != nil {
		settled, err = in.seal(ctx, *st.Seal)
		took.Lap("verify")
		in.Log.Debug("applied the last delta", "desktop", in.name, "epoch", st.Seal.Epoch, "took", took)
	}
	err = errors.Join(err, in.write(protocol.Applied{Seq: st.Seq}))
	for _, pages := range late {
		in.standby.Put(pages.Numbers, pages.Hashes, pages.Content)
	}
	if settled != nil {
		in.settle(settled)
	}
	if err != nil {
		return err
	}
	return in.reload(ctx)
}

// feed writes blocks to the overlay's three replicas.
func (in *intake) feed(ctx context.Context, pages codec.Batch, urgent bool) error {
	blocks := make([]store.Block, len(pages.Numbers))
	_ = parallel.Chunks(len(blocks), packChunk, func(from, to int) error {
		for i := from; i < to; i++ {
			blocks[i] = store.Pack(pages.Numbers[i], pages.Hashes[i], page.At(pages.Content, i))
		}
		return nil
	})
	if !urgent && len(blocks) > packChunk {
		in.feeds <- struct{}{}
		defer func() { <-in.feeds }()
	}
	in.effort.rest() // a disk that hangs is not waited for
	defer in.effort.begin()
	for part := range slices.Chunk(blocks, feedBlocks) {
		if err := in.Site.Wait(ctx, func(done func(error)) { in.Site.Agent.Feed(in.name, in.term, part, done) }); err != nil {
			return err
		}
	}
	return nil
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
	}
	if image.Report.Destination = sums; sums == s.Report.Source {
		if err := in.restore(ctx, image); err != nil {
			return nil, err
		}
	}
	image.Settled = func(moved bool) {
		if moved && !in.local {
			in.arrivals(in.name, s.Epoch, in.from, left)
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
		in.loader = nil
		in.release()
		in.release = nil
	}
}

// held gives the decoder what the copy held before a batch.
type held struct {
	ctx    context.Context
	in     *intake
	volume protocol.Volume
}

func (h held) Old(n page.Number, dst []byte) error {
	return h.Read(codec.Ref{Source: protocol.SourceOf(h.volume), Number: n}, dst)
}

func (h held) Read(ref codec.Ref, dst []byte) error {
	in := h.in
	size := in.hello.Spec.DiskBytes
	if ref.Source == codec.Memory {
		size = in.hello.Spec.MemoryBytes
	}
	switch guest := in.loader.Guest(); {
	case ref.Number.Offset() >= size:
		return fmt.Errorf("page %d is past the end", ref.Number)
	case ref.Source == codec.Memory && guest != nil:
		return guest.Memory().Peek(ref.Number, dst)
	case ref.Source == codec.Memory:
		in.standby.Read([]page.Number{ref.Number}, func(int) []byte { return dst })
		return nil
	case ref.Source == codec.Disk:
		var hashes []page.Hash
		err := in.Site.ReadReplica(h.ctx, in.overlay, func(s *store.Store) (err error) {
			hashes, err = s.Read(ref.Number, dst)
			return err
		})
		if err != nil || hashes[0] != page.Absent {
			return err
		}
	}
	return in.image.Read(ref.Number, dst)
}
