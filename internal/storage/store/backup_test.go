package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// backUp copies a store's folder as rsync does: it lists the files first, and passes over those that have gone by their turn.
func backUp(t *testing.T, from vfs.FS, afterEach func()) vfs.FS {
	names, err := from.List(testDir)
	require.NoError(t, err)
	to := memfs.New()
	require.NoError(t, to.MkdirAll(testDir))
	for _, name := range names {
		path := filepath.Join(testDir, name)
		if content, err := vfs.ReadFile(from, path); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
			require.NoError(t, vfs.WriteFile(to, path, content))
		}
		afterEach()
	}
	return to
}

func TestABackupOfAStoreInUseHasWhatWasWrittenBeforeIt(t *testing.T) {
	files, want := memfs.New(), state{}
	s := openSmall(t, files)
	for n := range page.Number(13) {
		put(t, s, blockOf(n, rawContent))
		want[n] = rawContent
	}
	restores := func(t require.TestingT, backup vfs.FS) { want.check(t, openSmall(t, backup)) }
	restores(t, backUp(t, files, func() {}))

	live := backUp(t, files, func() {
		for range 3 {
			put(t, s, blockOf(3, rawContent), blockOf(4, rawContent), blockOf(5, rawContent)) // all that the second segment holds
		}
	})
	openbug.Shows(t, "live-backup-restores-blank-disk", func(t openbug.T) { restores(t, live) })
}
