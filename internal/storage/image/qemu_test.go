//go:build external

package image

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func qemuImg(t *testing.T, args ...string) {
	out, err := exec.CommandContext(t.Context(), "qemu-img", args...).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func importFile(t *testing.T, l *Library, path string) []page.Hash {
	s, err := OpenSource(path)
	require.NoError(t, err)
	defer s.Close()
	m, err := l.Import(s.Size(), nil)
	require.NoError(t, err)
	defer m.Abort()
	for e, err := range s.Extents() {
		require.NoError(t, err)
		require.NoError(t, m.Write(e.Offset, e.Data))
	}
	layers, err := m.Commit()
	require.NoError(t, err)
	return layers
}

func TestQcow2FilesGiveTheSameLayerAsRaw(t *testing.T) {
	disk := slices.Concat(sample(1), bytes.Repeat([]byte("driftdesk"), 400_001), make([]byte, 70_000), noise(2, 3)[:9000])
	l, raw := newLibrary(t), filepath.Join(t.TempDir(), "disk.raw")
	require.NoError(t, os.WriteFile(raw, disk, 0o600))
	want := importDisk(t, l, disk)
	require.Equal(t, want, importFile(t, l, raw))

	for _, options := range []string{
		"-o compat=1.1", "-o compat=0.10", "-o cluster_size=512", "-o cluster_size=2M", "-o preallocation=metadata",
		"-c -o cluster_size=512", "-c -o cluster_size=4k", "-c -o cluster_size=16k,compat=0.10", "-c -o compression_type=zstd,cluster_size=512",
		"-c -o compression_type=zstd,cluster_size=8k", "-o lazy_refcounts=on,refcount_bits=1", "-o preallocation=falloc",
		"-c", "-c -o cluster_size=2M", "-c -o compression_type=zstd", "-c -o compression_type=zstd,cluster_size=2M",
	} {
		t.Run(options, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "disk.qcow2")
			qemuImg(t, slices.Concat([]string{"convert", "-f", "raw", "-O", "qcow2"}, strings.Fields(options), []string{raw, path})...)
			require.Equal(t, want, importFile(t, l, path))

			info, err := os.Stat(path)
			require.NoError(t, err)
			require.NoError(t, os.Truncate(path, info.Size()*3/4))
			_, err = OpenSource(path)
			require.ErrorContains(t, err, "truncated")
		})
	}
}

func TestFilesThatCannotStandAloneAreRefused(t *testing.T) {
	dir := t.TempDir()
	base, path := filepath.Join(dir, "base.raw"), filepath.Join(dir, "disk")
	qemuImg(t, "create", "-f", "raw", base, "1M")
	for want, options := range map[string][]string{
		"backing file":       {"-f", "qcow2", "-F", "raw", "-b", base},
		"external data file": {"-f", "qcow2", "-o", "data_file=" + filepath.Join(dir, "data")},
		"extended L2":        {"-f", "qcow2", "-o", "extended_l2=on"},
		"a vdi":              {"-f", "vdi"},
		"a qed":              {"-f", "qed"},
		"a vhd image":        {"-f", "vpc"},
		"a fixed vhd":        {"-f", "vpc", "-o", "subformat=fixed"},
		"a vmdk":             {"-f", "vmdk", "-o", "subformat=streamOptimized"},
		"descriptor":         {"-f", "vmdk", "-o", "subformat=monolithicFlat"},
		"a parallels":        {"-f", "parallels"},
		"qcow version 1":     {"-f", "qcow"},
		"vhdx":               {"-f", "vhdx"},
	} {
		qemuImg(t, slices.Concat([]string{"create"}, options, []string{path, "1M"})...)
		_, err := OpenSource(path)
		require.ErrorContains(t, err, want)
	}
}
