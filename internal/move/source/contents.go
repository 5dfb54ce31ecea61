package source

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// contents is what a receiver holds, by place and by hash.
type contents struct {
	trees protocol.Trees

	// The index gives hints, which are checked against the trees. It drops a page whose bucket is full: fewer than one in a thousand.
	index     []bucket
	placeMask uint32
	sentOnly  bool // it leaves out what was held before it was made, which takes longer to list than a LAN would to bring what it spared
}

// A bucket fills a line of the cache. A slot is zero if it is free. Otherwise it has a place, and above that as much of the hash as fits.
type bucket [16]uint32

// An index is made with the first of these in each bucket, on average, and made anew once it would have the second.
const usualSlots, mostSlots = 4, 6

// leastBuckets leaves a small desktop room to grow near its pause, when no index is made anew.
const leastBuckets = 256

// place numbers the pages of memory and then the disk's, from 1. It is zero for one that no slot can name.
func (m *contents) place(v protocol.Volume, n page.Number) uint32 {
	place := int(n) + 1
	if v == protocol.Disk {
		place += m.trees[protocol.Memory].Pages()
	}
	if place > math.MaxUint32 {
		return 0
	}
	return uint32(place)
}

func (m *contents) home(h page.Hash) (_ *bucket, tag uint32) {
	i, _ := bits.Mul64(binary.LittleEndian.Uint64(h[:]), uint64(len(m.index)))
	return &m.index[i], binary.LittleEndian.Uint32(h[8:]) &^ m.placeMask
}

func (b *bucket) replace(old, slot uint32) {
	if i := slices.Index(b[:], old); i >= 0 {
		b[i] = slot
	}
}

// adopt replaces a tree with what the receiver really holds.
func (m *contents) adopt(v protocol.Volume, tree *hashtree.Tree) {
	if m.index != nil {
		for n := range hashtree.Diff(m.trees[v], tree) {
			m.set(v, n, tree.Get(n))
		}
		return
	}
	m.trees[v] = tree.Clone()
}

func (m *contents) set(v protocol.Volume, n page.Number, h page.Hash) {
	if m.index != nil {
		if old := m.trees[v].Get(n); old != page.Absent {
			b, tag := m.home(old)
			b.replace(tag|m.place(v, n), 0)
		}
		m.add(v, n, h)
	}
	m.trees[v].Set(n, h)
}

func (m *contents) add(v protocol.Volume, n page.Number, h page.Hash) {
	if place := m.place(v, n); place != 0 && h != page.Absent && m.find(h).Source == codec.None {
		b, tag := m.home(h)
		b.replace(0, tag|place)
	}
}

// prepare makes find possible, with room for the receiver to hold so many pages.
func (m *contents) prepare(pages int) {
	if pages = max(pages, m.trees.Len()); m.index != nil && pages <= len(m.index)*mostSlots {
		return
	}
	m.index = make([]bucket, pages/usualSlots+leastBuckets)
	m.placeMask = uint32(1<<bits.Len(uint(m.trees[protocol.Memory].Pages()+m.trees[protocol.Disk].Pages())) - 1)
	if m.sentOnly {
		return
	}
	for v, tree := range slices.Backward(m.trees[:]) { // memory first, since that is quicker to read
		for n, h := range tree.All() {
			m.add(protocol.Volume(v), n, h)
		}
	}
}

func (m *contents) find(h page.Hash) codec.Ref {
	if m.index == nil {
		return codec.Ref{}
	}
	b, tag := m.home(h)
	for _, slot := range b {
		if slot&^m.placeMask != tag || slot == 0 {
			continue
		}
		v, n := protocol.Memory, int(slot&m.placeMask)-1
		if memory := m.trees[v].Pages(); n >= memory {
			v, n = protocol.Disk, n-memory
		}
		if m.trees[v].Get(page.Number(n)) == h {
			return codec.Ref{Source: protocol.SourceOf(v), Number: page.Number(n)}
		}
	}
	return codec.Ref{}
}
