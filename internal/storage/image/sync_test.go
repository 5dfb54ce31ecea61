package image

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// failSync fails the library's nth sync from now, and as Linux does, no later one.
func failSync(l *Library, nth int) {
	l.sync = func(f *os.File) error {
		if nth--; nth == 0 {
			return syscall.EIO
		}
		return f.Sync()
	}
}

func TestAFetchWhoseSyncFailsLeavesNoCopyThatCounts(t *testing.T) {
	source := newLibrary(t)
	name := importDisk(t, source, noise(1, syncEvery/page.Size+10))[0]
	for nth, when := range []string{"midway", "at the end", "of the folder"} {
		t.Run(when, func(t *testing.T) {
			l := newLibrary(t)
			failSync(l, nth+1)
			_, err := ensure(t.Context(), l, name, source.Serve, source.Serve)
			require.ErrorIs(t, err, syscall.EIO)
			require.Error(t, l.Verify(t.Context(), name))
			require.True(t, l.Lacks(name))
			require.NoFileExists(t, LayerPath(l.dir, name)+partialSuffix)

			_, err = ensure(t.Context(), l, name, source.Serve)
			require.NoError(t, err)
			require.False(t, l.Lacks(name))
		})
	}
}

func TestARepairCountsAndIsToldOnlyOnceItIsSynced(t *testing.T) {
	good, name := stocked(t)
	l, _ := stocked(t)
	var told []*CorruptError
	l.OnRepair(func(damage *CorruptError) { told = append(told, damage) })
	damages["a bit in the data"].edit(t, l, name)
	failSync(l, 1)
	_, err := ensure(t.Context(), l, name, good.Serve)
	require.ErrorIs(t, err, syscall.EIO)
	requireCorrupt(t, name, l.Scrub(t.Context(), name))
	require.Empty(t, told)

	_, err = ensure(t.Context(), l, name, good.Serve)
	require.NoError(t, err)
	require.Len(t, told, 1)
	require.ErrorContains(t, told[0], "is damaged")
}
