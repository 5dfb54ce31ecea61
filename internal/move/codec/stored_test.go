package codec

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// storedBlocks has one of each kind, and their content.
func storedBlocks() (blocks []store.Block, content []byte) {
	m := newMaker(1)
	for i, p := range [][]byte{m.text(), zeros(), m.random(), m.text()} {
		blocks, content = append(blocks, store.Pack(page.Number(i*i), page.Sum(p), p)), append(content, p...)
	}
	return append(blocks, store.Block{Number: largestVolume - 1}), append(content, zeros()...)
}

func TestAStoredBatchComesAsItWasPacked(t *testing.T) {
	blocks, content := storedBlocks()
	data := EncodeStored(blocks)
	require.True(t, IsStored(data))
	require.False(t, IsStored(Encode(nil, nil, Fast)))
	got, came, err := DecodeStored(data, largestVolume)
	require.NoError(t, err)
	require.Equal(t, blocks, came)
	require.Equal(t, content, got.Content)

	_, _, err = DecodeStored(data, largestVolume-1)
	require.ErrorIs(t, err, ErrMalformed)
}

func TestNoByteOfAStoredBatchChangesUnnoticed(t *testing.T) {
	blocks, content := storedBlocks()
	data := EncodeStored(blocks)
	for at := range data {
		_, _, err := DecodeStored(data[:at], largestVolume)
		require.ErrorIs(t, err, ErrMalformed)
		damaged := slices.Clone(data)
		damaged[at] ^= 1
		if got, _, err := DecodeStored(damaged, largestVolume); err == nil {
			require.Equal(t, content, got.Content, "byte %d", at)
		}
	}
}

func TestAnOutlineNamesAllThatABatchWritesAndReads(t *testing.T) {
	outline := func(data []byte) Outline {
		o, err := OutlineOf(data, largestVolume)
		require.NoError(t, err)
		return o
	}
	blocks, _ := storedBlocks()
	require.Equal(t, Outline{Numbers: []page.Number{0, 1, 4, 9, largestVolume - 1}}, outline(EncodeStored(blocks)))

	m := newMaker(1)
	old := m.random()
	pages := []Page{change(1, old, m.touched(old, 8)), {Number: 3, Hash: page.Hash{1}, Same: Ref{Disk, 7}}, {Number: 4, Hash: page.Hash{2}, Same: Ref{Base, 8}}}
	require.Equal(t, Outline{Numbers: []page.Number{1, 3, 4}, Copies: []Ref{{Disk, 7}}}, outline(Encode(nil, pages, Fast)))
	require.True(t, outline(Encode(nil, append(pages, change(5, nil, old)), Fast)).Open, "a page in full may have splices")
}

func FuzzDecodeStored(f *testing.F) {
	blocks, _ := storedBlocks()
	f.Add(EncodeStored(blocks))
	f.Add(EncodeStored([]store.Block{{Hash: page.Zero, Data: zeros()}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		outline, _ := OutlineOf(data, largestVolume)
		got, came, err := DecodeStored(data, largestVolume)
		require.True(t, err != nil || slices.Equal(outline.Numbers, got.Numbers))
		require.True(t, slices.IsSorted(got.Numbers))
		for i, b := range came {
			p := zeros()
			require.NoError(t, b.Unpack(p))
			require.Equal(t, page.At(got.Content, i), p)
		}
	})
}
