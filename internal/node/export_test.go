package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func TestAnExportPassesOverARottenLayer(t *testing.T) {
	data, spare, want := t.TempDir(), t.TempDir(), bytes.Repeat([]byte{7}, page.Size)
	own, file := filepath.Join(data, "layers"), filepath.Join(data, "base.raw")
	require.NoError(t, os.WriteFile(file, want, 0o600))
	disk, err := source.Open(file, source.Raw)
	require.NoError(t, err)
	defer disk.Close()
	label := new(copies.Label)
	for _, folder := range []string{own, spare} {
		library, err := image.OpenLibrary(folder)
		require.NoError(t, err)
		label.Layers, err = importOnto(library, nil, disk)
		require.NoError(t, err)
	}
	rotten, err := os.OpenFile(image.LayerPath(own, label.Layers[0]), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer rotten.Close()
	_, err = rotten.WriteString("rot")
	require.NoError(t, err)

	for name, e := range map[string]Export{"--layers": {Layers: []string{spare}}, "--image": {Image: disk}} {
		e.Folder = filepath.Join(data, "desktops", "anns")
		base, err := e.openBase(t.Context(), t.TempDir(), label)
		require.NoError(t, err, name)
		got := make([]byte, page.Size)
		require.NoError(t, base.Read(0, got), name)
		require.Equal(t, want, got, name)
	}
}
