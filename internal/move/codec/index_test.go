package codec

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// indexed returns an index of what r holds, and the function with which Match reads it.
func (r receiver) indexed() (*Index, func(Ref, []byte) bool) {
	x := NewIndex(1024)
	for ref, content := range r {
		x.Add(ref, AnchorsOf(content))
	}
	return x, func(ref Ref, dst []byte) bool { return r.Read(ref, dst) == nil }
}

func TestContentThatHasMovedCostsLittleAtAnyOffset(t *testing.T) {
	m := newMaker(1)
	first, second := m.random(), m.random()
	held := receiver{{Base, 7}: first, {Memory, 1<<32 - 1}: second}
	x, read := held.indexed()
	for _, cut := range []int{1000, 1001, 2048, 3003} {
		pages := []Page{change(0, m.random(), slices.Concat(first[cut:], second[:cut]))}
		x.Match(&pages[0], read)
		data := Encode(nil, pages, Good)
		require.Less(t, len(data), 80)
		b, err := Decode(data, 1, held)
		require.NoError(t, err)
		requireSame(t, pages, b)
	}
}

func TestASmallChangeIsNotLookedUp(t *testing.T) {
	m := newMaker(1)
	old := m.random()
	x, _ := receiver{{Memory, 0}: old}.indexed()
	p := change(0, old, m.touched(old, 64))
	require.Nil(t, x.Match(&p, nil))
	require.Empty(t, p.Splices)
}

func TestPatchworksArriveHoweverStaleTheIndex(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMaker(rapid.Uint64().Draw(t, "seed"))
		stock := [][]byte{m.random(), m.plain(), m.text(), zeros(), m.fill(zeros(), 2)}
		patchwork := func() []byte {
			p := slices.Clone(stock[m.IntN(len(stock))])
			for range m.IntN(12) {
				copy(p[m.IntN(page.Size):], stock[m.IntN(len(stock))][m.IntN(page.Size):])
			}
			return m.touched(p, m.IntN(100))
		}
		held := receiver{}
		for n := range page.Number(8) {
			held[Ref{Memory, n}] = patchwork()
		}
		x, read := held.indexed()
		held[Ref{Memory, 0}] = patchwork()
		delete(held, Ref{Memory, 1})

		pages := pagesOf(8, func(i int) Page { return change(i, held[Ref{Memory, page.Number(i)}], patchwork()) })
		for i := range pages {
			x.Match(&pages[i], read)
		}
		b, err := Decode(Encode(nil, pages, rapid.SampledFrom([]Level{Fast, Better, Urgent}).Draw(t, "level")), len(pages), held)
		require.NoError(t, err)
		requireSame(t, pages, b)
	})
}
