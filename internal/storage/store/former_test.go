package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestWhatAnotherCopyHoldsCanBeReadThroughWritesAndCompaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const pages = 8
		s, dst := openSmall(t, memfs.New()), make([]byte, page.Size)
		theirs := s.Tree()
		s.KeepFormer(s.Tree())
		number := rapid.Map(rapid.IntRange(0, pages-1), func(n int) page.Number { return page.Number(n) })
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) { put(t, s, blockOf(number.Draw(t, "page"), rapid.IntRange(0, 6).Draw(t, "content"))) },
			"send one": func(t *rapid.T) {
				n := number.Draw(t, "page")
				theirs.Set(n, s.Hash(n))
				s.AdvanceFormer([]page.Number{n}, []page.Hash{s.Hash(n)})
			},
			"connect": func(*rapid.T) { s.KeepFormer(theirs.Clone()) },
			"": func(t *rapid.T) {
				for n, h := range theirs.All() {
					if h != page.Zero {
						require.True(t, s.ReadVersion(n, h, dst))
						require.Equal(t, h, page.Sum(dst))
					}
					require.False(t, s.ReadVersion(n, page.Hash{1}, dst))
				}
			},
		})
		require.NoError(t, s.Close())
		require.Zero(t, s.former.bytes)
	})
}

func TestFormerBlocksAreDroppedOnceTheyWouldTakeTooMuchMemory(t *testing.T) {
	const spare = 8*formerOverhead + 2*page.Size
	require.True(t, formerRoom.TryAcquire(mostFormerInAll-spare))
	defer formerRoom.Release(mostFormerInAll - spare)
	_, s := threeSegments(t)
	theirs, kept := s.Tree(), 0
	s.KeepFormer(s.Tree())
	for n := range page.Number(8) {
		put(t, s, Block{Number: n, Hash: page.Zero})
	}
	for n, h := range theirs.All() {
		if s.ReadVersion(n, h, make([]byte, page.Size)) {
			kept++
		}
	}
	require.Equal(t, 2, kept)
	require.NoError(t, s.Close())
}
