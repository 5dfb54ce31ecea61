package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func FuzzUnpack(f *testing.F) {
	f.Add(inImage)
	f.Add(cached{content: &[page.Size]byte{1, 2, 3}}.pack(0, make([]byte, 2*page.Size)).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second [2 * page.Size]byte
		for i := range page.Size {
			second[i] = 0xff
		}
		if unpack(store.Block{Data: data}, first[:page.Size]) {
			require.True(t, unpack(store.Block{Data: data}, second[:page.Size]))
			require.Equal(t, first, second, "some of what the page held before is left")
		}
		require.True(t, page.IsZero(first[page.Size:]), "wrote past the page")
	})
}
