//go:build external

package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var exportMiB = flag.Int64("export-mib", 0, "how much data TestMeasureExportsAndImports writes to a disk of 64 GiB")

func TestMeasureExportsAndImports(t *testing.T) {
	if *exportMiB == 0 {
		t.Skip("a measurement: give -export-mib")
	}
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: []testbed.Site{{Name: west, Nodes: 3}}, Loopback: true})
	w.importBase(west)
	w.must("desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off")
	w.must("desktop", "stop", "alice")
	w.must("desktop", "set", "alice", "--disk", "64GiB")
	m := w.desktop("alice").open(nil)
	write := func(length, stride int64, snapshot string) {
		for off, data := int64(0), make([]byte, length); off < *exportMiB*mib; off += stride {
			_, _ = m.source.Read(data)
			require.NoError(t, m.device.WriteAt(t.Context(), data, off))
		}
		w.must("snapshot", "take", "alice", snapshot)
	}
	write(mib, mib, "a")
	write(page.Size, 100*page.Size, "b")
	timed := func(args ...string) {
		began := time.Now()
		w.must(append([]string{"desktop"}, args...)...)
		info, err := os.Stat(args[2])
		require.NoError(t, err)
		t.Logf("%s %s: %v, with a file of %d KiB", args[0], args[1], time.Since(began).Round(time.Millisecond), info.Size()>>10)
	}
	whole, changes := filepath.Join(w.dir, "a.qcow2"), filepath.Join(w.dir, "b.qcow2")
	for i := range 3 {
		name := fmt.Sprint("chain", i)
		timed("export", "alice", whole)
		require.NoError(t, os.Remove(whole))
		timed("export", "alice@a", whole)
		timed("export", "alice@b", changes, "--since", "a", "--backing", whole)
		timed("import", name, changes, "--memory", "1MiB")
		w.must("desktop", "delete", name, "--keep", "0")
		w.waitsOn()
		require.NoError(t, os.Remove(whole))
		require.NoError(t, os.Remove(changes))
	}
}
