package deflate

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func stream(t require.TestingT, words, level int) []byte {
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, level)
	require.NoError(t, err)
	draw := rand.New(rand.NewPCG(1, 1))
	for range words {
		fmt.Fprintf(w, "%*x ", draw.IntN(2)*draw.IntN(2)*draw.IntN(300), draw.IntN(5000)*0x9e3779b9)
	}
	require.NoError(t, w.Close())
	return packed.Bytes()
}

// rewrite checks that a block's tokens give its bytes again, and returns where it ends.
func rewrite(t *testing.T, b *Block, data []byte) int {
	tokens, end := b.Tokens(nil, data)
	again, first := slices.Clone(data), (b.Body+7)/8
	clear(again[first:max((b.Body+b.Width(tokens))/8, first)])
	b.Write(again, b.Body, tokens)
	require.True(t, bytes.Equal(data, again))
	return end
}

func TestEachBlockIsFoundWithoutTheOneBeforeAndWrittenAgain(t *testing.T) {
	for _, level := range []int{flate.BestSpeed, flate.DefaultCompression} {
		data, blocks := stream(t, 20_000, level), 0
		for b := At(data, 0); b != nil; blocks++ {
			next := At(data, rewrite(t, b, data))
			require.Equal(t, next, Find(data, b.Body, 8*len(data)))
			b = next
		}
		require.Greater(t, blocks, 3)
	}
}

func FuzzBlocks(f *testing.F) {
	f.Add(stream(f, 50, flate.DefaultCompression), uint32(0))
	f.Fuzz(func(t *testing.T, data []byte, foreign uint32) {
		if b := Find(data, 0, 8*len(data)); b != nil {
			rewrite(t, b, data)
			b.Write(slices.Clone(data), b.Body, []Token{Token(foreign), Token(foreign)})
		}
	})
}
