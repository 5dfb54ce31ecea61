package replay

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestWindowMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Window
		seen, highest := map[int64]bool{}, int64(0)
		steps := rapid.OneOf(rapid.Int64Range(-5, 5), rapid.Int64Range(-windowSize-2, -windowSize+2), rapid.Int64Range(0, 2*windowSize))
		for _, step := range rapid.SliceOf(steps).Draw(t, "steps") {
			n := max(highest+step, 0)
			highest = max(highest, n)
			require.Equal(t, !seen[n] && highest-n < windowSize, w.Admit(uint64(n)))
			seen[n] = true
		}
	})
}
