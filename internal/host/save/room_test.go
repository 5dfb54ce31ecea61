package save

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestASaveThatWouldEatIntoWhatOthersNeedIsRefusedBeforeItWrites(t *testing.T) {
	const size, kept = 1 << 40, 1 << 36
	r := newRig(t, testPages)
	k, s := r.saved(a), r.stores[b]
	s.cfg.KeptFree = func(int64) int64 { return kept }
	spare, drafted := int64(3*page.Size), false
	s.space = func(dir string) (_, free int64, _ error) {
		if files, _ := os.ReadDir(dir); len(files) > 0 && spare < 4*page.Size {
			drafted = true
		}
		return size, kept + spare, nil
	}
	require.ErrorIs(t, s.Secure(t.Context(), k, b, everyNode), ErrNoRoom)
	require.False(t, drafted)

	spare = 16 * page.Size // far less than the memory, and more than its save
	s.claimed.Store(spare - 3*page.Size)
	require.ErrorIs(t, s.Secure(t.Context(), k, b, everyNode), ErrNoRoom, "another draft has claimed it")
	s.claimed.Store(0)
	require.NoError(t, s.Secure(t.Context(), k, b, everyNode))
	require.Zero(t, s.claimed.Load())
}

func TestSavesGiveWayBeforeAnythingElseAndNotOnAFullDisk(t *testing.T) {
	const size, kept = 1 << 40, 1 << 36
	for free, want := range map[int64]bool{kept: false, kept * 7 / 8: true, kept / 2: true, 0: false} {
		s := &Store{cfg: Config{KeptFree: func(int64) int64 { return kept }}, space: func(string) (_, _ int64, _ error) { return size, free, nil }}
		require.Equal(t, want, s.Crowds(), free)
	}
}
