//go:build external

package image

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// onDevice returns a library on a file system of its own, and a way to blank a block of a file beneath the page cache. It needs root.
func onDevice(t *testing.T) (l *Library, lose func(path string, offset int64)) {
	device, dir := filepath.Join(t.TempDir(), "device"), t.TempDir()
	sh := func(program string, args ...string) {
		out, err := exec.Command(program, args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	sh("mkfs.ext4", "-q", "-b", "4096", device, "16M")
	sh("mount", "-o", "loop", device, dir)
	t.Cleanup(func() { sh("umount", "--lazy", dir) })
	l, err := OpenLibrary(dir)
	require.NoError(t, err)
	return l, func(path string, offset int64) {
		cached, err := os.ReadFile(path)
		require.NoError(t, err)
		all, err := os.ReadFile(device)
		require.NoError(t, err)
		file, err := os.OpenFile(device, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(make([]byte, page.Size), int64(bytes.Index(all, cached[offset:offset+page.Size])))
		require.NoError(t, err)
	}
}

func TestThePageCacheDoesNotVouchForALayer(t *testing.T) {
	good, name := stocked(t)
	for part, slot := range map[string]int{"a block": 300, "the index": sampleBlocks} {
		t.Run(part, func(t *testing.T) {
			l, lose := onDevice(t)
			path := LayerPath(l.dir, importDisk(t, l, sample(1))[0])
			lose(path, layer.Offset(slot))
			requireCorrupt(t, name, l.Patrol(t.Context(), name, 1<<40))
			requireCorrupt(t, name, l.Scrub(t.Context(), name))

			require.NoError(t, os.Rename(path, path+partialSuffix)) // as a daemon leaves it that dies after a failed sync
			sent, err := ensure(t.Context(), l, name, good.Serve)
			require.NoError(t, err)
			require.GreaterOrEqual(t, sent, int64(page.Size))
			require.NoError(t, l.Scrub(t.Context(), name))
		})
	}
}

// Many nodes of one machine may share a folder, and would each read all of it from one disk as they start.
func TestOnlyAScrubReadsASharedLayerPastTheCache(t *testing.T) {
	shared, lose := onDevice(t)
	name := importDisk(t, shared, sample(1))[0]
	lose(LayerPath(shared.dir, name), layer.Offset(300))
	l := newLibrary(t, shared.dir)
	require.NoError(t, l.Verify(t.Context(), name))
	requireCorrupt(t, name, l.Patrol(t.Context(), name, 1<<40))
	requireCorrupt(t, name, l.Scrub(t.Context(), name))
}
