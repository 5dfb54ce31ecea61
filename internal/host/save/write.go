package save

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const draftSuffix = ".draft"

var errEndedProcess = errors.New("the guest's process has ended")

// WriteMachine saves the memory of a guest that is still, trusting no tracker. The save is durable, and has been read back, by its return.
func (s *Store) WriteMachine(ctx context.Context, m *machine.Machine) (Key, error) {
	release, ok := m.Hold()
	if !ok {
		return Key{}, errEndedProcess
	}
	defer release()
	k := Key{Name: m.Config().Desktop, ID: m.Config().DesktopID}
	err := s.write(ctx, m.Memory().Pages(), func(root page.Hash) (Key, error) { k.Root = root; return k, nil }, func(p *packer) error {
		return m.VisitData(page.Number(p.first), p.pages, p.pack)
	})
	return k, err
}

// Write is WriteMachine for pages that are kept elsewhere. It fails unless they make up the memory that k names.
func (s *Store) Write(ctx context.Context, k Key, from Pages) error {
	wanted := &reader{tree: from.Tree().Clone()}
	return s.write(ctx, wanted.tree.Pages(), k.only, func(p *packer) error {
		numbers := wanted.held(p.first / stretchPages)
		room := page.Borrow(len(numbers))
		defer page.Return(room)
		from.Read(numbers, func(i int) []byte { return page.At(room, i) })
		for i, n := range numbers {
			p.pack(n, page.At(room, i))
		}
		return nil
	})
}

func (k Key) only(root page.Hash) (Key, error) {
	if root != k.Root {
		return k, fmt.Errorf("the memory to be saved has the root %s, and not %s", root.Short(), k.Root.Short())
	}
	return k, nil
}

// secure reads this node's copy, and unless all of that is sound, makes a new one from it and the others.
func (s *Store) secure(ctx context.Context, k Key, from []cluster.Node) error {
	err := s.verify(ctx, k, timed(answerWithin, func() (file, error) { return s.local(k) }))
	if err == nil { // its writer may have died between the rename and the sync
		return vfs.OS.SyncDir(s.cfg.Dir)
	}
	r, err := s.openReader(ctx, k, from)
	if err != nil {
		return err
	}
	defer r.close()
	return s.write(ctx, r.tree.Pages(), k.only, func(p *packer) error {
		b := r.fetch(r.held(p.first / stretchPages))
		defer b.free()
		if err := b.check(); err != nil {
			return err
		}
		for _, block := range b.blocks {
			p.add(block)
		}
		return nil
	})
}

// verify reads all of one copy.
func (s *Store) verify(ctx context.Context, k Key, open func() (file, error)) error {
	c := newReplica(s.cfg.Self, k, open)
	r := &reader{copies: []*replica{c}}
	err := r.findTree()
	if c.file != nil {
		defer c.file.Close()
	}
	if err != nil {
		return err
	}
	return eachStretch(ctx, r.tree.Pages(), func(stretch int) error {
		b := r.fetch(r.held(stretch))
		defer b.free()
		return b.check()
	})
}

