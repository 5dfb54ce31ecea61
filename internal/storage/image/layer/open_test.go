package layer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A truncation stands for a disk that hangs: it takes the index out of the page cache, and no fault can bring it back.
func TestALookupInAnOpenLayerNeedsNoDisk(t *testing.T) {
	file, name := writeSample(t)
	opened, err := Open(file.Name(), name)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(0))

	next, err := opened.Next(4)
	require.NoError(t, err)
	require.Equal(t, page.Sum(block(6)), next.Hash)
	found, ok := opened.Find(next.Hash)
	require.True(t, ok)
	require.EqualValues(t, 6, found)
	require.NoError(t, opened.Match(3, block(6)))

	got := make([]byte, page.Size)
	require.NoError(t, opened.Read(4, got, zeros), "a hole")
	require.ErrorAs(t, opened.Read(6, got, zeros), new(*CorruptError))
}
