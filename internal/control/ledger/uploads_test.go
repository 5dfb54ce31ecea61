package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var uploaded = Spec{ID: "ann0", MemoryBytes: 1, Image: "import", Layers: []page.Hash{{1}, {2}}, Private: true}

func uploading(t *testing.T) (fixture, EndUpload, NameImage) {
	f := newFixture(t, 3)
	f.Version = Version5
	f.do(BeginUpload{"import", page.Hash{2}})
	require.True(t, f.Needed()[page.Hash{2}])
	return f, EndUpload{f.Uploads[0]}, NameImage{"import", Image{Layers: uploaded.Layers, Private: true}}
}

func TestAnUploadThatNoDesktopTakesIsErased(t *testing.T) {
	for _, named := range []bool{false, true} {
		f, end, name := uploading(t)
		if named {
			f.do(name)
		}
		require.False(t, f.Deserted(end.Upload))
		f.join("a/1")
		require.True(t, f.Deserted(end.Upload))
		f.do(end)
		require.Empty(t, f.Needed())
		erasures := f.ErasuresOf(func(e Erasure) bool { return e.Layer == page.Hash{2} })
		require.Len(t, erasures, 1)
		require.Len(t, erasures[0].Nodes, 3)
		require.ErrorIs(t, f.try(name), ErrStale)
	}
}

func TestAnUploadIsLeftToItsNextTryAndToItsDesktop(t *testing.T) {
	f, first, name := uploading(t)
	f.do(BeginUpload{"import", page.Hash{2}})
	require.ErrorIs(t, f.try(first), ErrStale)
	f.do(name)
	f.do(Create{Name: "ann", Spec: uploaded})
	require.ErrorIs(t, f.try(EndUpload{f.Uploads[0]}), ErrStale, "the name may yet be refused")
	f.do(Grant{Name: "ann", ID: uploaded.ID, Epoch: 1})
	f.do(EndUpload{f.Uploads[0]})
	require.Empty(t, f.Erasures)
	require.Empty(t, f.Images)
	require.Empty(t, f.Uploads)
}

func TestAnImageThatLosesItsNameIsNotTakenForAnErasedDisk(t *testing.T) {
	for _, unname := range []Command{NameImage{"base", Image{Layers: []page.Hash{{3}}}}, ForgetImage{Name: "base"}} {
		f, end, _ := uploading(t)
		f.do(end)
		f.do(NameImage{"base", Image{Layers: uploaded.Layers}})
		require.NotEmpty(t, f.ErasedLayers)
		f.do(unname)
		require.Empty(t, f.ErasedLayers)
	}
}

func TestALateOrderCreatesNoDesktopOnAnErasedUpload(t *testing.T) {
	f, _, name := uploading(t)
	f.do(name)
	f.do(ForgetImage{Name: "import"})
	require.Len(t, f.Erasures, 1)
	require.ErrorContains(t, f.try(Create{Name: "ann", Spec: uploaded}), "its disk has been erased")
}

func TestAnUploadDoesNotOutliveItsDesktop(t *testing.T) {
	f, _, name := uploading(t)
	for _, c := range []Command{name, Create{Name: "ann", Spec: uploaded}, Grant{Name: "ann", ID: uploaded.ID, Epoch: 1}, Trash{Name: "ann", For: time.Hour}, Erase{Name: "ann"}} {
		f.do(c)
	}
	require.Empty(t, f.Needed())
}

func TestAnErasureLeavesAReplacedImageToCollection(t *testing.T) {
	f, _, name := uploading(t)
	for _, c := range []Command{
		name, name, Create{Name: "ann", Spec: uploaded}, Grant{Name: "ann", ID: uploaded.ID, Epoch: 1},
		NameImage{"base", Image{Layers: uploaded.Layers}}, NameImage{"base", Image{Layers: uploaded.Layers}},
	} {
		f.do(c)
	}
	f.do(NameImage{"base", Image{Layers: []page.Hash{{3}}}})
	f.do(Trash{Name: "ann", For: time.Hour})
	f.do(Erase{Name: "ann"})
	require.NotEmpty(t, f.erasure("ann").Nodes)
	require.Equal(t, page.Absent, f.erasure("ann").Layer)
	require.Empty(t, f.ErasedLayers)
}

func TestAnImageThatWasReplacedBeforeTheUpgradeIsNotTakenForAnErasedDisk(t *testing.T) {
	f, end, _ := uploading(t)
	f.do(end)
	f.Version = Version4
	f.do(NameImage{"base", Image{Layers: uploaded.Layers}})
	f.do(NameImage{"base", Image{Layers: []page.Hash{{3}}}})
	f.upgradeAllTo(Version5)
	require.Equal(t, Version5, f.Version)
	f.upgradeAllTo(Version6)
	require.Empty(t, f.ErasedLayers)
}
