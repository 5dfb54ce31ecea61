package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestASnapshotStaysAsItWasThroughWritesCompactionAndCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := memfs.New()
		s := openSmall(t, fs)
		scribble := func() {
			for range rapid.IntRange(0, 40).Draw(t, "writes") {
				put(t, s, blockOf(page.Number(rapid.IntRange(0, 7).Draw(t, "page")), rapid.IntRange(0, compressedContent).Draw(t, "content")))
			}
		}
		all := func(s *Store) []Block {
			blocks, err := s.Changes(hashtree.New(s.pages), s.pages)
			require.NoError(t, err)
			return blocks
		}
		scribble()
		require.NoError(t, s.Sync())
		want, mark := all(s), s.Mark()
		require.NoError(t, s.Append([]Block{blockOf(0, compressedContent)}, stampOf(2)))
		require.NoError(t, fs.MkdirAll("snapshot"))
		require.NoError(t, mark.Link("snapshot"))
		require.NoError(t, fs.SyncDir("snapshot"))
		scribble()
		fs.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crash"), 0)))
		s = openSmall(t, fs)
		scribble()

		snapshot, err := OpenSnapshot(fs, "snapshot", s.pages, mark.End)
		require.NoError(t, err)
		require.Equal(t, want, all(snapshot))
		require.Error(t, snapshot.Append(nil, Stamp{}))
	})
}

func TestAMarkIsVoidOnceItsSegmentsAreCompacted(t *testing.T) {
	fs, s := threeSegments(t)
	mark := s.Mark()
	for i := range 64 {
		put(t, s, blockOf(page.Number(i%8), rawContent))
	}
	require.NoError(t, fs.MkdirAll("snapshot"))
	require.ErrorIs(t, mark.Link("snapshot"), ErrTidied)
}
