package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// BenchmarkResume is what a daemon's restart costs a desktop that has written 2 GiB of a 60 GiB disk, in runs of 64 KiB.
func BenchmarkResume(b *testing.B) {
	const pages, run, written = 60 << 30 / page.Size, 16, 2 << 30 / page.Size
	dir := b.TempDir()
	s, err := Resume(vfs.Unsynced, dir, pages)
	require.NoError(b, err)
	s.sizes.maxSegment /= 16 // as the blocks are
	for range written / run {
		blocks, first := make([]Block, run), page.Number(rand.IntN(pages/8/run)*run)
		for i := range blocks {
			blocks[i] = Block{Number: first + page.Number(i), Data: make([]byte, page.Size/16)}
			binary.BigEndian.PutUint64(blocks[i].Hash[:], rand.Uint64())
		}
		require.NoError(b, s.Append(blocks, Stamp{}))
		_, err = s.Tidy()
		require.NoError(b, err)
	}
	require.NoError(b, s.Close())
	for b.Loop() {
		s, err := Resume(vfs.Unsynced, dir, pages)
		require.NoError(b, err)
		s.Tree().Root()
		require.NoError(b, s.Close())
	}
}
