package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestAnExportHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "disk.raw")
	fill := func(failure error) func(*os.File) error {
		return func(f *os.File) error {
			_, err := f.WriteString("disk")
			require.NoFileExists(t, path, "which is what a kill would leave")
			return errors.Join(err, failure)
		}
	}
	require.ErrorIs(t, createWhole(path, fill(io.ErrUnexpectedEOF)), io.ErrUnexpectedEOF)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
	require.NoError(t, createWhole(path, fill(nil)))
	require.FileExists(t, path)
}

func TestAnExportReplacesNoFileThatAppearsMeanwhile(t *testing.T) {
	lacking := func(string, string) error { return errors.ErrUnsupported }
	for _, ways := range [][]func(from, to string) error{{renameToNew, os.Link}, {lacking, os.Link}, {lacking, lacking}} {
		path := filepath.Join(t.TempDir(), "disk.raw")
		for _, content := range []string{"first", "second"} {
			require.NoError(t, os.WriteFile(path+content, []byte(content), 0o600))
		}
		require.NoError(t, publish(path+"first", path, ways...))
		require.NoFileExists(t, path+"first")
		require.ErrorContains(t, publish(path+"second", path, ways...), "already exists")
		require.FileExists(t, path+"second")
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "first", string(kept))
	}
}

func TestAWorkloadThatSaysNothingWritesOverNoImportedFileSystem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.raw")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("LABELONE"), 1<<17), 0o600))
	source, err := image.OpenSource(path)
	require.NoError(t, err)
	defer source.Close()
	for _, profile := range []*string{nil, new(""), new("# to be filled in\n")} {
		guest, err := guestOfFile(guestWish{profile: profile}, path, source)
		require.NoError(t, err)
		require.True(t, choice.Harmless(guest.args), guest.args)
	}
}
