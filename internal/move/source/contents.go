package source

import (
	"encoding/binary"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// contents is what a receiver holds, by place and by hash.
type contents struct {
	trees protocol.Trees
	index map[uint64]codec.Ref // by the start of a hash; checked against the trees before use
}

func keyOf(h page.Hash) uint64 { return binary.LittleEndian.Uint64(h[:]) }

// adopt replaces a tree with what the receiver really holds.
func (m *contents) adopt(v protocol.Volume, tree *hashtree.Tree) {
	if m.index != nil && m.trees[v] != nil {
		for n := range hashtree.Diff(m.trees[v], tree) {
			m.set(v, n, tree.Get(n))
		}
		return
	}
	m.trees[v], m.index = tree.Clone(), nil
}

func (m *contents) set(v protocol.Volume, n page.Number, h page.Hash) {
	if m.index != nil {
		ref := codec.Ref{Source: protocol.SourceOf(v), Number: n}
		if old := keyOf(m.trees[v].Get(n)); m.index[old] == ref {
			delete(m.index, old)
		}
		if _, known := m.index[keyOf(h)]; !known && h != page.Absent {
			m.index[keyOf(h)] = ref
		}
	}
	m.trees[v].Set(n, h)
}

// prepare makes find possible.
func (m *contents) prepare() {
	if m.index != nil {
		return
	}
	size := 0
	for _, tree := range m.trees {
		if tree != nil {
			size += tree.Len()
		}
	}
	m.index = make(map[uint64]codec.Ref, size)
	for v, tree := range m.trees {
		if tree != nil {
			for n, h := range tree.All() {
				m.index[keyOf(h)] = codec.Ref{Source: protocol.SourceOf(protocol.Volume(v)), Number: n}
			}
		}
	}
}

func (m *contents) find(h page.Hash) codec.Ref {
	ref, v := m.index[keyOf(h)], protocol.Memory
	if ref.Source == codec.Disk {
		v = protocol.Disk
	}
	if ref.Source == codec.None || m.trees[v] == nil || m.trees[v].Get(ref.Number) != h {
		return codec.Ref{}
	}
	return ref
}
