package disk

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

func TestAReadThatIsStuckOnTheHostsDiskIsAnsweredByItsPeers(t *testing.T) {
	var armed, freed atomic.Bool
	d := hookedDisk(t, make([]byte, 4*borrowBlocks*page.Size), func(op memfs.Op, name string) error {
		if op == memfs.OpRead && strings.Contains(name, "/disk/") && armed.CompareAndSwap(true, false) {
			select {
			case <-t.Context().Done():
			case <-time.After(time.Minute):
			}
			freed.Store(true)
		}
		return nil
	})
	want := bytes.Repeat([]byte("abcdefg"), borrowBlocks*page.Size/4)
	require.NoError(t, d.WriteAt(t.Context(), want, page.Size))
	read := func() {
		got := make([]byte, len(want))
		require.NoError(t, d.ReadAt(t.Context(), got, page.Size))
		require.True(t, bytes.Equal(want, got))
	}
	for armed.Store(true); armed.Load(); { // until the blocks are no longer shown from memory
		read()
	}
	copy(want[5:], "later")
	require.NoError(t, d.WriteAt(t.Context(), []byte("later"), page.Size+5))
	read()
	require.False(t, freed.Load(), "the read waited for the disk")
}
