package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestMovesThatWouldFillASitesDisksAreRefused(t *testing.T) {
	const free = 100 << 30
	move := func(name string, bytes int64) Keep {
		c := keepAnn
		c.Name, c.ID, c.Spec, c.Worth, c.Bytes = name, specOf(name).ID, specOf(name), Coming, bytes
		return c
	}
	for name, moves := range map[string][2]Keep{
		"a return to a standby": {move("ann", 1<<20), move("ann", 2*free)},
		"two first visits":      {move("ann", free*2/3), move("bob", free*2/3)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.Version = Version5
			for node := range f.Nodes {
				require.NoError(t, f.commit(f.batch(node, SetSpace{Space{Size: 1 << 40, Free: free}}))[0])
			}
			require.ErrorIs(t, f.try(move("cy", 2*free)), ErrFull)
			f.do(moves[0])
			err := f.try(moves[1])
			openbug.Shows(t, "arriving-move-fills-site", func(t openbug.T) { require.Error(t, err) })
		})
	}
}
