package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStoppedDesktopChangesAndItsDiskOnlyGrows(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	host := f.create("ann").Host.Node
	f.do(SetCommute{"ann", Commute{Home: "a", Work: "b"}})
	set := SetHardware{Name: "ann", Args: "cpus = 4", MemoryBytes: 2, DiskBytes: 8}
	require.ErrorIs(t, f.try(set), ErrNotStopped)
	f.do(SetPower{Name: "ann"})
	before := f.Desktop("ann")
	f.do(set)
	f.do(set)
	after := f.Desktop("ann")
	require.Equal(t, before.Epoch+1, after.Epoch)
	require.Equal(t, before.History, after.History)
	require.Equal(t, Spec{ID: before.Spec.ID, Args: "cpus = 4", MemoryBytes: 2, DiskBytes: 8, Resized: true, Grown: 8}, after.Spec)

	set.DiskBytes--
	require.ErrorIs(t, f.try(set), ErrShrinks)
	f.do(SetPower{Name: "ann", On: true})
	require.EqualValues(t, 2, f.Load(host).Memory)
}

func TestAStandbyTakesItsDesktopsLatestHardware(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	old := Keep{Sighting: Sighting{Name: "ann", ID: specOf("ann").ID, Site: "b", Epoch: 4}, Spec: specOf("ann")}
	grown := old
	grown.Epoch, grown.Spec.DiskBytes = 5, 8
	f.do(old)
	term := f.Desktop("ann").Term
	f.do(grown)
	require.NotEqual(t, term, f.Desktop("ann").Term)
	require.ErrorIs(t, f.try(old), ErrStale)
	require.Equal(t, grown.Spec, f.Desktop("ann").Spec)
}
