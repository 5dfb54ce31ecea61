package source

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// filled repeats a text to exactly the size.
func filled(text string, size int) []byte { return bytes.Repeat([]byte(text), size)[:size] }

func doubtOf(t *testing.T, file []byte) string {
	s, err := Open(writeFile(t, file), Detect)
	require.NoError(t, err)
	require.NoError(t, s.Close())
	return s.Doubt()
}

func TestTextIsNoDiskEvenInWholeSectors(t *testing.T) {
	for name, text := range map[string]func(size int) []byte{
		"plain":   func(size int) []byte { return filled("404 Not Found\r\n", size) },
		"a table": func(size int) []byte { return filled("name,home\n", size) },
		"UTF-8":   func(size int) []byte { return filled("語の頁\n", size) },
		"Latin-1": func(size int) []byte { return filled("caf\xe9\n", size) },
		"UTF-16":  func(size int) []byte { return append([]byte("\xff\xfe"), filled("n\x00o\x00\n\x00", size-2)...) },
		"no BOM":  func(size int) []byte { return filled("n\x00o\x00\n\x00", size) },
		"script":  func(size int) []byte { return filled("#!/bin/sh\n", size) },
	} {
		for _, size := range []int{512, 4096, 65536} {
			_, err := Open(writeFile(t, text(size)), Detect)
			require.ErrorContains(t, err, "a short text", "%s of %d bytes", name, size)
		}
		require.Contains(t, doubtOf(t, text(1<<20)), "as text does", name)
	}
}

func TestOtherFilesInWholeSectorsAreRefusedOrDoubted(t *testing.T) {
	for _, magic := range []string{"MSCF\x00\x00\x00\x00", "\xed\xab\xee\xdb", "xar!", "GIF89a", "\x00\x00\x00\x18ftypmp42"} {
		require.Contains(t, doubtOf(t, with(0, magic)), "begins as a file of type", "%q", magic)
	}
	require.Contains(t, doubtOf(t, formatted(2)[:1024]), "less than a block")

	gpt := partitioned(true, 8)
	gpt[446+4] = 0xee
	for _, disk := range [][]byte{partitioned(false, 8), gpt} {
		_, err := Open(writeFile(t, disk[:sectorSize]), Detect)
		require.ErrorContains(t, err, "truncated")
	}
	_, err := Open(writeFile(t, with(0, "<html><body>404</body></html>")), Detect)
	require.ErrorContains(t, err, "a web page")

	unfinished := filepath.Join(t.TempDir(), "office.raw.crdownload")
	require.NoError(t, os.WriteFile(unfinished, formatted(2), 0o600))
	_, err = Open(unfinished, Detect)
	require.ErrorContains(t, err, "has not finished")
}

func TestBlankAndUnpartitionedDisksAreNotDoubted(t *testing.T) {
	noise := make([]byte, headSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(noise)
	for name, disk := range map[string][]byte{
		"blank":       with(0, ""),
		"erased":      filled("\xff", 4096),
		"noise":       noise,
		"ext4":        formatted(2),
		"LVM":         with(512, "LABELONE\x01"),
		"swap":        with(4086, "SWAPSPACE2"),
		"boot sector": with(510, "\x55\xaa")[:sectorSize],
		"padded text": slices.Concat(filled("12345\n", 8192), make([]byte, 4096)),
	} {
		require.Empty(t, doubtOf(t, disk), name)
	}
}

func TestNoDiskIsDoubtedForASignatureThatItHasByChance(t *testing.T) {
	noise := make([]byte, headSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(noise)
	for _, start := range []string{"\xff\xfb", "\xff\xf3", "\xff\xf1", "\xff\x0a", "\x0b\x77", "BM", "MZ", "\x1f\x8b", "\xc7\x71", "FWS"} {
		require.Empty(t, doubtOf(t, slices.Concat([]byte(start), noise[len(start):])), "%q", start)
	}
}

func TestADiskWithNoPartitionTableIsRefusedIfItIsCutShort(t *testing.T) {
	for name, marks := range map[string]map[int]string{ // of a disk of 1 MiB
		"LVM":      {512: "LABELONE", 532: "\x20\x00\x00\x00LVM2 001", 576: "\x00\x00\x10"},
		"SquashFS": {0: "hsqs", 28: "\x04", 40: "\x00\x00\x10"},
		"EROFS":    {1024: "\xe2\xe1\xf5\xe0", 1036: "\x0c", 1060: "\x00\x01"},
		"F2FS":     {1024: "\x10\x20\xf5\xf2", 1040: "\x0c", 1060: "\x00\x01"},
	} {
		disk := make([]byte, 1<<20)
		for offset, mark := range marks {
			copy(disk[offset:], mark)
		}
		require.Empty(t, doubtOf(t, disk), name)
		_, err := Open(writeFile(t, disk[:512<<10]), Detect)
		require.ErrorContains(t, err, "truncated", name)
	}
}

func TestADiskOfNoKnownFormatIsRefusedIfItIsCutBetweenSectors(t *testing.T) {
	disk, err := Open(writeFile(t, bytes.Repeat([]byte("data"), 1<<18)[:512<<10]), Detect)
	if err == nil {
		require.NoError(t, disk.Close())
	}
	openbug.Shows(t, "truncated-raw-imported", func(t openbug.T) { require.Error(t, err) })
}
