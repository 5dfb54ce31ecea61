package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var testKey = NewKey("test")

func drawPages(dst []byte, mix Mix) {
	content, source := palette{Key: testKey}, rand.NewPCG(1, 2)
	for p := range slices.Chunk(dst, page.Size) {
		content.draw(p, &mix, source)
	}
}

func TestCompressedSizes(t *testing.T) {
	const pages = 256
	text, base, random := make([]byte, pages*page.Size), make([]byte, pages*page.Size), make([]byte, 16*page.Size)
	drawPages(text, Mix{Text: 100})
	drawPages(random, Mix{Random: 100})
	testKey.Base(0, base)
	for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))
		require.NoError(t, err)
		for _, batch := range [][]byte{text[:page.Size], base[:page.Size], text[:16*page.Size], text, base} {
			perPage := float64(len(encoder.EncodeAll(batch, nil))) / float64(len(batch)/page.Size)
			t.Logf("%v, %d pages: %.0f bytes each", level, len(batch)/page.Size, perPage)
			require.GreaterOrEqual(t, perPage, float64(TextEntropy))
			require.LessOrEqual(t, perPage, 1.1*TextEntropy)
		}
		require.Greater(t, len(encoder.EncodeAll(random, nil)), len(random))
	}
}

func TestBaseBlocksDependOnlyOnKeyAndNumber(t *testing.T) {
	run, one := make([]byte, 3*page.Size), make([]byte, page.Size)
	testKey.Base(10, run)
	testKey.Base(12, one)
	require.Equal(t, run[2*page.Size:], one)
	require.NotEqual(t, run[:page.Size], one)
	NewKey("other").Base(12, one)
	require.NotEqual(t, run[2*page.Size:], one)
}

func TestShuffleIsAPermutation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, n := rapid.Uint64().Draw(t, "key"), rapid.IntRange(1, 5000).Draw(t, "n")
		seen := make([]bool, n)
		for i := range n {
			seen[shuffle(key, i, n)] = true
		}
		require.NotContains(t, seen, false)
	})
}

func TestZipfFollowsItsWeights(t *testing.T) {
	const n, draws = 10, 100_000
	for _, skew := range []float64{0, 0.5, 0.999999, 1, 1.1, 3, 1e9} {
		z, source := newZipf(skew, n), rand.NewPCG(3, 4)
		var got, want [n]float64
		var total float64
		for range draws {
			got[z.draw(source)] += 1.0 / draws
		}
		for k := range want {
			want[k] = math.Pow(float64(k+1), -skew)
			total += want[k]
		}
		for k := range want {
			require.InDelta(t, want[k]/total, got[k], 0.005, "skew %g, rank %d", skew, k)
		}
	}
}

func BenchmarkContent(b *testing.B) {
	dst := make([]byte, mib)
	for name, fill := range map[string]func(){
		"base":   func() { testKey.Base(0, dst) },
		"text":   func() { drawPages(dst, Mix{Text: 100}) },
		"random": func() { drawPages(dst, Mix{Random: 100}) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(mib)
			for b.Loop() {
				fill()
			}
		})
	}
}
