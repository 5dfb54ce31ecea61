package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestRegionsAreIndexedOutwardsFromTheMostChanged(t *testing.T) {
	changed := []page.Number{1 * regionPages, 7 * regionPages, 7*regionPages + 1}
	require.Equal(t, []int{7, 1, 0, 2, 6, 8, 3, 5, 4}, nearestFirst(9, changed))
}
