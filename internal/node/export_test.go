package node

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
	"github.com/driftdesk/driftdesk/internal/storage/store"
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

// A rationed context ends once it has been looked at so many times.
type rationed struct {
	context.Context
	looks int
}

func (r *rationed) Err() error {
	if r.looks--; r.looks < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAnExportPassesOverHoles(t *testing.T) {
	const blocks = 4096
	data, sevens := t.TempDir(), bytes.Repeat([]byte{7}, page.Size)
	folder, file := filepath.Join(data, "desktops", "anns"), filepath.Join(data, "base.raw")
	want := make([]byte, blocks*page.Size)
	for _, n := range []int{3, 500, 900} {
		want[n*page.Size] = 1
	}
	require.NoError(t, os.WriteFile(file, want[:1000*page.Size], 0o600))
	disk, err := source.Open(file, source.Raw)
	require.NoError(t, err)
	defer disk.Close()
	library, err := image.OpenLibrary(filepath.Join(data, "layers"))
	require.NoError(t, err)
	var label copies.Label
	label.DiskBytes = blocks * page.Size
	label.Layers, err = importOnto(library, nil, disk)
	require.NoError(t, err)

	require.NoError(t, os.MkdirAll(folder, 0o700))
	overlay, err := store.Open(vfs.OS, filepath.Join(folder, "disk"), blocks)
	require.NoError(t, err)
	for n, content := range map[page.Number][]byte{4: sevens, 500: make([]byte, page.Size), blocks - 1: sevens} {
		copy(want[n.Offset():], content)
		require.NoError(t, overlay.Append([]store.Block{store.Pack(n, page.Sum(content), content)}, store.Stamp{}))
	}
	require.NoError(t, overlay.Sync())
	require.NoError(t, overlay.Close())
	text, err := json.Marshal(label)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "label"), text, 0o600))

	saved, err := os.Create(filepath.Join(data, "saved.raw"))
	require.NoError(t, err)
	defer saved.Close()
	_, err = Export{Folder: folder}.To(&rationed{t.Context(), blocks / 100}, saved)
	require.NoError(t, err)
	got, err := os.ReadFile(saved.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got))

	label.Rollback.Undo = 9
	text, err = json.Marshal(label)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "label"), text, 0o600))
	found, err := Export{Folder: folder}.To(t.Context(), saved)
	require.NoError(t, err)
	require.EqualValues(t, 9, found.Undo, "a disk that is being rolled back names its undo")
}
