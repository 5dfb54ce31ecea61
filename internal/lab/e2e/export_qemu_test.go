//go:build external

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestQEMUReadsAnExport(t *testing.T) {
	w := onLoopback(t)
	m := w.idle("alice").open(baseImage(baseKey))
	m.scribble()
	want, packed := w.write("want.raw", m.want), m.export(".qcow2")
	for _, args := range [][]string{{"check", "-f", "qcow2", packed}, {"compare", "-f", "qcow2", packed, want}, {"compare", "-f", "raw", m.export(".img"), want}} {
		out, err := exec.CommandContext(w.soon(), "qemu-img", args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
}

func TestAChainOfExportsIsReadByQEMUAndImportedAgain(t *testing.T) {
	w := onLoopback(t)
	m := w.idle("alice").open(baseImage(baseKey))
	file := func(name string) string { return filepath.Join(w.dir, name+" 09:00.qcow2") }
	since := func(day, before, backing string) []string {
		return []string{"desktop", "export", "alice@" + day, file(day), "--since", before, "--backing", backing}
	}
	m.scribble()
	w.must("snapshot", "take", "alice", "mon")
	w.must("desktop", "export", "alice@mon", file("mon"))

	m.scribble()
	w.must("snapshot", "take", "alice", "tue")
	require.Contains(t, w.fails(refused, since("tue", "mon", m.export(".qcow2"))...), "does not say which snapshot")
	w.must(since("tue", "mon", file("mon"))...)

	m.want = append(m.want, make([]byte, mib)...)
	w.must("desktop", "stop", "alice")
	w.must("desktop", "set", "alice", "--disk", fmt.Sprint(len(m.want)))
	m = m.open(m.want)
	m.writeSecret(len(m.want)/page.Size - 1)
	w.must("snapshot", "take", "alice", "wed")
	require.Contains(t, w.fails(refused, since("wed", "tue", file("mon"))...), "is not an export of snapshot tue")
	w.must(since("wed", "tue", file("tue"))...)
	require.Len(t, w.read(file("wed")), 6*page.Size, "a block, the header and four tables")

	for _, args := range [][]string{{"check", file("tue")}, {"compare", file("wed"), w.write("want.raw", m.want)}} {
		out, err := exec.CommandContext(w.soon(), "qemu-img", args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	w.must("desktop", "import", "again", file("wed"), "--on", "base", "--site", "north", "--memory", "1MiB")
	w.desktop("again").open(m.want).compare()
}
