package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var sample = Append{Session: Session{Desktop: "d", Number: 3}, Seq: 9, Position: &store.Position{Seq: 4}, Blocks: []store.Block{
	{Number: 1 << 31, Hash: page.Hash{1}, Data: []byte("first")},
	{Number: 2, Hash: page.Zero, Data: []byte{}},
	{Number: 3, Hash: page.Hash{2}, Data: make([]byte, page.Size)},
}}

func TestAnAppendArrivesWholeOrNotAtAll(t *testing.T) {
	union := wire.NewUnion(map[byte]any{1: Append{}})
	encoded := union.Append(nil, sample)
	decoded, err := union.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, sample, decoded)
	for length := range encoded {
		_, err := union.Decode(encoded[:length])
		require.Error(t, err)
	}
	_, err = union.Decode(append(encoded, 0))
	require.ErrorIs(t, err, store.ErrCargo)
}

func FuzzLoad(f *testing.F) {
	f.Add(slices.Concat(sample.Cargo()...))
	f.Fuzz(func(t *testing.T, cargo []byte) {
		if a := new(Append); a.Load(cargo) == nil {
			require.Equal(t, cargo, slices.Concat(a.Cargo()...))
		}
	})
}