// eachStretch spreads work that nobody waits for over the spare cores, and stops at its first error.
func eachStretch(ctx context.Context, pages int, do func(stretch int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	return parallel.Chunks(stretchesOf(pages), 1, func(stretch, _ int) error {
		if ctx.Err() == nil {
			defer pace.Begin().End()
			if err := do(stretch); err != nil {
				fail(err)
			}
		}
		return context.Cause(ctx)
	})
}

// A packer gathers the pages of one stretch, ascending.
type packer struct {
	first, pages int
	data         []byte // borrowed
	blocks       []store.Block
	summer       *page.Summer
	room         *[store.PackRoom]byte

	// What pack is given may not last until it has been hashed, so it is copied here first.
	copies []byte
}

// pack takes a page's content.
func (p *packer) pack(n page.Number, content []byte) {
	if page.IsZero(content) {
		return
	}
	kept := page.At(p.copies, len(p.blocks)%page.Lanes)
	copy(kept, content)
	p.add(store.PackIn(p.room, n, page.Hash{1}, kept))
	p.summer.Add(kept, &p.blocks[len(p.blocks)-1].Hash)
}

// add takes a page that has been packed and checked.
func (p *packer) add(b store.Block) {
	p.data = append(p.data, b.Data...)
	b.Data = p.data[len(p.data)-len(b.Data):]
	p.blocks = append(p.blocks, b)
}

// A draft is a save that is being written.
type draft struct {
	*Store
	file  localFile
	end   atomic.Int64
	lists [][]byte // each stretch's part of the table

	unwritten atomic.Int64 // of its claim

	mu   sync.Mutex
	tree *hashtree.Tree
}

// write has fill give it each stretch, and name say what the result is. An error leaves any earlier copy as it was.
func (s *Store) write(ctx context.Context, pages int, name func(root page.Hash) (Key, error), fill func(*packer) error) (err error) {
	d := &draft{Store: s, lists: make([][]byte, stretchesOf(pages)), tree: hashtree.New(pages)}
	if err := d.claim(ctx, pages, fill); err != nil {
		return err
	}
	defer func() { d.spend(d.unwritten.Load()) }()
	f, err := os.CreateTemp(s.cfg.Dir, "*"+draftSuffix)
	if err != nil {
		return err
	}
	defer func() {
		if f.Close(); err != nil {
			_ = os.Remove(f.Name()) // or Open does
		}
		if errors.Is(err, syscall.ENOSPC) {
			err = fmt.Errorf("%w: %w", ErrNoRoom, err)
		}
	}()
	d.file = direct(f)
	d.end.Store(page.Size)
	if err := eachStretch(ctx, pages, func(stretch int) error { return packStretch(stretch, pages, fill, d.writeStretch) }); err != nil {
		return err
	}
	k, err := name(d.tree.Root())
	if err != nil {
		return err
	}
	path, err := s.path(k)
	if err != nil {
		return err
	}
	if err := d.finish(); err != nil {
		return err
	}
	if err := s.verify(ctx, k, func() (file, error) { return d.file, nil }); err != nil {
		return fmt.Errorf("read back the saved memory: %s", err.Error()) // which is not to say that the save is gone
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return vfs.OS.SyncDir(s.cfg.Dir)
}

// packStretch gives use a packer that fill has filled.
func packStretch(stretch, pages int, fill, use func(*packer) error) error {
	const packPages = store.PackRoom / page.Size
	data, scratch, first := page.Borrow(stretchPages), page.Borrow(packPages+page.Lanes), stretch*stretchPages
	defer page.Return(data)
	defer page.Return(scratch)
	p := &packer{
		first: first, pages: min(stretchPages, pages-first), data: data[:0], blocks: make([]store.Block, 0, stretchPages),
		summer: page.NewSummer(), room: (*[store.PackRoom]byte)(scratch), copies: scratch[store.PackRoom:],
	}
	err := fill(p)
	if p.summer.Finish(); err != nil {
		return err
	}
	return use(p)
}

func (d *draft) writeStretch(p *packer) error {
	offset, err := d.append(p.data)
	list := little.AppendUint16(little.AppendUint64(make([]byte, 0, listSize+len(p.blocks)*entrySize), uint64(offset)), uint16(len(p.blocks)))
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range p.blocks {
		list = append(little.AppendUint16(little.AppendUint16(list, uint16(b.Number%stretchPages)), uint16(len(b.Data))), b.Hash[:]...)
		d.tree.Set(b.Number, b.Hash)
	}
	d.lists[p.first/stretchPages] = list
	return err
}

// append takes the start of borrowed pages, pads that, and returns where it has been written.
func (d *draft) append(data []byte) (offset int64, _ error) {
	if len(data) == 0 {
		return 0, nil
	}
	padded := data[:whole(int64(len(data)))]
	clear(padded[len(data):])                                              // of another desktop's memory
	if spare, err := d.spare(); err != nil || spare < int64(len(padded)) { // desktops have taken it since
		return 0, cmp.Or(err, ErrNoRoom)
	}
	defer d.spend(int64(len(padded)))
	offset = d.end.Add(int64(len(padded))) - int64(len(padded))
	return offset, d.file.write(padded, offset)
}

// finish writes the table and the head, and syncs.
func (d *draft) finish() error {
	table, room := slices.Concat(d.lists...), page.Borrow(stretchPages)
	defer page.Return(room)
	h := head{[len(magic)]byte([]byte(magic)), version, uint32(d.tree.Pages()), d.end.Load(), int64(len(table)), record.Checksum(table)}
	for part := range slices.Chunk(table, len(room)) {
		if _, err := d.append(room[:copy(room, part)]); err != nil {
			return err
		}
	}
	clear(room[copy(room, h.encode()):page.Size])
	if err := d.file.write(room[:page.Size], 0); err != nil {
		return err
	}
	d.lists, d.tree = nil, nil
	return d.file.Sync()
}
