package wan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each byte of the order names a piece of one of two packets. A packet comes out exactly when all of its pieces have gone in.
func FuzzPieces(f *testing.F) {
	f.Add([]byte{0, 1, 2}, uint16(0))
	f.Add([]byte{5, 0, 3, 3, 2, 4, 1, 1}, uint16(maxPacket-narrowPacket-1))
	bed := newTestbed(f, "a")
	from, err := newSealer(bed.nodes["a/1"].identity, bed.nodes["a/2"].contact, Version)
	require.NoError(f, err)
	to, err := newSealer(bed.nodes["a/2"].identity, bed.nodes["a/1"].contact, Version)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, order []byte, size uint16) {
		packets := [2][]byte{randomBytes(maxPacket), randomBytes(narrowPacket + 1 + int(size)%(maxPacket-narrowPacket))}
		pieces := [2][pieceCount][]byte{from.cut(packets[0]), from.cut(packets[1])}
		var j joiner
		var had [2]int
		for _, next := range order {
			which, i := int(next)/pieceCount%2, int(next)%pieceCount
			piece := append([]byte(nil), pieces[which][i]...)
			require.LessOrEqual(t, len(piece), narrowPacket)
			h, err := parseHeader(piece)
			require.NoError(t, err)
			body, err := to.open(piece)
			require.NoError(t, err)
			var want []byte
			if had[which] |= 1 << i; had[which] == 1<<pieceCount-1 {
				want, had[which] = packets[which], 0
			}
			require.Equal(t, want, j.add(h, body))
		}
	})
}
