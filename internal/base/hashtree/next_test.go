package hashtree

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestNextAgreesWithASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree, held := New(rapid.IntRange(1, MaxPages).Draw(t, "pages")), map[page.Number]bool{}
		number := rapid.Map(rapid.IntRange(0, tree.Pages()-1), func(n int) page.Number { return page.Number(n) })
		for _, n := range rapid.SliceOf(number).Draw(t, "flipped") {
			if held[n] {
				delete(held, n)
				tree.Set(n, page.Absent)
			} else {
				held[n] = true
				tree.Set(n, page.Zero)
			}
		}
		sorted, from := slices.Sorted(maps.Keys(held)), number.Draw(t, "from")
		i, _ := slices.BinarySearch(sorted, from)
		got, ok := tree.Next(from)
		if require.Equal(t, i < len(sorted), ok); ok {
			require.Equal(t, sorted[i], got)
		}
	})
}
