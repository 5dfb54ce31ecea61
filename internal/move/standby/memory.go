// Package standby keeps copies of desktops' memory on a node's disk.
//
// While a desktop runs elsewhere, its copy is the standby that a move here starts from. While it
// runs here, the same copy holds each page as it was last sent, to make diffs against. It is only a
// cache. Each page is kept with its hash, and one that is lost or has rotted reads as Absent.
//
// The copy is changed at the desktop's host or keeper. A second one follows it at the heir, which is the
// node that would take that place, so that neither the standby nor the base for diffs is lost with a node.
// A node that takes the place first fetches the newest copy in its site, and a node that is neither keeps
// its copy until both others are in place. All of that goes over the LAN, as differences of hash trees.
package standby

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// Pages wait in RAM, where the next version of a hot one replaces the last, until they are this
	// part of the memory or none has come for a while. Put waits when half as many again have come.
	cachedPart  = 128
	leastCached = 1024
	mostCached  = 4096

	// The end of a move sends the same pages again and again, so the cache may then hold a third of a
	// small memory. Of a large one it holds a sixteenth, which takes in a return without a wait for the disk.
	hurriedPart      = 3
	leastHurried     = 8192
	mostHurried      = 32768
	hurriedLargePart = 16

	packChunk = 256
)

// A Memory is one desktop's copy. It is safe for concurrent use.
type Memory struct {
	store  atomic.Pointer[store.Store] // nil until there is something to store
	create func() (*store.Store, error)
	image  atomic.Pointer[image.Image] // needed by Put and Read alone
	log    *slog.Logger
	wake   chan struct{}
	done   chan struct{}

	failed atomic.Bool // the store takes no more until it is opened again
	slow   atomic.Bool // its last sync was

	mu      sync.RWMutex
	room    *sync.Cond
	tree    *hashtree.Tree
	given   *hashtree.Tree // as another copy last took it, or nil
	fresh   cache
	writing cache // not changed while the flusher has it
	changed time.Time
	version uint64 // as in mark
	limit   int
	hurried bool
	lost    bool
	closing bool
}

// inImage is stored in place of a page that the image has. It is not valid S2, so it never unpacks.
var inImage = []byte{0xff}

// emptyMemory returns a copy that creates its store only when it has pages to store, so that nobody waits for that.
func emptyMemory(pages int, create func() (*store.Store, error), log *slog.Logger) *Memory {
	m := &Memory{create: create, log: log, tree: hashtree.New(pages)}
	return m.start()
}

// storedMemory returns the copy that a store holds.
func storedMemory(s *store.Store, log *slog.Logger) *Memory {
	m := &Memory{log: log, tree: s.Tree(), version: s.Stamp().Position.Seq}
	m.store.Store(s)
	return m.start()
}

func (m *Memory) start() *Memory {
	m.room, m.wake, m.done = sync.NewCond(&m.mu), make(chan struct{}, 1), make(chan struct{})
	m.Hurry(false)
	go m.flush()
	return m
}

// Hurry lets the copy take more RAM for a while, so that it spends no time storing pages that are about to change.
func (m *Memory) Hurry(on bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	size := m.tree.Pages()
	m.hurried = on
	if m.limit = min(max(size/cachedPart, leastCached), mostCached); on {
		m.limit = max(min(size/hurriedPart, mostHurried), size/hurriedLargePart, leastHurried)
	}
	chans.Signal(m.wake)
}

// Tree returns the hashes of the pages that were put, which a read may yet find lost.
func (m *Memory) Tree() *hashtree.Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tree.Clone()
}

// Share has the copy's hashes take no memory of their own where they are the same as a tree's.
func (m *Memory) Share(other *hashtree.Tree) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree.Share(other); m.given != nil {
		m.given = m.given.Clone() // an exchange may be reading it
		m.given.Share(other)
	}
	chans.Signal(m.wake) // for the store's
}

// Put stores pages, whose content lies end to end. They date the copy by when the desktop had them, which may be long ago if the node has stood still.
func (m *Memory) Put(numbers []page.Number, hashes []page.Hash, content []byte, asOf time.Time) {
	left := m.overwrite(numbers, hashes, content, asOf)
	blocks := make([]store.Block, len(left))
	_ = parallel.Chunks(len(left), packChunk, func(from, to int) error {
		room := page.Borrow(store.PackRoom / page.Size)
		defer page.Return(room)
		for j, i := range left[from:to] {
			blocks[from+j] = m.own(numbers[i], hashes[i], func() []byte {
				return slices.Clone(store.PackIn((*[store.PackRoom]byte)(room), numbers[i], hashes[i], page.At(content, i)).Data)
			})
		}
		return nil
	})
	m.change(blocks, nil, asOf)
}

// overwrite takes the pages that a hurried copy is given again, and returns the indexes of the others.
// They will come many more times, so they are not packed until they are stored.
func (m *Memory) overwrite(numbers []page.Number, hashes []page.Hash, content []byte, asOf time.Time) (left []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	changed := false
	for i, n := range numbers {
		b := m.fresh.find(n)
		if !m.hurried || b == nil || len(b.Data) <= len(inImage) || b.Hash == hashes[i] || !m.needsData(hashes[i]) {
			left = append(left, i)
			continue
		}
		changed = m.put(cached{store.Block{Number: n, Hash: hashes[i], Data: append(b.Data[:0], page.At(content, i)...)}, true}) || changed
	}
	m.touch(changed, asOf)
	return left
}

