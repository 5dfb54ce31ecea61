package qcow2_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func TestWritesInAnyOrderReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk")
	rapid.Check(t, func(t *rapid.T) {
		f, err := os.Create(path)
		require.NoError(t, err)
		defer f.Close()
		want := make([]byte, page.Size*rapid.IntRange(1, 100).Draw(t, "blocks"))
		w := qcow2.NewWriter(f, int64(len(want)))
		for i := range rapid.IntRange(0, 6).Draw(t, "writes") {
			off := rapid.IntRange(0, len(want)).Draw(t, "offset")
			data := bytes.Repeat([]byte{byte(i)}, rapid.IntRange(0, len(want)-off).Draw(t, "length"))
			copy(want[off:], data)
			_, err := w.WriteAt(data, int64(off))
			require.NoError(t, err)
		}
		_, err = w.WriteAt([]byte{1}, int64(len(want)))
		require.ErrorContains(t, err, "outside")
		require.NoError(t, w.Finish())

		disk, err := source.Open(path, source.Detect)
		require.NoError(t, err)
		defer disk.Close()
		got := make([]byte, disk.Size())
		for e, err := range disk.Extents() {
			require.NoError(t, err)
			copy(got[e.Offset:], e.Data)
		}
		require.True(t, bytes.Equal(want, got))
	})
}
