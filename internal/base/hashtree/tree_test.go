package hashtree

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var capacities = rapid.SampledFrom([]int{1, 15, 16, 17, 256, 257, 5000, 1<<20 + 1, MaxPages})

// A pair is a tree and the map that it should behave as.
type pair struct {
	tree *Tree
	want map[page.Number]page.Hash
}

func newPair(pages int) pair { return pair{New(pages), map[page.Number]page.Hash{}} }

func (p pair) clone() pair { return pair{p.tree.Clone(), maps.Clone(p.want)} }

// change sets and clears a few pages, often the same ones and often at the ends.
func (p pair) change(t *rapid.T) {
	last := p.tree.Pages() - 1
	numbers := rapid.OneOf(rapid.IntRange(0, last), rapid.SampledFrom([]int{0, last / 2, last}))
	for _, n := range rapid.SliceOfN(numbers, 0, 12).Draw(t, "pages") {
		h := page.Hash{rapid.ByteRange(0, 2).Draw(t, "hash")}
		p.tree.Set(page.Number(n), h)
		if p.want[page.Number(n)] = h; h == page.Absent {
			delete(p.want, page.Number(n))
		}
	}
}

// obviousRoot computes the root as the package comment defines it.
func obviousRoot(level map[page.Number]page.Hash, pages int) page.Hash {
	parents := map[page.Number]page.Hash{}
	for n := range level {
		var joined []byte
		for i := range page.Number(Fanout) {
			h := level[n/Fanout*Fanout+i]
			joined = append(joined, h[:]...)
		}
		parents[n/Fanout] = sha256.Sum256(joined)
	}
	if pages <= Fanout {
		return parents[0]
	}
	return obviousRoot(parents, (pages+Fanout-1)/Fanout)
}

func (p pair) check(t *rapid.T) {
	require.Equal(t, len(p.want), p.tree.Len())
	for n, h := range p.want {
		require.Equal(t, h, p.tree.Get(n))
	}
	require.Equal(t, obviousRoot(p.want, p.tree.Pages()), p.tree.Root())
	require.Equal(t, p.want, maps.Collect(p.tree.All()))
}

func TestTreesAndTheirClonesBehaveAsMaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pairs := []pair{newPair(capacities.Draw(t, "capacity"))}
		pick := func(t *rapid.T) pair { return pairs[rapid.IntRange(0, len(pairs)-1).Draw(t, "tree")] }
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) { pick(t).change(t) },
			"root":   func(t *rapid.T) { pick(t).tree.Root() },
			"clone":  func(t *rapid.T) { pairs = append(pairs, pick(t).clone()) },
			"share":  func(t *rapid.T) { pick(t).tree.Share(pick(t).tree) },
			"diff": func(t *rapid.T) {
				a, b := pick(t), pick(t)
				either := maps.Clone(a.want)
				maps.Copy(either, b.want)
				maps.DeleteFunc(either, func(n page.Number, _ page.Hash) bool { return a.want[n] == b.want[n] })
				require.Equal(t, slices.Sorted(maps.Keys(either)), slices.Collect(Diff(a.tree, b.tree)))
			},
		})
		for _, p := range pairs {
			p.check(t)
		}
	})
}

func filled(pages int) *Tree {
	t := New(pages)
	for n := range page.Number(pages) {
		t.Set(n, page.Hash{1, byte(n), byte(n >> 8), byte(n >> 16)})
	}
	t.Root()
	return t
}

func TestClonesMayChangeConcurrently(t *testing.T) {
	shared := filled(1000).Clone()
	before := shared.Root()
	var wg sync.WaitGroup
	roots := make([]page.Hash, 4)
	for i := range roots {
		wg.Go(func() {
			own := shared.Clone()
			for n := range own.All() {
				own.Set(n, page.Absent)
			}
			roots[i] = own.Root()
		})
	}
	wg.Wait()
	require.Equal(t, make([]page.Hash, 4), roots)
	require.Equal(t, before, shared.Root())
	require.Len(t, maps.Collect(shared.All()), 1000)
}

func TestPagesBeyondTheCapacity(t *testing.T) {
	tree := filled(16)
	require.Equal(t, page.Absent, tree.Get(16))
	require.Panics(t, func() { tree.Set(16, page.Zero) })
	require.Panics(t, func() { Diff(tree, New(17)) })
	require.Panics(t, func() { New(MaxPages + 1) })
}

func TestIterationStopsWhenAsked(t *testing.T) {
	var seen []page.Number
	for n := range Diff(filled(300), New(300)) {
		if seen = append(seen, n); n == 1 {
			break
		}
	}
	require.Equal(t, []page.Number{0, 1}, seen)
}

func BenchmarkScatteredChanges(b *testing.B) {
	for name, settle := range map[string]func(*Tree){"root": func(t *Tree) { t.Root() }, "clone": func(t *Tree) { t.Clone() }} {
		b.Run(name, func(b *testing.B) {
			tree, r := filled(2<<20), rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				for range 5000 {
					tree.Set(page.Number(r.IntN(tree.Pages())), page.Hash{2, byte(r.Uint32()), byte(r.Uint32())})
				}
				settle(tree)
			}
		})
	}
}
