package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestReadersSeeStagedBlocksAsIfTheyWereAppended(t *testing.T) {
	_, staging := threeSegments(t)
	_, plain := threeSegments(t)
	writes := [][]Block{
		{blockOf(1, compressedContent), {Number: 2}, {Number: 3, Hash: page.Zero}, blockOf(9, rawContent)},
		{{Number: 1, Hash: page.Zero}, blockOf(2, compressedContent), {Number: 4}},
	}
	view := func(s *Store) []any {
		content := make([]byte, 10*page.Size)
		hashes, err := s.Read(0, content)
		require.NoError(t, err)
		changes, err := s.Changes(hashtree.New(s.pages), s.pages)
		require.NoError(t, err)
		blocks, err := s.Get([]page.Number{9, 1, 2, 5})
		require.NoError(t, err)
		var got []page.Hash
		for _, b := range append(changes, blocks...) {
			unpacked := make([]byte, page.Size)
			require.NoError(t, b.Unpack(unpacked))
			got = append(got, b.Hash, page.Sum(unpacked))
		}
		var held []page.Number
		for n, ok := s.Next(0); ok; n, ok = s.Next(n + 1) {
			held = append(held, n)
		}
		return []any{content, hashes, got, held, s.Len(), s.Hash(1), s.Hash(4)}
	}
	durable := staging.Tree().Root()
	for _, blocks := range writes {
		staging.Stage(blocks)
		put(t, plain, blocks...)
		require.Equal(t, view(plain), view(staging))
	}
	put(t, staging, blockOf(8, rawContent))
	put(t, plain, blockOf(8, rawContent))
	require.Equal(t, view(plain), view(staging))
	put(t, staging, Block{Number: 8})
	put(t, plain, Block{Number: 8})
	require.Equal(t, durable, staging.Tree().Root())
	for _, blocks := range writes {
		put(t, staging, blocks...)
		staging.Unstage(blocks)
		require.Equal(t, view(plain), view(staging))
	}
	require.Empty(t, staging.staged)
}
