package source

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func writeFile(t testing.TB, data []byte) string {
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// content reads a whole disk, and checks what Extents promises on the way.
func content(t require.TestingT, path string) []byte {
	s, err := Open(path, Detect)
	require.NoError(t, err)
	defer s.Close()
	disk, next := make([]byte, s.Size()), int64(0)
	for e, err := range s.Extents() {
		require.NoError(t, err)
		require.GreaterOrEqual(t, e.Offset, next)
		require.Zero(t, e.Offset%page.Size+int64(len(e.Data)%page.Size))
		require.LessOrEqual(t, len(e.Data), maxExtent)
		for i := 0; i < len(e.Data); i += page.Size {
			require.False(t, page.IsZero(e.Data[i:i+page.Size]))
		}
		next = e.Offset + int64(copy(disk[e.Offset:], e.Data))
	}
	return disk
}

// tinyQcow2 has 512-byte clusters: the header, the L1 table, one L2 table, and the disk's tenth sector, full of 7s.
func tinyQcow2(edit func(*qcow2.HeaderFieldsV2)) []byte {
	h := qcow2.HeaderFieldsV2{Magic: qcow2.MagicType([]byte(qcow2.Magic)), Version: 2, ClusterBits: 9, Size: 9216, L1Size: 1, L1TableOffset: 512}
	edit(&h)
	file := make([]byte, 3*512)
	_, _ = binary.Encode(file, binary.BigEndian, &h)
	binary.BigEndian.PutUint64(file[512:], 1024)
	binary.BigEndian.PutUint64(file[1024+9*8:], 1536)
	return append(file, bytes.Repeat([]byte{7}, 512)...)
}

func unedited(*qcow2.HeaderFieldsV2) {}

func TestRawFilesReadBackRoundedUp(t *testing.T) {
	path := writeFile(t, nil)
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 3<<20).Draw(t, "size")
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, file.Truncate(int64(size)))
		want := make([]byte, roundUp(int64(size)))
		for range rapid.IntRange(0, 4).Draw(t, "writes") {
			at := rapid.IntRange(0, size-1).Draw(t, "at")
			data := bytes.Repeat([]byte{rapid.ByteMax(2).Draw(t, "fill")}, rapid.IntRange(1, size-at).Draw(t, "length"))
			copy(want[at:], data)
			_, err = file.WriteAt(data, int64(at))
			require.NoError(t, err)
		}
		require.True(t, bytes.Equal(want, content(t, path)))
	})
}

func TestHolesAreNotRead(t *testing.T) {
	path := writeFile(t, []byte("data"))
	require.NoError(t, os.Truncate(path, 1<<40))
	s, err := Open(path, Detect)
	require.NoError(t, err)
	defer s.Close()
	var total int
	for e, err := range s.Extents() {
		require.NoError(t, err)
		total += len(e.Data)
	}
	require.Equal(t, page.Size, total)

	require.NoError(t, os.Truncate(path, 1<<39))
	for _, err = range s.Extents() {
		continue
	}
	require.ErrorContains(t, err, "truncated")
}

func TestQcow2(t *testing.T) {
	want := make([]byte, 3*page.Size)
	copy(want[9*512:], bytes.Repeat([]byte{7}, 512))
	require.Equal(t, want, content(t, writeFile(t, tinyQcow2(unedited))))
}

func TestEveryTruncationOfAQcow2IsRefused(t *testing.T) {
	whole := tinyQcow2(unedited)
	path := writeFile(t, whole)
	for size := len(whole) - 1; size >= len(qcow2.Magic); size-- {
		require.NoError(t, os.Truncate(path, int64(size)))
		_, err := Open(path, Detect)
		require.ErrorIs(t, err, errTruncated, "at %d bytes", size)
	}
}

// partitioned returns 8 sectors, whose MBR or GPT describes a disk of that many.
func partitioned(gpt bool, sectors uint32) []byte {
	disk := make([]byte, 8*sectorSize)
	copy(disk[510:], "\x55\xaa")
	if gpt {
		copy(disk[512:], "EFI PART")
		binary.LittleEndian.PutUint32(disk[512+32:], sectors-1)
	} else {
		disk[446+4], disk[446+8] = 0x83, 1
		binary.LittleEndian.PutUint32(disk[446+12:], sectors-1)
	}
	return disk
}

// formatted returns 8 KiB, whose ext4 superblock describes that many blocks of 4 KiB.
func formatted(blocks byte) []byte {
	disk := make([]byte, 2*page.Size)
	disk[1024+0x04], disk[1024+0x18] = blocks, 2
	copy(disk[1024+0x38:], "\x53\xef")
	return disk
}

func TestWholeDisksAreAccepted(t *testing.T) {
	for _, disk := range [][]byte{partitioned(false, 8), partitioned(true, 8), formatted(2)} {
		require.Equal(t, disk, content(t, writeFile(t, disk)))
	}
}

func TestRefusals(t *testing.T) {
	type header = qcow2.HeaderFieldsV2
	for want, file := range map[string][]byte{
		"not 0 bytes":           nil,
		"describes 4608 bytes":  partitioned(false, 9),
		"describes 5120 bytes":  partitioned(true, 10),
		"describes 12288 bytes": formatted(3),
		"unpack it with unxz":   []byte("\xfd7zXZ\x00\x00"),
		"but a vmdk image":      []byte("KDMV"),
		"has a backing file":    tinyQcow2(func(h *header) { h.BackingFileOffset = 100 }),
		"snapshots lie past":    tinyQcow2(func(h *header) { h.NbSnapshots, h.SnapshotsOffset = 1, 1<<63 }),
		"qcow version 1":        tinyQcow2(func(h *header) { h.Version = 1 }),
		"encryption":            tinyQcow2(func(h *header) { h.CryptMethod = qcow2.CryptMethodLUKS }),
		"header is damaged":     tinyQcow2(func(h *header) { h.ClusterBits = 40 }),
		"smaller than 16 TiB":   tinyQcow2(func(h *header) { h.Size = 1 << 63 }),
		"do not cover the disk": tinyQcow2(func(h *header) { h.Size = 1 << 30 }),
	} {
		path := writeFile(t, file)
		_, err := Open(path, Detect)
		require.ErrorContains(t, err, want)
		require.ErrorContains(t, err, path)
	}
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(pipe, 0o600))
	for _, path := range []string{pipe, t.TempDir()} {
		_, err := Open(path, Detect)
		require.ErrorContains(t, err, "regular file")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(tinyQcow2(unedited))
	f.Add(tinyQcow2(func(h *qcow2.HeaderFieldsV2) { h.Version = 3 }))
	f.Add(partitioned(false, 8))
	f.Fuzz(func(t *testing.T, file []byte) {
		s, err := Open(writeFile(t, file), Detect)
		if err != nil {
			return
		}
		defer s.Close()
		for e, err := range s.Extents() {
			if err == nil {
				require.LessOrEqual(t, e.Offset+int64(len(e.Data)), s.Size())
			}
		}
	})
}

func TestARawFileThatBeginsAsQcow2NeedsItsFormatSaid(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.RAW")
	require.NoError(t, os.WriteFile(path, tinyQcow2(unedited), 0o600))
	_, err := Open(path, Detect)
	require.ErrorContains(t, err, "--format")
	for _, format := range []Format{Raw, Qcow2} {
		s, err := Open(path, format)
		require.NoError(t, err)
		require.NoError(t, s.Close())
	}
}
