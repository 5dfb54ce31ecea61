package logbook

import (
	"archive/zip"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

// A file that cannot be decoded counts as empty, so a cluster would start on it all the same.
func TestTheLastReleasesLogbooksKeepTheirEntries(t *testing.T) {
	archive, err := zip.OpenReader("../../lab/e2e/testdata/stored/7abad894.zip")
	require.NoError(t, err)
	defer archive.Close()
	names, err := fs.Glob(archive, "north/*/logbook-*")
	require.NoError(t, err)
	require.Len(t, names, 6)
	for _, name := range names {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		l := decode(content)
		require.GreaterOrEqual(t, len(l.Entries), 3, name)
		require.Equal(t, content, l.encode(), "%s has lost a field", name)
	}
}
