package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestASampleResemblesACopyThatMostlyHolds(t *testing.T) {
	const pages = 1 << 14
	sample := TakeSample(pages, func(page.Number) page.Hash { return page.Hash{1} })
	copyOf := func(same, other page.Number) *hashtree.Tree { // in each 8 pages
		tree := hashtree.New(pages)
		for n := range page.Number(pages) {
			if n%8 < same {
				tree.Set(n, page.Hash{1})
			} else if n%8 < same+other {
				tree.Set(n, page.Hash{2})
			}
		}
		return tree
	}
	require.True(t, sample.Resembles(copyOf(6, 2)))
	require.True(t, sample.Resembles(copyOf(1, 0)), "what it lacks costs nothing to load")
	require.False(t, sample.Resembles(copyOf(2, 6)))
	require.False(t, sample.Resembles(copyOf(0, 0)))
	require.False(t, Sample(nil).Resembles(copyOf(8, 0)), "an older sender gives none")
	require.False(t, sample.Resembles(hashtree.New(3)), "it has more hashes than the memory has pages")
}
