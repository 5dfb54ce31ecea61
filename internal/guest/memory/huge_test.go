package memory

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// It holds whether or not the kernel has huge pages to spare.
func TestExpectedPagesKeepTheirContentAndAreTrackedOneByOne(t *testing.T) {
	const pages = 3*hugePages + 5
	r := newRegion(t, pages)
	guest, kernel := protected(t, r)
	want := make([]byte, pages*page.Size)
	write := func(first page.Number, count int) {
		content := bytes.Repeat([]byte{byte(first)}, count*page.Size)
		copy(want[first.Offset():], content)
		require.NoError(t, r.Write(first, content))
	}
	write(3, 2)
	r.Expect(0, pages-1, pages)
	write(hugePages-7, hugePages)
	require.NoError(t, r.Zero(hugePages-1, 2))
	clear(want[(hugePages-1)*page.Size:][:2*page.Size])
	require.True(t, bytes.Equal(want, guest))
	require.Empty(t, scan(t, kernel))

	for _, written := range [][]page.Number{{4, hugePages, pages - 1}, {5, hugePages, hugePages + 1}} {
		for _, n := range written {
			guest[n.Offset()]++
		}
		require.Equal(t, written, scan(t, kernel))
	}
}

func TestExpectingScatteredPagesFillsNoHoles(t *testing.T) {
	r := newRegion(t, 2*hugePages)
	r.Expect(0, 2*hugePages-1, hugePages)
	r.Expect(0, 9, 10)
	data, err := r.Data()
	require.NoError(t, err)
	require.Empty(t, data)
}
