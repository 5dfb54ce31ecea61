// Package standby keeps copies of desktops' memory on a node's disk.
//
// While a desktop runs elsewhere, its copy is the standby that a move here starts from. While it
// runs here, the same copy holds each page as it was last sent, to make diffs against. It is only a
// cache. Each page is kept with its hash, and one that is lost or has rotted reads as Absent.
package standby

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

	quiet = time.Second

	appendPages = 1024
	copyChunk   = 512
	packChunk   = 256
)

var pages = sync.Pool{New: func() any { return new([page.Size]byte) }}

// A Memory is one desktop's copy. It is safe for concurrent use.
type Memory struct {
	store *store.Store
	image *image.Image
	log   *slog.Logger
	wake  chan struct{}
	done  chan struct{}

	failed atomic.Bool // the store takes no more until it is opened again

	mu      sync.RWMutex
	room    *sync.Cond
	tree    *hashtree.Tree
	fresh   map[page.Number]cached
	writing map[page.Number]cached // not changed while the flusher has it
	changed time.Time
	limit   int
	lost    bool
	closing bool
}

type cached struct {
	hash    page.Hash
	content *[page.Size]byte // nil if Absent, or in the image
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
	case c.hash == page.Absent:
		return store.Block{Number: n}
	}
	return store.Block{Number: n, Hash: c.hash, Data: inImage}
}

func newMemory(s *store.Store, img *image.Image, log *slog.Logger) *Memory {
	m := &Memory{store: s, image: img, log: log, tree: s.Tree(), fresh: map[page.Number]cached{}, wake: make(chan struct{}, 1), done: make(chan struct{})}
	m.room = sync.NewCond(&m.mu)
	m.Hurry(false)
	go m.flush()
	return m
}

// Hurry lets the copy take more RAM for a while, so that it spends no time storing pages that are about to change.
func (m *Memory) Hurry(on bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	size := m.tree.Pages()
	if m.limit = min(max(size/cachedPart, leastCached), mostCached); on {
		m.limit = max(min(size/hurriedPart, mostHurried), size/hurriedLargePart, leastHurried)
	}
	m.rouse()
}

// Tree returns the hashes of the pages that were put, which a read may yet find lost.
func (m *Memory) Tree() *hashtree.Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tree.Clone()
}

// Put stores pages, whose content lies end to end.
func (m *Memory) Put(numbers []page.Number, hashes []page.Hash, content []byte) {
	m.mu.Lock()
	for len(m.fresh) >= m.limit+m.limit/2 {
		m.room.Wait()
	}
	m.mu.Unlock()
	copies := make([]cached, len(numbers))
	_ = parallel.Chunks(len(numbers), copyChunk, func(from, to int) error { // most of the time goes on faults in fresh RAM
		for i := from; i < to; i++ {
			copies[i].hash = hashes[i]
			if _, based := m.image.Find(hashes[i]); hashes[i] != page.Absent && !based {
				copies[i].content = pages.Get().(*[page.Size]byte)
				copy(copies[i].content[:], page.At(content, i))
			}
		}
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changed = time.Now()
	for i, n := range numbers {
		m.put(n, copies[i])
	}
}

func (m *Memory) put(n page.Number, c cached) {
	if m.tree.Get(n) == c.hash {
		c.release()
		return
	}
	m.fresh[n].release()
	m.fresh[n] = c
	m.tree.Set(n, c.hash)
	if len(m.fresh) == 1 || len(m.fresh) >= m.limit {
		m.rouse()
	}
}

// Read puts the i'th of the given pages in dst(i), and returns their hashes. Absent pages are zeros.
func (m *Memory) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	hashes := make([]page.Hash, len(numbers))
	var stored []int
	m.mu.RLock()
	for i, n := range numbers {
		c, ok := m.fresh[n]
		if !ok {
			c = m.writing[n]
		}
		switch hashes[i] = m.tree.Get(n); {
		case hashes[i] == page.Absent:
			clear(dst(i))
		case c.content != nil:
			copy(dst(i), c.content[:])
		default:
			stored = append(stored, i)
		}
	}
	m.mu.RUnlock()
	stored = slices.DeleteFunc(stored, func(i int) bool {
		block, based := m.image.Find(hashes[i])
		return based && m.image.Read(block, dst(i)) == nil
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
	blocks, err := m.store.Get(wanted)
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

func (m *Memory) flush() {
	defer close(m.done)
	for closing := false; !closing; {
		<-m.wake
		m.mu.Lock()
		for len(m.fresh) < m.limit && !m.closing && time.Since(m.changed) < quiet {
			wait := quiet - time.Since(m.changed)
			m.mu.Unlock()
			select {
			case <-m.wake:
			case <-time.After(wait):
			}
			m.mu.Lock()
		}
		batch := m.fresh
		m.writing, m.fresh, closing = batch, map[page.Number]cached{}, m.closing
		m.room.Broadcast()
		m.mu.Unlock()

		if err := m.write(batch); err != nil && !m.failed.Swap(true) {
			m.log.Error("cannot store a standby, so more of it will have to be sent", "error", err)
		}
		m.mu.Lock()
		m.writing = nil
		m.mu.Unlock()
		for _, c := range batch {
			c.release()
		}
	}
}

func (m *Memory) rouse() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// write syncs as it goes, so that the disk never has much to flush when a desktop's write needs it.
func (m *Memory) write(batch map[page.Number]cached) error {
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(batch)), appendPages) {
		blocks, room := make([]store.Block, len(numbers)), page.Borrow(len(numbers)*store.PackRoom/page.Size)
		_ = parallel.Chunks(len(numbers), packChunk, func(from, to int) error {
			for i := from; i < to; i++ {
				blocks[i] = batch[numbers[i]].pack(numbers[i], (*[store.PackRoom]byte)(room[i*store.PackRoom:]))
			}
			return nil
		})
		err := errors.Join(m.store.Append(blocks, store.Stamp{}), m.store.Sync())
		page.Return(room)
		for steps := 0; err == nil && m.store.Untidy() && steps < 16; steps++ {
			_, err = m.store.Tidy()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// close stores what is still in RAM. Nobody may put pages afterwards.
func (m *Memory) close() error {
	m.mu.Lock()
	m.closing = true
	m.mu.Unlock()
	m.rouse()
	<-m.done
	return m.store.Close()
}
