package image

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

func TestAStackReadsAsItsTopDisk(t *testing.T) {
	l := newLibrary(t)
	rapid.Check(t, func(t *rapid.T) {
		var layers []page.Hash
		var fills []byte // one byte value for each block
		for range rapid.IntRange(1, 3).Draw(t, "layers") {
			beneath := fills
			fills = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 1, 2, 3}), max(len(fills), 1), 40).Draw(t, "blocks")
			var disk []byte
			differing := 0
			for n, fill := range fills {
				disk = append(disk, bytes.Repeat([]byte{fill}, page.Size)...)
				if n < len(beneath) && fill != beneath[n] || n >= len(beneath) && fill != 0 {
					differing++
				}
			}
			layers = importDisk(t, l, disk, layers...)
			image := open(t, l, layers...)
			require.Equal(t, differing, image.layers[len(layers)-1].file.Load().Blocks())
			requireContent(t, disk, image)

			first := rapid.IntRange(0, len(fills)).Draw(t, "first")
			part := make([]byte, rapid.IntRange(0, len(fills)-first).Draw(t, "count")*page.Size)
			require.NoError(t, image.Read(page.Number(first), part))
			require.True(t, bytes.HasPrefix(disk[first*page.Size:], part))

			for n, fill := range fills {
				h := page.Sum(disk[n*page.Size:][:page.Size])
				require.Equal(t, h, image.Hash(page.Number(n)))
				if found, ok := image.Find(h); ok {
					require.Equal(t, fill, fills[found])
				} else if fill != 0 {
					require.Contains(t, beneath, fill, "only content from a lower layer may be missed")
				}
			}
			for fill := range byte(5) {
				_, ok := image.Find(page.Sum(bytes.Repeat([]byte{fill}, page.Size)))
				require.False(t, ok && !slices.Contains(fills, fill), "found hidden content")
			}
		}
	})
}

func TestCostFollowsTheDataNotTheHoles(t *testing.T) {
	l, data := newLibrary(t), noise(1, 1)
	const last = layer.End - 1
	m, err := l.Import(layer.End.Offset(), nil)
	require.NoError(t, err)
	require.NoError(t, m.Write(last.Offset(), data))
	layers, err := m.Commit()
	require.NoError(t, err)

	info, err := os.Stat(LayerPath(l.dir, layers[0]))
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(2*page.Size))
	require.Equal(t, os.FileMode(0o600), info.Mode())

	image, got := open(t, l, layers...), make([]byte, 2*page.Size)
	require.NoError(t, image.Read(last-1, got))
	require.Equal(t, append(make([]byte, page.Size), data...), got)
	require.Equal(t, page.Zero, image.Hash(layer.End))
	end := bytes.Clone(got[page.Size:])
	require.NoError(t, image.Read(last, got))
	require.Equal(t, append(end, make([]byte, page.Size)...), got)
	require.ErrorContains(t, image.Read(0, got[:100]), "not whole blocks")
}

func TestWrongStacksAreRefused(t *testing.T) {
	l, base := stocked(t)
	other := importDisk(t, l, sample(2))[0]
	stack := importDisk(t, l, sample(4), importDisk(t, l, sample(3), base)...)
	for name, layers := range map[string][]page.Hash{
		"swapped":      {stack[1], base},
		"swapped tops": {base, stack[2], stack[1]},
		"wrong base":   {other, stack[1]},
		"no base":      {stack[1]},
		"a gap":        {base, stack[2]},
		"two bases":    {base, other},
	} {
		_, err := l.Open(layers)
		require.ErrorIs(t, err, ErrWrongParent, name)
	}
	_, err := l.Open(nil)
	require.ErrorContains(t, err, "at least one layer")

	requireRemoved(t, l, stack[1])
	_, err = l.Open(stack)
	requireMissing(t, stack[1], err)
}

func TestDamageUnderAnOpenImageNeverGivesWrongData(t *testing.T) {
	for kind, damage := range damages {
		t.Run(kind, func(t *testing.T) {
			l, name := stocked(t)
			image, want := open(t, l, name), sample(1)
			require.NoError(t, l.Verify(t.Context(), name))
			damage.rot(t, l, name)

			failures, got := 0, make([]byte, page.Size)
			for n := range page.Number(2 * sampleBlocks) {
				block := want[n.Offset():][:page.Size]
				h := page.Sum(block)
				require.Contains(t, []page.Hash{h, page.Absent}, image.Hash(n))
				if found, ok := image.Find(h); ok {
					require.Equal(t, n, found)
				}
				if err := image.Read(n, got); err != nil {
					requireCorrupt(t, name, err)
					failures++
				} else {
					require.Equal(t, block, got)
				}
			}
			if kind == "a bit in the index" {
				require.Zero(t, failures, "the index is in memory")
				requireCorrupt(t, name, l.Scrub(t.Context(), name))
			} else {
				require.Positive(t, failures)
			}
			requireCorrupt(t, name, l.Verify(t.Context(), name))
		})
	}
}

func benchmarkImage(b *testing.B) (*Library, []page.Hash, []byte) {
	l, disk := newLibrary(b), noise(1, 1<<16)
	return l, importDisk(b, l, append(make([]byte, len(disk)), disk...)), disk
}

func BenchmarkImport(b *testing.B) {
	l, _, disk := benchmarkImage(b)
	b.SetBytes(int64(len(disk)))
	for b.Loop() {
		importDisk(b, l, disk)
	}
}

func BenchmarkScrub(b *testing.B) {
	l, layers, disk := benchmarkImage(b)
	b.SetBytes(int64(len(disk)))
	for b.Loop() {
		require.NoError(b, l.Scrub(b.Context(), layers[0]))
	}
}

func BenchmarkImage(b *testing.B) {
	l, layers, _ := benchmarkImage(b)
	image, hashes := open(b, l, layers...), make([]page.Hash, 1<<16)
	scattered := func(i int) page.Number { return page.Number(1<<16 + i*40503%(1<<16)) }
	for i := range hashes {
		hashes[i] = image.Hash(scattered(i))
	}
	b.Run("Read1MiB", func(b *testing.B) {
		buf := make([]byte, 1<<20)
		b.SetBytes(1 << 20)
		for i := 0; b.Loop(); i++ {
			require.NoError(b, image.Read(scattered(i)&^255, buf))
		}
	})
	b.Run("Hash", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			image.Hash(scattered(i))
		}
	})
	b.Run("Find", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			image.Find(hashes[i%len(hashes)])
		}
	})
}
