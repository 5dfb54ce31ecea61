//go:build (long || external) && !race

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// While all three disks fail, three plays in a hundred have no write acknowledged soon. So no single play can be held to that.
func TestWritesSeldomStandStillThoughAllThreeDisksFailSomeSyncs(t *testing.T) {
	const plays, unlucky = 64, 8
	still := 0
	for seed := range uint64(plays) {
		require.NoError(t, staged(config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, func(s stage) {
			s.stormy = true
			for _, n := range s.site("a") {
				n.failSyncs(0.3)
			}
			writes := s.d.writes
			if s.run(soon); s.d.writes == writes {
				still++
			}
		})(seed, nil), "seed %d", seed)
	}
	require.LessOrEqual(t, still, unlucky)
}
