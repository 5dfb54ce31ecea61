// Package disk is a desktop's disk as a block device: its replicated overlay on top of its image.
//
// The overlay holds only blocks that differ from the image's, so equal disks have equal hash trees,
// and trimming what the image leaves empty takes no space.
package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	maxWrite   = 512  // blocks with data in one commit
	maxZeros   = 8192 // blocks without
	partBlocks = 64   // with data, in one replicated write

	// maxUnacked is the most bytes that wait for an acknowledgement. It keeps a deep queue from
	// looking like a peer that has fallen behind, and is all that a freeze can have to drain.
	maxUnacked = replica.MaxBacklog / 4

	// alone is the most bytes that a disk may be writing without waiting for other disks' bursts.
	alone = 256 << 10

	retryImage = time.Second
)

// A Disk is an nbd.Device. Once its epoch is over, requests fail with nbd.ErrDisconnect.
type Disk struct {
	site  *site.Handle
	depot *depot.Depot
	name  string
	spec  ledger.Spec
	image *image.Image
	user  User
	locks rangeLock
	room  *semaphore.Weighted // of maxUnacked

	writing atomic.Int64 // the bytes that have room
	stuck   atomic.Int32 // reads of this node's disk that have outlasted borrowAfter
}

// A User is who a disk is opened for.
type User struct {
	// Epoch returns the epoch in which a request is made.
	Epoch func() cluster.Epoch

	// Guest is true for the desktop's own process, which may read the disk it left behind until it ends.
	Guest bool

	// Retries is true for a guest that makes a failed write again. QEMU would report it, and puts slow ones off by itself.
	Retries bool

	// Saw, if set, is called on the loop before a read or a write is answered.
	Saw func(ledger.Bookmark)
}

// Open returns the disk of a desktop that this node runs or is about to.
func Open(ctx context.Context, h *site.Handle, layers *depot.Depot, record *ledger.Desktop, user User) (*Disk, error) {
	img, err := layers.Usable(ctx, record.Spec.Layers)
	if err != nil {
		return nil, err
	}
	return newDisk(h, layers, record, img, user), nil
}

func newDisk(h *site.Handle, layers *depot.Depot, record *ledger.Desktop, img *image.Image, user User) *Disk {
	return &Disk{site: h, depot: layers, name: record.Name, spec: record.Spec, image: img, user: user, room: semaphore.NewWeighted(maxUnacked)}
}

// Size implements nbd.Device.
func (d *Disk) Size() int64 { return d.spec.DiskBytes }

// ReadAt implements nbd.Device. It waits for overlapping writes, so it shows none that could yet be lost.
func (d *Disk) ReadAt(ctx context.Context, p []byte, off int64) error {
	s := spanOf(off, int64(len(p)))
	defer d.locks.lock(s, false)()
	if s.bytes() == len(p) {
		return d.read(ctx, s.first, p)
	}
	buf := make([]byte, s.bytes())
	err := d.read(ctx, s.first, buf)
	copy(p, buf[off%page.Size:])
	return err
}

// WriteAt implements nbd.Device.
func (d *Disk) WriteAt(ctx context.Context, p []byte, off int64) error {
	s := spanOf(off, int64(len(p)))
	defer d.locks.lock(s, true)()
	if s.bytes() == len(p) {
		return d.write(ctx, s.first, p)
	}
	buf := make([]byte, s.bytes())
	if err := d.read(ctx, s.first, buf); err != nil {
		return err
	}
	copy(buf[off%page.Size:], p)
	return d.write(ctx, s.first, buf)
}

