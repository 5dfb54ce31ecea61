package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

const (
	benchPages = 1 << 16
	batchPages = 256
)

// benchContents has a page that does not compress, one that shrinks to a quarter
// by one long run, and one that shrinks by many short repeats as text does.
var benchContents = func() map[string][]byte {
	var words []byte
	dictionary, r := randomPage(1, page.Size), rand.New(rand.NewPCG(1, 1))
	for i := range dictionary {
		dictionary[i] = 'a' + dictionary[i]%26
	}
	for len(words) < page.Size {
		words = append(words, dictionary[r.IntN(40)*16:][:6+r.IntN(10)]...)
	}
	return map[string][]byte{"random": contents[rawContent], "padded": contents[compressedContent], "words": words[:page.Size]}
}()

func forEachContent(b *testing.B, run func(b *testing.B, content []byte)) {
	for _, name := range []string{"random", "padded", "words"} {
		b.Run(name, func(b *testing.B) { run(b, benchContents[name]) })
	}
}

func batch(first int, content []byte) []Block {
	blocks, block := make([]Block, batchPages), Pack(0, page.Sum(content), content)
	for i := range blocks {
		block.Number = page.Number(first + i)
		blocks[i] = block
	}
	return blocks
}

// benchStore returns a store on the real disk, with its first pages filled and synced.
func benchStore(b *testing.B, pages int, content []byte) *Store {
	s, err := Open(vfs.OS, b.TempDir(), testPages)
	require.NoError(b, err)
	b.Cleanup(func() { s.Close() })
	for first := 0; first < pages; first += batchPages {
		put(b, s, batch(first, content)...)
	}
	require.NoError(b, s.Sync())
	return s
}

func BenchmarkPack(b *testing.B) {
	forEachContent(b, func(b *testing.B, content []byte) {
		b.SetBytes(page.Size)
		var block Block
		for b.Loop() {
			block = Pack(0, page.Hash{1}, content)
		}
		b.ReportMetric(float64(len(block.Data)), "packed-B")
	})
}

func BenchmarkRead(b *testing.B) {
	run := func(b *testing.B, read func(first page.Number, dst []byte) error) {
		dst := make([]byte, batchPages*page.Size)
		b.SetBytes(int64(len(dst)))
		for first := page.Number(0); b.Loop(); first = (first + batchPages) % benchPages {
			require.NoError(b, read(first, dst))
		}
	}
	forEachContent(b, func(b *testing.B, content []byte) {
		s := benchStore(b, benchPages, content)
		run(b, func(first page.Number, dst []byte) error {
			_, err := s.Read(first, dst)
			return err
		})
	})
	b.Run("plain file", func(b *testing.B) {
		path := filepath.Join(b.TempDir(), "plain")
		require.NoError(b, vfs.WriteFile(vfs.OS, path, make([]byte, benchPages*page.Size)))
		f, err := os.Open(path)
		require.NoError(b, err)
		defer f.Close()
		run(b, func(first page.Number, dst []byte) error {
			_, err := f.ReadAt(dst, first.Offset())
			return err
		})
	})
}

func BenchmarkSyncedBlock(b *testing.B) {
	s := benchStore(b, 0, nil)
	for n := page.Number(0); b.Loop(); n++ {
		put(b, s, blockOf(n, rawContent))
		require.NoError(b, s.Sync())
	}
}

func BenchmarkSyncedMiB(b *testing.B) {
	s := benchStore(b, 0, nil)
	b.SetBytes(batchPages * page.Size)
	for first := 0; b.Loop(); first += batchPages {
		put(b, s, batch(first, contents[rawContent])...)
		require.NoError(b, s.Sync())
	}
}

func BenchmarkOpen(b *testing.B) {
	s := benchStore(b, benchPages, contents[rawContent])
	for b.Loop() {
		require.NoError(b, s.Close())
		var err error
		s, err = Open(vfs.OS, s.dir, testPages)
		require.NoError(b, err)
	}
	require.NoError(b, s.Close())
}

func BenchmarkUnpack(b *testing.B) {
	text, err := os.ReadFile("store.go")
	require.NoError(b, err)
	for name, content := range map[string][]byte{"text": text[:page.Size], "tail": append(text[:1024:1024], make([]byte, page.Size-1024)...)} {
		b.Run(name, func(b *testing.B) {
			block, dst := Pack(0, page.Sum(content), content), make([]byte, page.Size)
			for b.SetBytes(page.Size); b.Loop(); {
				_ = block.Unpack(dst)
			}
		})
	}
}
