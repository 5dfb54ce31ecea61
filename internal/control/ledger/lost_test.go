package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHearsayOfALossEndsNoDoubtAboutACutover(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	d := f.create("ann")
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	for _, c := range []Command{Start{Name: "ann", Epoch: d.Epoch}, Open{Name: "ann", Epoch: d.Epoch, MoveID: "m", To: "b/1"}} {
		require.NoError(t, f.commit(f.batch(d.Host.Node, c))[0])
	}
	require.ErrorIs(t, f.try(LoseSite{Site: "b", Hearsay: true}), ErrStale)
	require.ErrorIs(t, f.try(LoseSite{Site: "a", Hearsay: true}), ErrStale)
	require.Empty(t, f.Lost())
	f.do(LoseSite{Site: "b"})
	require.Nil(t, f.Desktop("ann").Attempt)
}