// PutPacked is Put for blocks that the caller has checked. It keeps no reference to their data.
func (m *Memory) PutPacked(packed []store.Block, asOf time.Time) {
	var size int64
	for _, b := range packed {
		size += int64(len(b.Data))
	}
	blocks, room := make([]store.Block, len(packed)), page.Borrow(page.Count(size))[:0]
	for i, b := range packed {
		blocks[i] = m.own(b.Number, b.Hash, func() []byte {
			room = append(room, b.Data...)
			return slices.Clip(room[len(room)-len(b.Data):])
		})
	}
	m.change(blocks, room, asOf)
}

// own returns a page as the copy keeps it, and asks for its data only if that needs any.
func (m *Memory) own(n page.Number, h page.Hash, data func() []byte) store.Block {
	switch {
	case m.needsData(h):
		return store.Block{Number: n, Hash: h, Data: data()}
	case h == page.Absent || h == page.Zero:
		return store.Block{Number: n, Hash: h}
	}
	return store.Block{Number: n, Hash: h, Data: inImage}
}

func (m *Memory) needsData(h page.Hash) bool {
	if h == page.Absent || h == page.Zero {
		return false
	}
	_, based := m.image.Load().Find(h)
	return !based
}

// change takes over blocks, and any borrowed room that they lie in.
func (m *Memory) change(blocks []store.Block, room []byte, asOf time.Time) {
	m.awaitRoom()
	m.mu.Lock()
	defer m.mu.Unlock()
	changed := false
	for _, b := range blocks {
		changed = m.put(cached{Block: b}) || changed
	}
	m.lodge(room, len(blocks))
	m.touch(changed, asOf)
}

// lodge keeps the room of so many pages that have just been put, until they are stored. The caller holds mu.
func (m *Memory) lodge(room []byte, pages int) {
	if room != nil {
		m.fresh.rooms, m.fresh.lodged = append(m.fresh.rooms, room), m.fresh.lodged+pages
		chans.Signal(m.wake)
	}
}

// touch notes that pages have come, and gives the copy a new version if any was news. The caller holds mu.
func (m *Memory) touch(changed bool, asOf time.Time) {
	if m.changed = time.Now(); changed {
		m.version = max(m.version+1, uint64(asOf.UnixNano()))
	}
}

// Stalling reports whether Put would have to wait for a slow disk.
func (m *Memory) Stalling() bool { return m.slow.Load() && m.Full() }

// Full reports whether Put would have to wait.
func (m *Memory) Full() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.full()
}

func (m *Memory) full() bool { return m.fresh.size() >= m.limit+m.limit/2 }

func (m *Memory) awaitRoom() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.full() {
		m.room.Wait()
	}
}

func (m *Memory) put(b cached) (changed bool) {
	if m.tree.Get(b.Number) == b.Hash {
		return false
	}
	m.fresh.set(b)
	m.tree.Set(b.Number, b.Hash)
	if m.fresh.size() == 1 || m.fresh.size() >= m.limit {
		chans.Signal(m.wake)
	}
	return true
}

// unstored returns a page that is still in RAM, or nil. It lasts while the caller holds mu.
func (m *Memory) unstored(n page.Number) *cached { return cmp.Or(m.fresh.find(n), m.writing.find(n)) }

// Read puts the i'th of the given pages in dst(i), and returns their hashes. Absent pages are zeros.
func (m *Memory) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	hashes := make([]page.Hash, len(numbers))
	var stored []int
	m.mu.RLock()
	for i, n := range numbers {
		b := m.unstored(n)
		switch hashes[i] = m.tree.Get(n); {
		case hashes[i] == page.Absent:
			clear(dst(i))
		case b == nil || b.Data == nil || bytes.Equal(b.Data, inImage) || b.Unpack(dst(i)) != nil:
			stored = append(stored, i)
		}
	}
	m.mu.RUnlock()
	img := m.image.Load()
	stored = slices.DeleteFunc(stored, func(i int) bool {
		block, based := img.Find(hashes[i])
		return based && img.Read(block, dst(i)) == nil
	})
	if len(stored) > 0 && !m.readStored(numbers, stored, hashes, dst) {
		for _, i := range stored {
			if !m.readStored(numbers, []int{i}, hashes, dst) {
				m.drop(numbers[i], hashes[i])
				hashes[i] = page.Absent
				clear(dst(i))
			}
		}
	}
	return hashes
}

// readStored reports whether the store has the pages at the given indexes, with the hashes wanted.
func (m *Memory) readStored(numbers []page.Number, indexes []int, hashes []page.Hash, dst func(int) []byte) bool {
	wanted := make([]page.Number, len(indexes))
	for j, i := range indexes {
		wanted[j] = numbers[i]
	}
	room := page.Borrow(len(wanted))
	defer page.Return(room)
	blocks, err := m.get(room, wanted)
	if err != nil {
		return false
	}
	for j, i := range indexes {
		if blocks[j].Hash != hashes[i] || blocks[j].Unpack(dst(i)) != nil {
			return false
		}
	}
	return true
}

func (m *Memory) get(room []byte, numbers []page.Number) ([]store.Block, error) {
	if s := m.store.Load(); s != nil {
		return s.GetIn(room, numbers)
	}
	return make([]store.Block, len(numbers)), nil
}

// drop forgets a page that could not be read, unless it has been replaced meanwhile.
func (m *Memory) drop(n page.Number, h page.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree.Get(n) == h {
		m.put(cached{Block: store.Block{Number: n}})
		m.lost = true
	}
}

// Lost reports whether a page has been found lost since the last call.
func (m *Memory) Lost() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	lost := m.lost
	m.lost = false
	return lost
}
