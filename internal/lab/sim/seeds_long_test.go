//go:build long || external

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A change to the simulation's choices makes these other worlds, so each cause has a scripted test too.
func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{3024, 3626, 814936, 915688, 1000934} {
		require.NoError(t, Run(seed, nil))
	}
}
