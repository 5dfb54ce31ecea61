package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

func TestAStoreThatWasCatchingUpIsNotSalvagedAsWhole(t *testing.T) {
	const pages = 8
	dir, content := t.TempDir(), make([]byte, page.Size)
	s, err := Open(vfs.OS, dir, pages)
	require.NoError(t, err)
	defer s.Close()
	wholeAfter := func(seq uint64, blocks ...Block) bool {
		require.NoError(t, s.Append(blocks, Stamp{Position: Position{Seq: seq}}))
		require.NoError(t, s.Sync())
		saved, whole, err := Salvage(vfs.OS, dir, pages)
		require.NoError(t, err)
		require.NoError(t, saved.Close())
		return whole
	}
	content[0] = 1
	block := Pack(1, page.Sum(content), content)
	require.False(t, wholeAfter(0, block), "a new replica's first blocks")
	require.True(t, wholeAfter(5), "it has them all")
	require.True(t, wholeAfter(6, block), "a write")
	require.False(t, wholeAfter(6, block), "blocks that it had missed")
	require.False(t, wholeAfter(6))
	require.True(t, wholeAfter(9, block))
}
