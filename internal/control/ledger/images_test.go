package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestALayerIsNeededUntilItsLastUserGoes(t *testing.T) {
	f, layers := newFixture(t, 3), []page.Hash{{1}, {2}}
	spec := func(name string) Spec { return Spec{ID: name + "0", MemoryBytes: 1, Layers: layers} }
	needed := func(c Command) {
		t.Helper()
		f.do(c)
		require.Equal(t, map[page.Hash]bool{{1}: true, {2}: true}, f.Needed(), "after %T", c)
	}
	unneeded := func(c Command) {
		t.Helper()
		f.do(c)
		require.Empty(t, f.Needed(), "after %T", c)
	}
	needed(NameImage{Name: "office", Image: Image{Layers: layers}})
	unneeded(ForgetImage{Name: "office"})

	needed(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: spec("bob")})
	unneeded(Discard{Name: "bob", Term: f.Desktop("bob").Term})

	needed(Create{Name: "ann", Spec: spec("ann")})
	needed(Grant{Name: "ann", ID: "ann0", Epoch: 1})
}

func TestARolloutHasOnePorterThatIsUp(t *testing.T) {
	f := newFixture(t, 3)
	f.do(NameImage{Name: "local", Image: Image{Layers: []page.Hash{{1}}}})
	f.do(NameImage{Name: "office", Image: Image{Layers: []page.Hash{{2}}, Pushed: true}})
	layers, porters := f.Rollout()
	require.Equal(t, []page.Hash{{1}, {2}}, layers)
	require.EqualValues(t, "a/1", porters[0])
	require.False(t, f.Uses(page.Hash{2}), "a forecast must not count on a layer that may be on its way")

	f.judge("a/1", Gone)
	_, porters = f.Rollout()
	require.EqualValues(t, "a/2", porters[0])
}

func TestNoUsersDiskIsPublic(t *testing.T) {
	f := newFixture(t, 3)
	f.do(NameImage{Name: "patched", Image: Image{Layers: []page.Hash{{1}, {2}}}})
	f.do(NameImage{Name: "import-abcdefghij234567", Image: Image{Layers: []page.Hash{{1}, {3}}}})
	spec := Spec{ID: "bob0", MemoryBytes: 1, Layers: []page.Hash{{4}, {5}}, Private: true}
	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: spec})
	require.Equal(t, map[page.Hash]bool{{1}: true, {2}: true, {4}: false}, f.PublicLayers("a/1"))
}

func TestTravellersAreCountedForTheImagesThatMayPatchThem(t *testing.T) {
	f := newFixture(t, 3)
	f.do(NameImage{Name: "patched", Image: Image{Layers: []page.Hash{{1}, {2}}, Size: 100}})
	f.do(NameImage{Name: "files", Image: Image{Layers: []page.Hash{{3}}, Size: 10}})
	f.do(NameImage{Name: "unrelated", Image: Image{Layers: []page.Hash{{4}}, Size: 100}})
	spec := Spec{ID: "bob0", MemoryBytes: 1, DiskBytes: 100, Layers: []page.Hash{{1}}}
	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: spec})
	spec.ID = "ann0"
	f.do(Create{Name: "ann", Spec: spec})
	f.do(Grant{Name: "ann", ID: "ann0", Epoch: 1})
	require.Equal(t, map[page.Hash]int{{1}: 1, {2}: 1, {3}: 1, {4}: 0}, f.Travellers())
}
