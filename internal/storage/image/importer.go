package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const batchBlocks = 256

var errImportOver = errors.New("the import has ended")

// An Importer makes a layer from the content of a whole disk, in which whatever is
// not written is zeros. The layer keeps the blocks that differ from the parent image.
// One goroutine at a time may use it, and must end with Commit or Abort.
type Importer struct {
	library *Library
	parent  []page.Hash
	beneath *Image // empty under a base layer
	size    int64
	file    *os.File // nil once the import has ended

	next    int64  // the least offset that Write accepts
	filling *batch // may be nil

	// Batches are hashed at once and stored in turn: each waits for the one before.
	workers errgroup.Group
	stored  chan struct{} // closed once the last batch has had its turn
	failed  context.Context
	fail    context.CancelCauseFunc

	// These belong to the batch whose turn it is.
	writer  *layer.Writer
	covered page.Number // the blocks before it are settled
}

// A batch is some ascending blocks, none of them zeros.
type batch struct {
	count   int
	numbers [batchBlocks]page.Number
	hashes  [batchBlocks]page.Hash
	data    [batchBlocks * page.Size]byte
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// Import starts a layer for a disk of size bytes, rounded up to whole blocks,
// on top of the parent layers if there are any.
func (l *Library) Import(size int64, parent []page.Hash) (*Importer, error) {
	if err := layer.CheckSize(size); err != nil {
		return nil, err
	}
	pages := page.Count(size)
	m := &Importer{library: l, parent: slices.Clone(parent), beneath: &Image{}, size: int64(pages) * page.Size}
	var err error
	top := page.Absent
	if len(parent) > 0 {
		top = parent[len(parent)-1]
		if m.beneath, err = l.Open(parent); err != nil {
			return nil, err
		}
	}
	if m.size < m.beneath.Size() {
		return nil, fmt.Errorf("an image of %d bytes is smaller than its parent, of %d", size, m.beneath.Size())
	}
	if m.file, err = os.CreateTemp(l.dir, importPrefix); err != nil {
		return nil, err
	}
	m.writer = layer.NewWriter(&steadyWriter{file: m.file, sync: l.sync, room: l.room}, pages, top)
	m.workers.SetLimit(min(runtime.GOMAXPROCS(0), 8) + 1)
	m.failed, m.fail = context.WithCancelCause(context.Background())
	m.stored = make(chan struct{})
	close(m.stored)
	return m, nil
}

// Write copies in data at offset, a multiple of page.Size that is past all earlier
// writes. A last, partial block is filled up with zeros. A failure to store the
// data shows in a later Write or in Commit.
func (m *Importer) Write(offset int64, data []byte) error {
	switch {
	case m.file == nil:
		return errImportOver
	case offset%page.Size != 0:
		return fmt.Errorf("offset %d is not a multiple of %d", offset, page.Size)
	case offset < m.next:
		return fmt.Errorf("offset %d is out of order: the image is written up to %d", offset, m.next)
	case int64(len(data)) > m.size-offset:
		return fmt.Errorf("%d bytes at offset %d do not fit in an image of %d", len(data), offset, m.size)
	}
	m.next = offset
	for block := range slices.Chunk(data, page.Size) {
		m.add(page.Number(m.next/page.Size), block)
		m.next += page.Size
	}
	return context.Cause(m.failed)
}

func (m *Importer) add(n page.Number, content []byte) {
	if m.filling == nil {
		m.filling = batches.Get().(*batch)
		m.filling.count = 0
	}
	b := m.filling
	block := page.At(b.data[:], b.count)
	clear(block[copy(block, content):])
	if page.IsZero(block) {
		return
	}
	b.numbers[b.count] = n
	if b.count++; b.count == batchBlocks {
		m.flush()
	}
}

func (m *Importer) flush() {
	b, turn, stored := m.filling, m.stored, make(chan struct{})
	m.filling, m.stored = nil, stored
	m.workers.Go(func() error {
		defer batches.Put(b)
		defer close(stored)
		for i := range b.count {
			b.hashes[i] = page.Sum(page.At(b.data[:], i))
		}
		<-turn
		if m.failed.Err() == nil {
			if err := m.store(b); err != nil {
				m.fail(err)
			}
		}
		return context.Cause(m.failed)
	})
}

// store adds each run of the batch that differs from the parent.
func (m *Importer) store(b *batch) error {
	differs := func(i int) bool { return m.beneath.Hash(b.numbers[i]) != b.hashes[i] }
	for start, end := 0, 0; start < b.count; start = end {
		if err := m.zeroUpTo(b.numbers[start]); err != nil {
			return err
		}
		keep := differs(start)
		end = start + 1
		for end < b.count && b.numbers[end] == b.numbers[end-1]+1 && differs(end) == keep {
			end++
		}
		m.covered = b.numbers[end-1] + 1
		if keep {
			if err := m.writer.Add(b.numbers[start], b.hashes[start:end], b.data[start*page.Size:end*page.Size]); err != nil {
				return err
			}
		}
	}
	return nil
}

// zeroUpTo hides whatever the parent has between the last block stored and end.
func (m *Importer) zeroUpTo(end page.Number) error {
	for m.covered < end {
		e, err := m.beneath.next(m.covered)
		if err != nil || e.Number >= end {
			return err
		}
		if e.Hash != page.Zero {
			m.writer.AddZero(e.Number)
		}
		m.covered = e.Number + 1
	}
	return nil
}

// Commit makes the layer durable, and returns the parent's layers followed by the
// new one. It replaces any copy that the node had. The import ends, even on error.
func (m *Importer) Commit() ([]page.Hash, error) {
	return m.CommitIf(func(page.Hash) error { return nil })
}

// CommitIf is Commit, but first passes the new layer's name to admit, and keeps nothing if that fails.
func (m *Importer) CommitIf(admit func(page.Hash) error) ([]page.Hash, error) {
	if m.file == nil {
		return nil, errImportOver
	}
	defer m.Abort()
	if m.filling != nil {
		m.flush()
	}
	if err := m.workers.Wait(); err != nil {
		return nil, err
	}
	if err := m.zeroUpTo(layer.End); err != nil {
		return nil, err
	}
	name, err := m.writer.Finish()
	if err != nil {
		return nil, err
	}
	defer m.library.Hold(name)()
	if err := admit(name); err != nil {
		return nil, err
	}
	if err := m.library.publish(m.file, name); err != nil {
		return nil, err
	}
	if _, err := m.library.load(m.library.handle(name), true); err != nil {
		return nil, err
	}
	return append(m.parent, name), nil
}

// Abort ends the import and discards what was written. After Commit it does nothing.
func (m *Importer) Abort() {
	if m.file == nil {
		return
	}
	m.fail(errImportOver)
	_ = m.workers.Wait()
	m.file.Close()
	_ = os.Remove(m.file.Name()) // or else the next OpenLibrary does
	m.file, m.writer = nil, nil
}
