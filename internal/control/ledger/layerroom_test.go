package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func (f fixture) cramp(node cluster.Node, layers ...page.Hash) {
	require.NoError(f.t, f.commit(f.batch(node, SetUnstored{layers}))[0])
}

func TestNodesThatCannotStoreALayerAreGivenNoDesktopOnIt(t *testing.T) {
	f, layer := newSizedFixture(t, 4, 10), page.Hash{1}
	f.Version = Version5
	f.cramp("a/4", layer)
	on := func(name string) Create {
		return Create{Name: name, Spec: Spec{ID: name, MemoryBytes: 1, Layers: []page.Hash{layer}}}
	}
	for i := range 6 {
		name := fmt.Sprint("d", i)
		f.do(on(name))
		f.do(Grant{Name: name, ID: name, Epoch: 1})
		require.NotContains(t, f.Desktop(name).Copies(), cluster.Node("a/4"))
	}

	heir := f.Desktop("d0").Heir
	f.cramp(heir, layer)
	require.NotEqual(t, heir, f.Desktop("d0").Heir)
	require.Empty(t, f.Desktop("d0").Joining, "the spare is no better")
	f.cramp("a/4")
	require.EqualValues(t, "a/4", f.Desktop("d0").Joining)
	require.Equal(t, heir, f.Desktop("d0").Leaving)

	for node := range f.Nodes {
		f.cramp(node, layer)
	}
	require.ErrorContains(t, f.try(on("late")), "no room for the image's layers")
}

func TestADesktopThatIsStoppedBeforeItsFirstBootHasNeverRun(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	for _, on := range []bool{false, true} {
		f.do(SetPower{Name: "ann", On: on})
		d := f.Desktop("ann")
		require.True(t, d.NeverRanHere())
		require.NoError(t, f.as(d, Start{Name: "ann", Epoch: d.Epoch}))
	}
	require.False(t, f.Desktop("ann").NeverRanHere())
}
