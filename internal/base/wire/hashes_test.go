package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func FuzzHashesAreAPlainListOnTheWire(f *testing.F) {
	for _, list := range [][]page.Hash{{}, {{1}, {}, page.Zero}} {
		f.Add(Append(nil, list))
		f.Add(Append(nil, Hashes(list)))
	}
	f.Add([]byte("\x9a\x00\x00\x00\x01\x41\x07"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var plain, again []page.Hash
		var quick Hashes
		if Decode(data, &plain) != nil {
			return
		}
		require.NoError(t, Decode(data, &quick))
		require.NoError(t, Decode(Append(nil, quick), &again))
		require.Equal(t, append([]page.Hash{}, plain...), again)
	})
}
