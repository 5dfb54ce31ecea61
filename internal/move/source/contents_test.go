package source

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

func TestAMirrorPointsOnlyAtWhatTheReceiverHolds(t *testing.T) {
	const pages = 6
	hashes := []page.Hash{page.Absent, {1}, {2}, {3}, {3, 31: 1}, {31: 1}} // some start alike
	rapid.Check(t, func(t *rapid.T) {
		held := protocol.Trees{hashtree.New(pages), hashtree.New(pages)}
		m := &contents{trees: protocol.Trees{hashtree.New(pages), hashtree.New(pages)}}
		change := func(t *rapid.T) (protocol.Volume, page.Number, page.Hash) {
			v, n := rapid.SampledFrom([]protocol.Volume{protocol.Disk, protocol.Memory}).Draw(t, "volume"), page.Number(rapid.IntRange(0, pages-1).Draw(t, "page"))
			held[v].Set(n, rapid.SampledFrom(hashes).Draw(t, "hash"))
			return v, n, held[v].Get(n)
		}
		t.Repeat(map[string]func(*rapid.T){
			"set":     func(t *rapid.T) { m.set(change(t)) },
			"prepare": func(*rapid.T) { m.prepare(0) },
			"adopt": func(t *rapid.T) {
				v, _, _ := change(t)
				m.adopt(v, held[v])
			},
			"": func(t *rapid.T) {
				for v := range protocol.Volumes {
					require.Equal(t, held[v].Root(), m.trees[v].Root())
					for _, h := range hashes[1:] {
						if ref := m.find(h); ref.Source == protocol.SourceOf(v) {
							require.Equal(t, h, held[v].Get(ref.Number))
						}
					}
				}
			},
		})
	})
}

func TestAMirrorFindsContentWhereverItWasSent(t *testing.T) {
	m := new(contents)
	tree := hashtree.New(8)
	tree.Set(7, page.Hash{1})
	m.adopt(protocol.Disk, tree)
	m.adopt(protocol.Memory, hashtree.New(8))
	m.prepare(0)
	require.Equal(t, codec.Ref{Source: codec.Disk, Number: 7}, m.find(page.Hash{1}))

	m.set(protocol.Disk, 7, page.Absent)
	require.Zero(t, m.find(page.Hash{1}))
	m.set(protocol.Memory, 0, page.Hash{1})
	require.Equal(t, codec.Ref{Source: codec.Memory}, m.find(page.Hash{1}))
	require.Equal(t, 1, tree.Len(), "the adopted tree is still its owner's")
}

func TestAFullIndexLosesFewPages(t *testing.T) {
	const pages = 1 << 16
	m := &contents{trees: protocol.Trees{hashtree.New(pages), hashtree.New(pages)}}
	hashOf := func(version, n int) page.Hash { return sha256.Sum256(fmt.Append(nil, version, n)) }
	m.prepare(pages * usualSlots / mostSlots)
	lost := 0
	for version := range 2 {
		for n := range pages {
			m.set(protocol.Volume(n%2), page.Number(n), hashOf(version, n))
		}
	}
	for n := range pages {
		if m.find(hashOf(1, n)) != (codec.Ref{Source: protocol.SourceOf(protocol.Volume(n % 2)), Number: page.Number(n)}) {
			lost++
		}
	}
	require.Less(t, lost, pages/1000)
}
