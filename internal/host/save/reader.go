package save

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// mostGap is the most unwanted bytes that a read spans to save another.
const mostGap = 64 << 10

// A reader takes each page of a save from the first of its copies in which that is sound. It is safe for concurrent use.
type reader struct {
	tree   *hashtree.Tree // only for reading
	copies []*replica
	close  func()
}

// A replica is a copy, which is opened when it is first needed.
type replica struct {
	node  cluster.Node
	open  func() (*table, error)
	file  file                  // once it is open
	fault atomic.Pointer[error] // why it has lacked a page
}

// openReader tries this node's copy first, and again last with more patience. The reader lasts until ctx ends, and must be closed.
func (s *Store) openReader(ctx context.Context, k Key, from []cluster.Node) (*reader, error) {
	ctx, cancel := context.WithCancel(ctx)
	local := func() (file, error) { return s.local(k) }
	r := &reader{copies: []*replica{newReplica(s.cfg.Self, k, local)}}
	for _, node := range from {
		if node != s.cfg.Self {
			r.copies = append(r.copies, newReplica(node, k, func() (file, error) { return s.openRemote(ctx, node, k) }))
		}
	}
	if len(r.copies) > 1 {
		r.copies[0] = newReplica(s.cfg.Self, k, timed(localWithin, local))
		r.copies = append(r.copies, newReplica(s.cfg.Self, k, timed(answerWithin, local)))
	}
	r.close = func() {
		cancel()
		for _, c := range r.copies {
			if c.file != nil {
				c.file.Close()
			}
		}
		if fault := r.copies[0].fault.Load(); fault != nil {
			s.cfg.Log.Warn("part of a desktop's saved memory cannot be read on this node", "desktop", k.Name, "error", *fault)
		}
	}
	if err := r.findTree(); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func newReplica(node cluster.Node, k Key, open func() (file, error)) *replica {
	c := &replica{node: node}
	c.open = sync.OnceValues(func() (*table, error) {
		f, err := open()
		if err != nil {
			return nil, err
		}
		c.file = f
		return readTable(f, k.Root)
	})
	return c
}

func (r *reader) findTree() error {
	var failed failures
	for _, c := range r.copies {
		t, err := c.open()
		if err == nil {
			r.tree = t.tree
			return nil
		}
		failed.add(c, err)
	}
	return failed.err()
}

// failures are why each of the copies has not given something.
type failures []error

func (f *failures) add(c *replica, err error) {
	*f = append(*f, fmt.Errorf("the copy at %s: %w", c.node, err))
}

func (f failures) err() error {
	if i := slices.IndexFunc(f, func(err error) bool { return !errors.Is(err, errDamaged) }); i >= 0 {
		return f[i]
	}
	return fmt.Errorf("%w: %s", ErrGone, strings.Join(slices.Compact(slices.Sorted(strings.SplitSeq(errors.Join(f...).Error(), "\n"))), "; "))
}

// held returns the pages of a stretch that are not zeros.
func (r *reader) held(stretch int) (numbers []page.Number) {
	var hashes [stretchPages]page.Hash
	first := stretch * stretchPages
	r.tree.GetRun(page.Number(first), hashes[:min(stretchPages, r.tree.Pages()-first)])
	for i := range hashes {
		if hashes[i] != page.Absent {
			numbers = append(numbers, page.Number(first+i))
		}
	}
	return numbers
}

// A batch is some pages of one stretch that are not zeros, ascending, on their way out of a save. It must be freed.
type batch struct {
	*reader
	blocks  []store.Block // without Data until that has been fetched
	lacking []int         // the blocks that are not known to be sound
	next    int           // the copy that has not been asked
	failed  failures
	rooms   [][]byte // borrowed, with the blocks' data
}

// fetch reads the pages as they are stored, and leaves all that needs a core to unpack.
func (r *reader) fetch(numbers []page.Number) *batch {
	b := &batch{reader: r, blocks: make([]store.Block, len(numbers)), lacking: make([]int, len(numbers))}
	for i, n := range numbers {
		b.blocks[i], b.lacking[i] = store.Block{Number: n, Hash: r.tree.Get(n)}, i
	}
	b.fetchLacking()
	return b
}

// fetchLacking asks the next copy, and notes what it means if a page is still lacking afterwards.
func (b *batch) fetchLacking() {
	c, why := b.copies[b.next], fmt.Errorf("%w: a page does not have its hash", errDamaged)
	b.next++
	t, err := c.open()
	for left := b.lacking; err == nil && len(left) > 0; {
		from, to := t.extent(b.blocks[left[0]].Number)
		count := 1
		for ; count < len(left); count++ {
			start, end := t.extent(b.blocks[left[count]].Number)
			if start > to+mostGap {
				break
			}
			to = end
		}
		from -= from % page.Size
		room := page.Borrow(page.Count(to - from))
		b.rooms = append(b.rooms, room)
		if err = c.file.read(room, from); err != nil {
			break
		}
		for _, i := range left[:count] {
			start, end := t.extent(b.blocks[i].Number)
			b.blocks[i].Data = room[start-from : end-from]
		}
		left = left[count:]
	}
	if err != nil {
		why = err
	}
	b.failed.add(c, why)
}

// unpack puts the i'th page in dst(i) and hashes it there. It goes to further copies for those that are wrong.
// After an error, lacking lists the pages that hold nothing of use.
func (b *batch) unpack(dst func(i int) []byte) error {
	found := make([]page.Hash, len(b.blocks))
	for {
		summer := page.NewSummer()
		for _, i := range b.lacking {
			if b.blocks[i].Unpack(dst(i)) == nil {
				summer.Add(dst(i), &found[i])
			}
		}
		summer.Finish()
		if b.lacking = slices.DeleteFunc(b.lacking, func(i int) bool { return found[i] == b.blocks[i].Hash }); len(b.lacking) == 0 {
			return nil
		}
		if c := b.copies[b.next-1]; c.file != nil {
			c.fault.Store(new(b.failed[b.next-1]))
		}
		if b.next == len(b.copies) {
			return b.failed.err()
		}
		b.fetchLacking()
	}
}

// check is unpack for those who do not want the pages.
func (b *batch) check() error {
	room := page.Borrow(len(b.blocks))
	defer page.Return(room)
	return b.unpack(func(i int) []byte { return page.At(room, i) })
}

func (b *batch) free() {
	for _, room := range b.rooms {
		page.Return(room)
	}
}

// Read opens a save for a move, at this node or any of the others. It can be read until ctx ends, and must be closed once nobody does.
func (s *Store) Read(ctx context.Context, k Key, from []cluster.Node) (_ Pages, end func(), _ error) {
	r, err := s.openReader(ctx, k, from)
	if err != nil {
		return nil, nil, err
	}
	return r, r.close, nil
}

func (r *reader) Tree() *hashtree.Tree { return r.tree.Clone() }

func (r *reader) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	hashes := make([]page.Hash, len(numbers))
	for i := 0; i < len(numbers); {
		var held []page.Number
		var places []int
		for first := i; i < len(numbers) && (i == first || numbers[i] > numbers[i-1] && numbers[i]/stretchPages == numbers[first]/stretchPages); i++ {
			if hashes[i] = r.tree.Get(numbers[i]); hashes[i] == page.Absent {
				clear(dst(i))
			} else {
				held, places = append(held, numbers[i]), append(places, i)
			}
		}
		b := r.fetch(held)
		_ = b.unpack(func(j int) []byte { return dst(places[j]) }) // lacking tells
		for _, j := range b.lacking {
			hashes[places[j]] = page.Absent
			clear(dst(places[j]))
		}
		b.free()
	}
	return hashes
}
