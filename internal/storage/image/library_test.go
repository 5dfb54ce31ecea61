package image

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestVerifyNoticesAChangedFile(t *testing.T) {
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			l, name := stocked(t)
			require.NoError(t, l.Verify(t.Context(), name))
			damage.edit(t, l, name)
			requireCorrupt(t, name, l.Verify(t.Context(), name))

			importDisk(t, l, sample(1))
			require.NoError(t, l.Verify(t.Context(), name))
		})
	}
}

func TestVerifyRemembersAndScrubDoesNot(t *testing.T) {
	l, name := stocked(t)
	require.NoError(t, l.Verify(t.Context(), name))
	flip(0).rot(t, l, name)
	require.NoError(t, l.Verify(t.Context(), name))
	require.False(t, l.Lacks(name))
	requireCorrupt(t, name, l.Scrub(t.Context(), name))
	requireCorrupt(t, name, l.Verify(t.Context(), name))
	require.True(t, l.Lacks(name))

	importDisk(t, l, sample(1))
	require.NoError(t, l.Verify(t.Context(), name))
	require.False(t, l.Lacks(name))
}

func TestACancelledVerifyLeavesNoVerdict(t *testing.T) {
	l, name := stocked(t)
	flip(0).edit(t, l, name)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, l.Verify(ctx, name), context.Canceled)
	requireCorrupt(t, name, l.Verify(t.Context(), name))
}

func TestSharedFolders(t *testing.T) {
	shared, name := stocked(t)
	l := newLibrary(t, shared.dir)
	require.True(t, l.Has(name))
	require.False(t, l.Has(page.Zero))
	requireMissing(t, page.Zero, l.Verify(t.Context(), page.Zero))
	requireContent(t, sample(1), open(t, l, name))

	importDisk(t, l, sample(1))
	stack := importDisk(t, l, sample(2), name)
	listed, err := l.List()
	require.NoError(t, err)
	require.ElementsMatch(t, stack, listed)

	flip(0).edit(t, l, name)
	requireCorrupt(t, name, l.Verify(t.Context(), name))
	requireRemoved(t, l, name)
	require.NoError(t, l.Verify(t.Context(), name))

	_, err = OpenLibrary(t.TempDir(), filepath.Join(shared.dir, "mistyped"))
	require.ErrorContains(t, err, "mistyped")
}

func TestTheNameDependsOnlyOnTheContent(t *testing.T) {
	l, name := stocked(t)
	disk := sample(1)
	m, err := l.Import(int64(len(disk))-100, nil)
	require.NoError(t, err)
	var offset int64
	for piece := range slices.Chunk(disk[:sampleBlocks*page.Size], 7*page.Size) {
		require.NoError(t, m.Write(offset, piece))
		offset += int64(len(piece))
	}
	layers, err := m.Commit()
	require.NoError(t, err)
	require.Equal(t, []page.Hash{name}, layers)
	require.Equal(t, "d70eea24f17f49f56aae65b3d721dd84c5aef854f992333c4d0243e47fc99ad9", name.String(), "a change of format renames every layer")
}

func TestAPartialBlockIsFilledWithZeros(t *testing.T) {
	l := newLibrary(t)
	want := make([]byte, 2*page.Size)
	copy(want, noise(1, 2)[:5000])
	requireContent(t, want, open(t, l, importDisk(t, l, want[:5000])...))
}

func TestImportRefusesBadInput(t *testing.T) {
	l, name := stocked(t)
	for _, size := range []int64{-1, 0, 16 << 40} {
		_, err := l.Import(size, nil)
		require.ErrorContains(t, err, "smaller than 16 TiB")
	}
	_, err := l.Import(page.Size, []page.Hash{name})
	require.ErrorContains(t, err, "smaller than its parent")
	_, err = l.Import(page.Size, []page.Hash{page.Zero})
	requireMissing(t, page.Zero, err)

	m, err := l.Import(4*page.Size, nil)
	require.NoError(t, err)
	require.NoError(t, m.Write(page.Size, noise(1, 1)))
	require.ErrorContains(t, m.Write(page.Size, noise(1, 1)), "out of order")
	require.ErrorContains(t, m.Write(-page.Size, noise(1, 1)), "out of order")
	require.ErrorContains(t, m.Write(2*page.Size+1, noise(1, 1)), "not a multiple")
	require.ErrorContains(t, m.Write(3*page.Size, noise(1, 2)), "do not fit")
	m.Abort()
	require.ErrorIs(t, m.Write(3*page.Size, noise(1, 1)), errImportOver)
	require.Len(t, filesIn(t, l), 1)
}

func TestAFailedImportLeavesNothing(t *testing.T) {
	l := newLibrary(t)
	m, err := l.Import(page.Size, nil)
	require.NoError(t, err)
	require.NoError(t, m.Write(0, noise(1, 1)))
	require.NoError(t, m.file.Close())
	_, err = m.Commit()
	require.ErrorContains(t, err, "closed")
	require.Empty(t, filesIn(t, l))

	crashed, err := l.Import(page.Size, nil)
	require.NoError(t, err)
	defer crashed.Abort()
	_, err = OpenLibrary(l.dir)
	require.NoError(t, err)
	require.Empty(t, filesIn(t, l))
}
