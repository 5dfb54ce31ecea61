//go:build external

package nbd

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

func uri(socket string) string { return "nbd+unix:///?socket=" + socket }

func run(t testing.TB, program string, args ...string) string {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return string(out)
}

func TestNbdinfo(t *testing.T) {
	out := run(t, "nbdinfo", "--list", uri(listen(t, nbdtest.NewDisk(1<<20))))
	for _, want := range []string{
		"newstyle-fixed", "using structured packets", `export=""`, "export-size: 1048576", "can_flush: true", "can_fua: true", "can_trim: true",
		"can_zero: true", "block_size_minimum: 1", "block_size_preferred: 4096", "block_size_maximum: 33554432",
	} {
		require.Contains(t, out, want)
	}
}

func TestQemuIO(t *testing.T) {
	disk := nbdtest.NewDisk(64 << 20)
	run(t, "qemu-io", "-f", "raw", "-d", "unmap", uri(listen(t, disk)), "-c", "write -P 7 0 64M", "-c", "write -f -P 9 1001 13",
		"-c", "write -z 2001 5000", "-c", "discard 1M 1M", "-c", "flush", "-c", "read -P 9 1001 13", "-c", "read -P 7 2M 62M")
	want := bytes.Repeat([]byte{7}, 64<<20)
	copy(want[1001:], bytes.Repeat([]byte{9}, 13))
	clear(want[2001:7001])
	clear(want[1<<20 : 2<<20])
	require.True(t, bytes.Equal(want, disk.Bytes()))
}

func TestQemuImg(t *testing.T) {
	content := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[3<<20:])
	reference := filepath.Join(t.TempDir(), "reference.raw")
	require.NoError(t, os.WriteFile(reference, content, 0o600))
	disk := nbdtest.NewDisk(len(content))
	target := uri(listen(t, disk))
	run(t, "qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", reference, target)
	require.True(t, bytes.Equal(content, disk.Bytes()))
	require.Contains(t, run(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", reference, target), "identical")
}

type fioSide struct {
	IOPS  float64
	Bytes int `json:"io_bytes"`
}

func fio(t testing.TB, socket string, args ...string) (read, write fioSide) {
	path := filepath.Join(t.TempDir(), "result.json")
	run(t, "fio", append([]string{"--name=job", "--ioengine=nbd", "--uri=" + uri(socket), "--output-format=json", "--output=" + path}, args...)...)
	out, err := os.ReadFile(path)
	require.NoError(t, err)
	var result struct {
		Jobs [1]struct{ Read, Write fioSide }
	}
	require.NoError(t, json.Unmarshal(out[bytes.IndexByte(out, '{'):], &result))
	return result.Jobs[0].Read, result.Jobs[0].Write
}

func TestFioVerifies(t *testing.T) {
	read, write := fio(t, listen(t, nbdtest.NewDisk(32<<20)), "--rw=randwrite", "--bsrange=512-256k", "--iodepth=32", "--verify=crc32c")
	require.Positive(t, write.Bytes)
	require.Equal(t, write.Bytes, read.Bytes)
}

// filled returns an open file of ones. qemu-nbd would not send holes over the wire.
func filled(t testing.TB, size int) *os.File {
	f, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	t.Cleanup(func() { f.Close() })
	_, err = f.Write(bytes.Repeat([]byte{1}, size))
	require.NoError(t, err)
	return f
}

// qemuNBD serves a raw file until the test ends, and returns the socket's path.
func qemuNBD(t testing.TB, f *os.File) string {
	socket := filepath.Join(t.TempDir(), "s")
	cmd := exec.CommandContext(t.Context(), "qemu-nbd", "--persistent", "--socket", socket, "--format=raw", f.Name())
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	connect(t, dialUnix(socket)).Close()
	return socket
}

func TestClientAgainstQemuNBD(t *testing.T) {
	c := connect(t, dialUnix(qemuNBD(t, filled(t, 1<<20))))
	require.EqualValues(t, 1<<20, c.Size())
	require.NoError(t, c.WriteAt(t.Context(), []byte{5, 6, 7}, 511))
	require.NoError(t, c.Zero(t.Context(), 513, 1))
	got := make([]byte, 5)
	require.NoError(t, c.ReadAt(t.Context(), got, 510))
	require.Equal(t, []byte{1, 5, 6, 0, 1}, got)
}

// A cachedFile reads and writes the page cache, as qemu-nbd does between flushes.
type cachedFile struct {
	Device
	f *os.File
}

func (d cachedFile) ReadAt(_ context.Context, p []byte, off int64) error {
	_, err := d.f.ReadAt(p, off)
	return err
}

func (d cachedFile) WriteAt(_ context.Context, p []byte, off int64) error {
	_, err := d.f.WriteAt(p, off)
	return err
}

// BenchmarkFio compares the cost of the two servers alone: neither waits for storage.
func BenchmarkFio(b *testing.B) {
	const size = 4 << 20
	for _, load := range [][3]string{
		{"randread", "4k", "1"}, {"randread", "4k", "32"}, {"randwrite", "4k", "1"}, {"randwrite", "4k", "32"},
		{"read", "1m", "4"}, {"write", "1m", "4"},
	} {
		for _, server := range []string{"driftdesk", "qemu-nbd"} {
			b.Run(fmt.Sprintf("%s-%s-depth%s/%s", load[0], load[1], load[2], server), func(b *testing.B) {
				f := filled(b, size)
				socket := listen(b, cachedFile{nbdtest.NewDisk(size), f})
				if server == "qemu-nbd" {
					socket = qemuNBD(b, f)
				}
				for b.Loop() {
					read, write := fio(b, socket, "--rw="+load[0], "--bs="+load[1], "--iodepth="+load[2], "--time_based", "--runtime=2")
					b.ReportMetric(read.IOPS+write.IOPS, "IOPS")
				}
			})
		}
	}
}
