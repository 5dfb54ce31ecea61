//go:build long || external

package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func (d *desktop) export(extension string) (path string) {
	d.t.Helper()
	path = filepath.Join(d.t.TempDir(), d.name+extension)
	d.must("desktop", "export", d.name, path)
	return path
}

func TestExportAndImport(t *testing.T) {
	w := onLoopback(t)
	w.each("a disk comes back as it was", func(w *world) {
		m := w.idle(newName()).open(baseImage(baseKey))
		m.scribble()
		raw := m.export(".img")
		require.True(w.t, bytes.Equal(m.want, w.read(raw)))
		require.Contains(w.t, w.fails(failed, "desktop", "export", m.name, raw), "already exists")
		require.Contains(w.t, w.fails(refused, "desktop", "import", m.name, raw), "already exists")
		w.must("desktop", "stop", m.name)
		packed := m.export(".qcow2")

		w.must("desktop", "delete", m.name, "--keep", "0")
		w.fails(refused, "desktop", "export", m.name, raw+"2")
		files, _ := filepath.Glob(raw + "2*")
		require.Empty(w.t, files)
		for file, where := range map[string][]string{packed: {"--site", "north", "--on", "base"}, raw: {"--site", "south"}} {
			name := newName()
			w.must(append([]string{"desktop", "import", name, file, "--memory", "1MiB"}, where...)...)
			require.NotContains(w.t, w.must("image", "list"), "import-")
			w.must("move", name, "west")
			w.desktop(name).open(m.want).compare()
		}
	})
	w.each("a guest that uses its disk goes on", func(w *world) {
		d := w.boot(newName(), light())
		d.writes()
		file := d.export(".qcow2")
		d.writes()
		d.judge()
		require.Contains(w.t, w.must("desktop", "import", newName(), file, "--memory", "1MiB"), "is running")
	})
	w.each("a busy disk is caught at one moment", func(w *world) {
		// Write n puts its number in slot n%slots. The slots run backwards, against the export.
		const slots = 16
		at := func(n uint64) int64 { return diskBytes - page.Size - int64(n%slots)*diskBytes/2/slots }
		m := w.idle(newName()).open(nil)
		var acknowledged atomic.Uint64
		var stop atomic.Bool
		write := func() error {
			n := acknowledged.Load() + 1
			defer acknowledged.Store(n)
			return m.device.WriteAt(w.t.Context(), binary.LittleEndian.AppendUint64(nil, n), at(n))
		}
		for range slots {
			require.NoError(w.t, write())
		}
		var writer errgroup.Group
		writer.Go(func() (err error) {
			for err == nil && !stop.Load() {
				err = write()
			}
			return err
		})
		defer func() {
			stop.Store(true)
			require.NoError(w.t, writer.Wait())
		}()
		for _, to := range []string{"north", "south", "north"} {
			w.must("move", m.name, to, "--detach")
			last := acknowledged.Load()
			got := w.read(m.export(".img"))
			slot := func(n uint64) uint64 { return binary.LittleEndian.Uint64(got[at(n):]) }
			for slot(last+1) > last {
				last++
			}
			for n := last - slots + 1; n <= last; n++ {
				require.Equal(w.t, n, slot(n))
			}
		}
	})
}

func TestAnExportToAnotherSiteKeepsToTheUplinksRate(t *testing.T) {
	const rate = 1e6 / 8 // at which the noise would outlast any command, on however slow a machine
	w, noise := onLoopback(t), make([]byte, 8*mib)
	_, _ = rand.Read(noise)
	require.NoError(t, w.idle("alice").open(nil).device.WriteAt(t.Context(), noise, 0))
	w.must("site", "uplink", "north", "--mbit", "1")
	began := time.Now()
	w.on("south/1").must("desktop", "export", "alice", filepath.Join(t.TempDir(), "alice.img"))
	allowed := int(rate * time.Since(began).Seconds())
	openbug.Shows(t, "export-ignores-uplink", func(t openbug.T) { require.LessOrEqual(t, len(noise), allowed) })
}
