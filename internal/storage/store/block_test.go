package store

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

func TestPackCompressesOnlyWhenItPays(t *testing.T) {
	for random, longest := range map[int]int{0: 0, 1024: 1100, 3900: page.Size, page.Size: page.Size} {
		content := randomPage(1, random)
		b := Pack(9, page.Sum(content), content)
		require.InDelta(t, longest-40, len(b.Data), 40, "%d random bytes", random)
		dst := bytes.Repeat([]byte{1}, page.Size)
		require.NoError(t, b.Unpack(dst))
		require.Equal(t, content, dst)
		require.Error(t, b.Unpack(dst[1:]))
	}
}

func TestUnpackRefusesAnEncodingThatIsNotOnePage(t *testing.T) {
	for _, length := range []int{page.Size - 1, page.Size + 1, 1 << 20} {
		b := Pack(0, page.Hash{1}, make([]byte, length))
		require.Less(t, len(b.Data), page.Size)
		require.Error(t, b.Unpack(make([]byte, page.Size)), "%d bytes", length)
	}
}

func FuzzUnpack(f *testing.F) {
	for _, b := range packed {
		f.Add(b.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b := Block{Hash: page.Hash{1}, Data: data}
		dst, other := make([]byte, 2*page.Size), bytes.Repeat([]byte{0xff}, page.Size)
		if b.Unpack(dst) == nil {
			require.NoError(t, b.Unpack(other))
			require.Equal(t, dst[:page.Size], other, "some of what the page held before is left")
		}
		if length, _ := s2.DecodedLen(data); length == page.Size && len(data) < page.Size {
			if plain, err := s2.Decode(nil, data); err == nil {
				require.Equal(t, plain, other)
			}
		}
		require.True(t, page.IsZero(dst[page.Size:]), "wrote past the page")
	})
}

func FuzzDecodeHead(f *testing.F) {
	f.Add(head{stamp: stampOf(1)}.encode(), uint16(0))
	f.Add(head{entries: []entry{{hash: page.Zero}, {number: 7, hash: page.Hash{1}, extent: extent{offset: 1000, length: 9}}}}.encode(), uint16(9))
	f.Fuzz(func(t *testing.T, encoded []byte, body uint16) {
		if h, err := decodeHead(1, record.Record{Head: encoded, Body: 1000, End: 1000 + int64(body)}); err == nil {
			require.Equal(t, encoded, h.encode())
		}
	})
}
