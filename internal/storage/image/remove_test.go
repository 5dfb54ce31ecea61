package image

import (
	"context"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func requireRemoved(t *testing.T, l *Library, name page.Hash) {
	t.Helper()
	removed, err := l.Remove(name, time.Now())
	require.NoError(t, err)
	require.True(t, removed)
}

func TestAHeldLayerIsNotRemoved(t *testing.T) {
	beforeImport := time.Now()
	l, name := stocked(t)
	kept := func(since time.Time) {
		t.Helper()
		removed, err := l.Remove(name, since)
		require.NoError(t, err)
		require.False(t, removed)
		require.NoError(t, l.Verify(t.Context(), name))
	}
	kept(beforeImport)
	first, second := l.Hold(name), l.Hold(name)
	first()
	kept(time.Now())
	beforeRelease := time.Now()
	second()
	kept(beforeRelease)
	requireRemoved(t, l, name)
	require.Empty(t, filesIn(t, l))
}

func TestOwnLayersAreThoseWithACopyOrAPartOutsideSharedFolders(t *testing.T) {
	shared, _ := stocked(t)
	l, part := newLibrary(t, shared.dir), page.Hash{1}
	whole := importDisk(t, l, sample(2))[0]
	require.NoError(t, os.WriteFile(LayerPath(l.dir, part)+partialSuffix, nil, 0o600))
	own, err := l.Own()
	require.NoError(t, err)
	require.ElementsMatch(t, []page.Hash{whole, part}, own)
	requireRemoved(t, l, part)
	require.Len(t, filesIn(t, l), 1)
}

func TestPatrolFindsWhatVerifyHasNoReasonToSuspect(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			l, name := stocked(t)
			require.NoError(t, l.Verify(t.Context(), name))
			require.NoError(t, l.Patrol(t.Context(), name, math.MaxInt64))
			damage.rot(t, l, name)
			requireCorrupt(t, name, l.Patrol(t.Context(), name, math.MaxInt64))
		})
	}
}

func TestASlowPatrolEndsWithItsContext(t *testing.T) {
	l, name := stocked(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, l.Patrol(ctx, name, 1), context.Canceled)
}
