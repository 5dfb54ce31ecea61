package hashtree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestTreesThatWereBuiltApartShareAllButWhatDiffers(t *testing.T) {
	const pages, changed = 5000, 777
	a, b := filled(pages), filled(pages)
	a.Set(changed, page.Zero)
	a.Share(b)
	for i := range uint32(pages / Fanout) {
		leaf := Branch{Index: i}
		require.Equal(t, i != changed/Fanout, a.find(leaf) == b.find(leaf), "leaf %d", i)
	}
	require.Equal(t, page.Zero, a.Get(changed))

	root := a.Root()
	a.Share(filled(pages + 1))
	require.Equal(t, root, a.Root())
}
