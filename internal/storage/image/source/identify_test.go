package source

import (
	"archive/tar"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// with returns whole blocks of zeros, with some bytes at an offset, which counts from the end if it is negative.
func with(offset int, magic string) []byte {
	file := make([]byte, headSize)
	copy(file[(offset+len(file))%len(file):], magic)
	return file
}

func TestFilesThatAreNoDiskAreRefused(t *testing.T) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	require.NoError(t, w.WriteHeader(&tar.Header{Name: "vm.ovf"}))
	require.NoError(t, w.Close())
	for want, file := range map[string][]byte{
		"a tar archive":  archive.Bytes(),
		"a qed image":    with(0, "QED\x00"),
		"a fixed vhd":    slices.Concat(partitioned(false, 8), with(0, "conectix")[:512]),
		"a dmg":          with(-512, "koly\x00\x00\x00\x04"),
		"an ISO":         with(0x8001, "CD001"),
		"a Linux kernel": with(510, "\x55\xaa\xeb\x66HdrS"),
		"gunzip":         with(0, "\x1f\x8b\x08"),
		"bunzip2":        with(0, "BZh11AY&SY"),
		"unlzma":         with(0, "\x5d\x00\x00\x80\x00"),
		"unzstd":         with(0, "\x50\x2a\x4d\x18\x04"),
		"unzip":          with(0, "PK\x03\x04"),
		"7z x":           with(0, "7z\xbc\xaf\x27\x1c"),
		"unrar":          with(0, "Rar!\x1a\x07\x01\x00"),
		"a web page":     []byte("\n<!DOCTYPE html><html>" + strings.Repeat(" ", 490)),
		"an XML":         []byte(`<?xml version="1.0"?><Error/>`),
		"a short text":   []byte("version https://git-lfs.github.com/spec/v1\n"),
	} {
		path := writeFile(t, file)
		_, err := Open(path, Detect)
		require.ErrorIs(t, err, ErrNotRaw, want)
		require.ErrorContains(t, err, want)

		forced, err := Open(path, Raw)
		require.NoError(t, err)
		require.Equal(t, roundUp(int64(len(file))), forced.Size())
		require.NoError(t, forced.Close())
	}
	misnamed := filepath.Join(t.TempDir(), "office.QCOW2")
	require.NoError(t, os.WriteFile(misnamed, with(0, ""), 0o600))
	_, err := Open(misnamed, Detect)
	require.ErrorContains(t, err, "has no such header")
}

func TestDisksOfNoiseOrTextAreNotMistakenForOtherFiles(t *testing.T) {
	head, noise := make([]byte, page.Size), rand.NewChaCha8([32]byte{1})
	for range 20_000 {
		_, _ = noise.Read(head)
		require.NoError(t, identify("disk", head, head, 1<<30))
	}
	text := bytes.Repeat([]byte("1,2\n"), page.Size)
	require.NoError(t, identify("disk", text, text, 1<<30))
	hybrid := with(0x8001, "CD001")
	copy(hybrid[510:], "\x55\xaa")
	require.NoError(t, identify("disk.iso", hybrid, nil, 1<<30))
}

func TestChangesAndDoubtsAreSaid(t *testing.T) {
	open := func(file []byte) *Source {
		s, err := Open(writeFile(t, file), Detect)
		require.NoError(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	require.Empty(t, open(formatted(2)).Changes())
	odd := open(append(formatted(2), 1))
	require.Equal(t, []string{"the disk grows from 8193 to 12288 bytes, with zeros, to be whole blocks of 4 KiB"}, odd.Changes())
	require.Empty(t, odd.Doubt())
	require.Contains(t, open(with(0, "")[:5000]).Doubt(), "not whole sectors")
	snapshots := open(tinyQcow2(func(h *qcow2.HeaderFieldsV2) { h.NbSnapshots, h.SnapshotsOffset = 2, 512 }))
	require.Contains(t, snapshots.Changes()[0], "not its 2 snapshots")
}

func TestAFileThatIsInUseIsRefused(t *testing.T) {
	path := writeFile(t, formatted(2))
	s, err := Open(path, Detect)
	require.NoError(t, err)
	defer s.Close()
	writer, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("more")
	require.NoError(t, err)
	for _, err = range s.Extents() {
		continue
	}
	require.ErrorContains(t, err, "changed while it was read")

	require.NoError(t, unix.FcntlFlock(writer.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 100, Len: 2}))
	_, err = Open(path, Detect)
	require.ErrorContains(t, err, "open for writing")
}

// withCompressed is tinyQcow2, with other content in its one cluster.
func withCompressed(t *testing.T, cluster []byte) string {
	file := bytes.NewBuffer(tinyQcow2(unedited)[:1536])
	binary.BigEndian.PutUint64(file.Bytes()[1024+9*8:], compressedFlag|1536)
	w, err := flate.NewWriter(file, flate.BestCompression)
	require.NoError(t, err)
	_, err = w.Write(cluster)
	require.NoError(t, err)
	require.NoError(t, w.Close())
	return writeFile(t, file.Bytes())
}

func TestASmallCompressedClusterIsReadWholeOrRefused(t *testing.T) {
	sevens := bytes.Repeat([]byte{7}, 512)
	require.Equal(t, content(t, writeFile(t, tinyQcow2(unedited))), content(t, withCompressed(t, sevens)))

	s, err := Open(withCompressed(t, sevens[:256]), Detect)
	require.NoError(t, err)
	defer s.Close()
	for _, err = range s.Extents() {
		continue
	}
	require.ErrorContains(t, err, "damaged")
}
