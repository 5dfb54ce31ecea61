package precopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	feedBlocks = 512
	packChunk  = 64
)

// tree returns what the copy holds. Once the memory is loaded, that is what the held process has.
func (in *intake) tree(v volume) (tree *hashtree.Tree) {
	switch {
	case v == disk:
		tree = hashtree.New(page.Count(in.hello.Spec.DiskBytes))
		in.Site.Do(func() { tree = in.overlay.Tree() })
		return tree
	case in.loader.guest() != nil:
		return in.loader.guest().Tree()
	}
	return in.standby.Tree()
}

// take applies steps in order, whichever way each comes first.
func (in *intake) take(ctx context.Context, st step) error {
	in.steps.add(st)
	for st, ok := in.steps.next(); ok; st, ok = in.steps.next() {
		if err := in.apply(ctx, st); err != nil {
			return err
		}
	}
	return nil
}

func (in *intake) apply(ctx context.Context, st step) error {
	if in.arrived {
		return errors.New("a step came after the desktop had arrived")
	}
	if st.Load {
		in.load()
	}
	took := &laps{last: time.Now()}
	var borrowed [][]byte
	defer func() {
		for _, buf := range borrowed {
			page.Return(buf)
		}
	}()
	var late []codec.Batch // for the standby, which the freeze does not wait for
	for _, b := range st.Batches {
		size := in.hello.Spec.MemoryBytes
		if b.Volume == disk {
			size = in.hello.Spec.DiskBytes
		}
		pages, err := codec.Decode(b.Data, page.Count(size), held{ctx, in, b.Volume})
		took.lap("decode")
		switch guest := in.loader.guest(); {
		case err != nil:
		case b.Volume == disk:
			err = in.feed(ctx, pages, st.Urgent)
		case guest != nil:
			err, late, borrowed = guest.Fill(pages.Numbers, pages.Content), append(late, pages), append(borrowed, pages.Content)
		default:
			borrowed = append(borrowed, pages.Content)
			in.standby.Put(pages.Numbers, pages.Hashes, pages.Content)
		}
		if took.lap("write"); err != nil {
			return err
		}
	}
	var settled <-chan bool
	var err error
	if st.Seal != nil {
		settled, err = in.seal(ctx, *st.Seal)
		took.lap("verify")
		in.Log.Debug("applied the last delta", "desktop", in.name, "epoch", st.Seal.Epoch, "took", took)
	}
	err = errors.Join(err, in.write(applied{st.Seq}))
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
	for part := range slices.Chunk(blocks, feedBlocks) {
		if err := in.Site.Wait(ctx, func(done func(error)) { in.Site.Agent.Feed(in.name, in.term, part, done) }); err != nil {
			return err
		}
	}
	return nil
}

// seal gives the image to the agent. Unless the channel is nil, nothing may change until it says whether the desktop has moved.
func (in *intake) seal(ctx context.Context, s seal) (settled <-chan bool, err error) {
	result := make(chan bool, 1)
	image := &site.Image{Report: s.Report}
	left := trees{disk: in.tree(disk)}
	sums := ledger.Checksums{Disk: left[disk].Root()}
	if in.local { // the agent waits for the replicas to reach the source's root
		sums.Disk = s.Report.Source.Disk
	}
	if guest := in.loader.guest(); guest != nil {
		left[memory] = guest.Tree()
		image.Machine, sums.Memory = guest, left[memory].Root()
	}
	if image.Report.Destination = sums; sums == s.Report.Source {
		if err := in.restore(ctx); err != nil {
			return nil, err
		}
	}
	image.Settled = func(moved bool) {
		if moved && !in.local {
			in.mover.arrived(in.name, s.Epoch, in.from, left)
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
	volume volume
}

func (h held) Old(n page.Number, dst []byte) error {
	return h.Read(codec.Ref{Source: sourceOf(h.volume), Number: n}, dst)
}

func sourceOf(v volume) codec.Source {
	if v == disk {
		return codec.Disk
	}
	return codec.Memory
}

func (h held) Read(ref codec.Ref, dst []byte) error {
	in := h.in
	size := in.hello.Spec.DiskBytes
	if ref.Source == codec.Memory {
		size = in.hello.Spec.MemoryBytes
	}
	switch guest := in.loader.guest(); {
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
