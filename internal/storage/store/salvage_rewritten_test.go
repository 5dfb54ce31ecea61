package store

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAStoreThatWasCompactedAsItCaughtUpIsNotSalvagedAsWhole(t *testing.T) {
	const pages = 8
	dir, content := t.TempDir(), make([]byte, page.Size)
	s, err := Open(vfs.OS, dir, pages)
	require.NoError(t, err)
	defer s.Close()
	s.sizes = smallSizes
	for range 4 { // a write, and then blocks that do not move the position
		_, _ = rand.Read(content)
		require.NoError(t, s.Append([]Block{Pack(1, page.Sum(content), content)}, Stamp{Position: Position{Seq: 1}}))
	}
	for more := true; more; {
		more, err = s.Tidy()
		require.NoError(t, err)
	}
	require.NoError(t, s.Sync())
	saved, whole, err := Salvage(vfs.OS, dir, pages)
	require.NoError(t, err)
	require.NoError(t, saved.Close())
	openbug.Shows(t, "node-export-saves-half-replica", func(t openbug.T) { require.False(t, whole) })
}