// Zero implements nbd.Device.
func (d *Disk) Zero(ctx context.Context, off, length int64) error {
	head := min(-off&(page.Size-1), length)
	tail := (length - head) % page.Size
	for _, edge := range [][2]int64{{off, head}, {off + length - tail, tail}} {
		if edge[1] > 0 {
			if err := d.WriteAt(ctx, make([]byte, edge[1]), edge[0]); err != nil {
				return err
			}
		}
	}
	s := spanOf(off+head, length-head-tail)
	defer d.locks.lock(s, true)()
	r, err := d.readable(ctx, false) // which waits and fails as a write does, so a range that is zeros already needs no commit
	if err != nil {
		return err
	}
	var blocks []store.Block
	flush := func() error {
		if len(blocks) == 0 {
			return nil
		}
		defer func() { blocks = nil }()
		return d.commit(len(blocks), maxZeros, func(from, to int) []store.Block { return blocks[from:to] })
	}
	for n := range union(s, d.image.Next, r.Store().Next) { // any other block is a hole already
		if b := d.block(n, page.Zero, nil); b.Hash != r.Store().Hash(n) {
			blocks = append(blocks, b)
		}
		if len(blocks) == maxZeros {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}

// union yields, in order, the blocks of a span that either of two sparse maps holds. Each function finds its first at or after a block.
func union(s span, a, b func(page.Number) (page.Number, bool)) iter.Seq[page.Number] {
	return func(yield func(page.Number) bool) {
		after := func(next func(page.Number) (page.Number, bool), from page.Number) int64 {
			if n, ok := next(from); ok {
				return int64(n)
			}
			return s.end()
		}
		for inA, inB := after(a, s.first), after(b, s.first); min(inA, inB) < s.end(); {
			n := min(inA, inB)
			if !yield(page.Number(n)) {
				return
			}
			if n == inA {
				inA = after(a, page.Number(n+1))
			}
			if n == inB {
				inB = after(b, page.Number(n+1))
			}
		}
	}
}

func (d *Disk) block(n page.Number, h page.Hash, content []byte) store.Block {
	switch h {
	case d.image.Hash(n):
		return store.Block{Number: n, Hash: page.Absent}
	case page.Zero:
		return store.Block{Number: n, Hash: page.Zero}
	}
	return store.Pack(n, h, content)
}

func (d *Disk) write(ctx context.Context, first page.Number, buf []byte) error {
	for part := range slices.Chunk(buf, maxWrite*page.Size) {
		if err := d.writeSome(ctx, first, part); err != nil {
			return err
		}
		first += maxWrite
	}
	return nil
}

func (d *Disk) writeSome(ctx context.Context, first page.Number, buf []byte) error {
	if err := d.site.AwaitRoom(ctx, d.name, d.user.Epoch(), len(buf), d.user.Retries); err != nil {
		return err
	}
	if err := d.room.Acquire(ctx, int64(len(buf))); err != nil {
		return err
	}
	defer d.room.Release(int64(len(buf)))
	defer d.writing.Add(-int64(len(buf)))
	if d.writing.Add(int64(len(buf))) > alone {
		leave, err := pace.Bursts.Enter(ctx, int64(len(buf)))
		if err != nil {
			return err
		}
		defer leave()
	}
	return d.commit(len(buf)/page.Size, partBlocks, func(from, to int) []store.Block {
		blocks := make([]store.Block, 0, to-from)
		for i := from; i < to; i++ {
			blocks = append(blocks, d.block(first+page.Number(i), page.Sum(page.At(buf, i)), page.At(buf, i)))
		}
		detach(blocks)
		return blocks
	})
}

// detach copies the blocks that were not compressed out of the request's buffer. A slow peer is sent them after it is gone.
func detach(blocks []store.Block) {
	var raw [][]byte
	for _, b := range blocks {
		if len(b.Data) == page.Size {
			raw = append(raw, b.Data)
		}
	}
	copies := bytes.Join(raw, nil)
	for i, b := range blocks {
		if len(b.Data) == page.Size {
			blocks[i].Data, copies = page.At(copies, 0), copies[page.Size:]
		}
	}
}

// commit writes count blocks in parts of the given size, each as soon as it is made, so that hashing, sending and storing
// overlap. It cannot be cancelled, since the range must stay locked until every part is acknowledged or never can be.
func (d *Disk) commit(count, size int, part func(from, to int) []store.Block) (err error) {
	epoch, parts := d.user.Epoch(), max((count+size-1)/size, 1)
	if parts == 1 {
		defer func(began time.Time) { pace.Writes.Waited(time.Since(began)) }(time.Now())
	}
	unsent, answers := parts, make(chan error, parts)
	_ = parallel.Chunks(count, size, func(from, to int) error {
		blocks := part(from, to)
		d.site.Do(func() {
			unsent--
			d.site.Agent.Write(d.name, epoch, blocks, unsent > 0, func(err error) {
				if err == nil {
					d.bookmark()
				}
				answers <- err
			})
		})
		return nil
	})
	for range parts {
		select {
		case answer := <-answers:
			err = cmp.Or(err, answer)
		case <-d.site.Stopped():
			return disconnect(loop.ErrStopped)
		}
	}
	return disconnect(err)
}

func (d *Disk) replica(ctx context.Context) (*replica.Replica, error) {
	return d.readable(ctx, d.user.Guest)
}

func (d *Disk) readable(ctx context.Context, retiring bool) (*replica.Replica, error) {
	epoch := d.user.Epoch()
	r, err := loop.Await(ctx, d.site.Real, func(done func(*replica.Replica, error)) {
		d.site.Agent.Readable(d.name, epoch, retiring, func(r *replica.Replica, err error) {
			if err == nil {
				d.bookmark()
			}
			done(r, err)
		})
	})
	return r, disconnect(err)
}

// bookmark is called on the loop.
func (d *Disk) bookmark() {
	if d.user.Saw == nil {
		return
	}
	if b := d.site.Agent.Acknowledged(d.name); b.Branch != 0 {
		d.user.Saw(b)
	}
}

func (d *Disk) readOwn(ctx context.Context, r *replica.Replica, first page.Number, buf []byte) error {
	var hashes []page.Hash
	err := d.site.ReadReplica(ctx, r, func(s *store.Store) (err error) {
		hashes, err = s.Read(first, buf)
		return err
	})
	if err != nil {
		return disconnect(err)
	}
	for from := 0; from < len(hashes); from++ {
		to := from
		for to < len(hashes) && hashes[to] == page.Absent {
			to++
		}
		if to > from {
			if err := d.awaitImage(ctx, r, first+page.Number(from), buf[from*page.Size:to*page.Size]); err != nil {
				return err
			}
			from = to
		}
	}
	return nil
}

// awaitImage is readImage for a desktop. If another node has the blocks and this node cannot keep them, it waits as for a disk that hangs.
func (d *Disk) awaitImage(ctx context.Context, r *replica.Replica, first page.Number, buf []byte) error {
	ended := r.Reading()
	err := d.image.Read(first, buf)
	if ended(); err == nil {
		return nil
	}
	err = d.readImage(ctx, first, buf) // whose fetch may take long on a sound disk
	defer r.Reading()()
	for {
		if _, missing := errors.AsType[*image.MissingError](err); err == nil || missing || clock.Sleep(ctx, retryImage) != nil {
			return err
		}
		if _, err := d.replica(ctx); err != nil {
			return err
		}
		err = d.readImage(ctx, first, buf)
	}
}

func (d *Disk) readImage(ctx context.Context, first page.Number, buf []byte) error {
	err := d.image.Read(first, buf)
	if _, corrupt := errors.AsType[*image.CorruptError](err); !corrupt {
		return err
	}
	if _, err := d.depot.Image(ctx, d.spec.Layers); err != nil {
		return err
	}
	return d.image.Read(first, buf)
}

// disconnect marks the errors after which a request should be made again, of whichever daemon then owns the disk.
func disconnect(err error) error {
	if errors.Is(err, replica.ErrFenced) || errors.Is(err, loop.ErrStopped) || errors.Is(err, store.ErrClosed) {
		return fmt.Errorf("%w: %w", nbd.ErrDisconnect, err)
	}
	return err
}
