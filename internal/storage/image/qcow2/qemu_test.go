//go:build external

package qcow2

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The counts of clusters lie on both sides of the one at which the refcounts need a second block.
func TestQEMUAcceptsLargeDisks(t *testing.T) {
	const clusterSize, perBlock = 1 << wholeBits, 1 << wholeBits / 2
	const size, stride = 8 << 30, 3*clusterSize + 1
	for _, clusters := range []int64{0, 1, perBlock - 16, perBlock - 15} {
		create := func(name string) *os.File {
			f, err := os.Create(filepath.Join(t.TempDir(), name))
			require.NoError(t, err)
			t.Cleanup(func() { f.Close() })
			return f
		}
		raw, file := create("raw"), create("qcow2")
		require.NoError(t, raw.Truncate(size))
		w := NewWriter(file, size)
		for i := clusters - 1; i >= 0; i-- {
			for _, disk := range []io.WriterAt{raw, w} {
				_, err := disk.WriteAt([]byte{byte(i) | 1}, i*stride)
				require.NoError(t, err)
			}
		}
		require.NoError(t, w.Finish())
		for _, args := range [][]string{{"check", "-f", "qcow2", file.Name()}, {"compare", "-f", "qcow2", "-F", "raw", file.Name(), raw.Name()}} {
			out, err := exec.CommandContext(t.Context(), "qemu-img", args...).CombinedOutput()
			require.NoError(t, err, "%s", out)
		}
	}
}

// The increment is larger than its backing file, and needs several blocks of refcounts.
func TestQEMUReadsAnIncrement(t *testing.T) {
	t.Chdir(t.TempDir())
	files := map[string]*os.File{}
	for _, name := range []string{"raw", "base", "top"} {
		f, err := os.Create(name)
		require.NoError(t, err)
		t.Cleanup(func() { f.Close() })
		files[name] = f
	}
	require.NoError(t, files["raw"].Truncate(4<<30))
	base := NewWriter(files["base"], 1<<30)
	base.Label.Content = "a"
	top, err := NewIncrement(files["top"], 4<<30, Label{Content: "b", BackingFile: "base", BackingContent: "a"})
	require.NoError(t, err)
	for _, run := range []struct {
		to          *Writer
		off, length int64
		fill        byte
	}{{base, 0, 1 << 20, 1}, {top, 4096, 4096, 2}, {top, 3 * 4096, 8192, 0}, {top, 1<<30 - 4096, 20 << 20, 3}} {
		for _, disk := range []io.WriterAt{files["raw"], run.to} {
			_, err := disk.WriteAt(bytes.Repeat([]byte{run.fill}, int(run.length)), run.off)
			require.NoError(t, err)
		}
	}
	require.NoError(t, base.Finish())
	require.NoError(t, top.Finish())
	for _, args := range [][]string{{"check", "base"}, {"check", "top"}, {"compare", "-F", "raw", "top", "raw"}} {
		out, err := exec.CommandContext(t.Context(), "qemu-img", args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
}
