//go:build external

package qcow2

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The counts of clusters lie on both sides of the one at which the refcounts need a second block.
func TestQEMUAcceptsLargeDisks(t *testing.T) {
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
