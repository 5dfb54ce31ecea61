package layer

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Each block of the sample is filled with one value. Block 9 is stored as zeros.
var fills = [12]byte{1: 1, 2: 2, 3: 1, 6: 3, 10: 4}

const sampleBlocks = 6

func block(n page.Number) []byte { return bytes.Repeat(fills[n:n+1], page.Size) }

func writeSample(t testing.TB) (*os.File, page.Hash) {
	file, err := os.Create(filepath.Join(t.TempDir(), "layer"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	w := NewWriter(file, len(fills), page.Absent)
	for n := range page.Number(len(fills)) {
		if n == 9 {
			w.AddZero(n)
		} else if fills[n] != 0 {
			require.NoError(t, w.Add(n, []page.Hash{page.Sum(block(n))}, block(n)))
		}
	}
	name, err := w.Finish()
	require.NoError(t, err)
	return file, name
}

func zeros(_ page.Number, dst []byte) error {
	clear(dst)
	return nil
}

func TestEveryBitOfTheIndexIsGuarded(t *testing.T) {
	file, name := writeSample(t)
	opened, err := Open(file.Name(), name)
	require.NoError(t, err)
	original, err := os.ReadFile(file.Name())
	require.NoError(t, err)

	got := make([]byte, page.Size)
	for bit := int(Offset(sampleBlocks)) * 8; bit < len(original)*8; bit++ {
		at := bit / 8
		_, err := file.WriteAt([]byte{original[at] ^ 1<<(bit%8)}, int64(at))
		require.NoError(t, err)

		_, err = Open(file.Name(), name)
		require.ErrorAs(t, err, new(*CorruptError))
		copy(opened.index, original[Offset(sampleBlocks):])
		opened.index[at-int(Offset(sampleBlocks))] ^= 1 << (bit % 8)
		for n := range page.Number(len(fills)) {
			if opened.Read(n, got, zeros) == nil && !bytes.Equal(block(n), got) {
				t.Fatalf("bit %d gives wrong data in block %d", bit, n)
			}
			if found, ok := opened.Find(page.Sum(block(n))); ok && fills[found] != fills[n] {
				t.Fatalf("bit %d finds block %d for block %d", bit, found, n)
			}
		}
		_, err = file.WriteAt(original[at:at+1], int64(at))
		require.NoError(t, err)
	}
}

func TestDamagedListsTheBadSlots(t *testing.T) {
	file, name := writeSample(t)
	for _, slot := range []int{0, 3, 4} {
		_, err := file.WriteAt([]byte{0xff}, Offset(slot))
		require.NoError(t, err)
	}
	opened, err := Open(file.Name(), name)
	require.NoError(t, err)
	spans, err := opened.Damaged(t.Context(), OnDisk, func() bool { return false })
	require.NoError(t, err)
	require.Equal(t, []Span{{0, 1}, {3, 2}}, spans)
}

// FuzzIndex names each index by its own hash, so that the fuzzer gets past Open.
func FuzzIndex(f *testing.F) {
	file, _ := writeSample(f)
	sample, err := os.ReadFile(file.Name())
	require.NoError(f, err)
	data := sample[:Offset(sampleBlocks):Offset(sampleBlocks)]
	f.Add(sample[len(data):])
	f.Fuzz(func(t *testing.T, index []byte) {
		path := filepath.Join(t.TempDir(), "layer")
		require.NoError(t, os.WriteFile(path, append(data, index...), 0o600))
		opened, err := Open(path, sha256.Sum256(index))
		if err != nil {
			require.ErrorAs(t, err, new(*CorruptError))
			return
		}
		got := make([]byte, page.Size)
		for n := range page.Number(len(fills)) {
			opened.Find(page.Sum(block(n)))
			if e, err := opened.Next(n); err == nil && e.Number == n && opened.Read(n, got, zeros) == nil {
				require.Equal(t, e.Hash, page.Sum(got))
			}
		}
		_, err = opened.Damaged(t.Context(), OnDisk, func() bool { return false })
		require.NoError(t, err)
	})
}
