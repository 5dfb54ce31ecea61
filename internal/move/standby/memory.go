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

	copyChunk = 512
)

var pages = sync.Pool{New: func() any { return new([page.Size]byte) }}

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
	fresh   map[page.Number]cached
	writing map[page.Number]cached // not changed while the flusher has it
	changed time.Time
	version uint64 // as in mark
	limit   int
	hurried bool
	lost    bool
	closing bool
}

type cached struct {
	hash    page.Hash
	content *[page.Size]byte // nil if Absent, in the image, or packed
	packed  []byte           // as another copy stores it
}

func (c cached) release() {
	if c.content != nil {
		pages.Put(c.content)
	}
}

// inImage is stored in place of a page that the image has. It is not valid S2, so it never unpacks.
var inImage = []byte{0xff}

// pack returns the block to store, which may alias room and c's content.
func (c cached) pack(n page.Number, room *[store.PackRoom]byte) store.Block {
	switch {
	case c.content != nil:
		return store.PackIn(room, n, c.hash, c.content[:])
	case c.packed != nil || c.hash == page.Absent || c.hash == page.Zero:
		return store.Block{Number: n, Hash: c.hash, Data: c.packed}
	}
	return store.Block{Number: n, Hash: c.hash, Data: inImage}
}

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
	m.fresh, m.room, m.wake, m.done = map[page.Number]cached{}, sync.NewCond(&m.mu), make(chan struct{}, 1), make(chan struct{})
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

// Put stores pages, whose content lies end to end.
func (m *Memory) Put(numbers []page.Number, hashes []page.Hash, content []byte) {
	m.awaitRoom()
	img, copies := m.image.Load(), make([]cached, len(numbers))
	_ = parallel.Chunks(len(numbers), copyChunk, func(from, to int) error { // most of the time goes on faults in fresh RAM
		for i := from; i < to; i++ {
			copies[i].hash = hashes[i]
			if _, based := img.Find(hashes[i]); hashes[i] != page.Absent && !based {
				copies[i].content = pages.Get().(*[page.Size]byte)
				copy(copies[i].content[:], page.At(content, i))
			}
		}
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changed = time.Now()
	next := max(m.version+1, uint64(m.changed.UnixNano()))
	for i, n := range numbers {
		if m.put(n, copies[i]) {
			m.version = next
		}
	}
}

// Stalling reports whether Put would have to wait for a slow disk.
func (m *Memory) Stalling() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.full() && m.slow.Load()
}

func (m *Memory) full() bool { return len(m.fresh) >= m.limit+m.limit/2 }

func (m *Memory) awaitRoom() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.full() {
		m.room.Wait()
	}
}

func (m *Memory) put(n page.Number, c cached) (changed bool) {
	if m.tree.Get(n) == c.hash {
		c.release()
		return false
	}
	m.fresh[n].release()
	m.fresh[n] = c
	m.tree.Set(n, c.hash)
	if len(m.fresh) == 1 || len(m.fresh) >= m.limit {
		chans.Signal(m.wake)
	}
	return true
}

// unstored returns a page that is still in RAM. The caller holds mu.
func (m *Memory) unstored(n page.Number) (cached, bool) {
	c, ok := m.fresh[n]
	if !ok {
		c, ok = m.writing[n]
	}
	return c, ok
}

// Read puts the i'th of the given pages in dst(i), and returns their hashes. Absent pages are zeros.
func (m *Memory) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	hashes := make([]page.Hash, len(numbers))
	var stored []int
	m.mu.RLock()
	for i, n := range numbers {
		c, _ := m.unstored(n)
		switch hashes[i] = m.tree.Get(n); {
		case hashes[i] == page.Absent:
			clear(dst(i))
		case c.content != nil:
			copy(dst(i), c.content[:])
		case c.packed == nil || c.pack(n, nil).Unpack(dst(i)) != nil:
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
	blocks, err := m.get(wanted)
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

func (m *Memory) get(numbers []page.Number) ([]store.Block, error) {
	if s := m.store.Load(); s != nil {
		return s.Get(numbers)
	}
	return make([]store.Block, len(numbers)), nil
}

// drop forgets a page that could not be read, unless it has been replaced meanwhile.
func (m *Memory) drop(n page.Number, h page.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tree.Get(n) == h {
		m.put(n, cached{})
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
