package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAnOffsiteCopyTakesNothingFromAStandbyAndOutlivesADeletion(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = Version6
	at := func(epoch cluster.Epoch) Sighting { return Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: epoch} }
	disk := Keep{Sighting: at(1), Spec: specOf("ann"), Worth: OffsiteWorth, DiskOnly: true}
	f.do(disk)
	require.True(t, f.Desktop("ann").DiskOnly)
	f.do(Keep{Sighting: at(1), Spec: specOf("ann"), Worth: Likely})
	f.do(disk)
	require.False(t, f.Desktop("ann").DiskOnly)
	require.InDelta(t, Likely, f.Desktop("ann").Worth, 0)

	f.do(PurgeMemory{at(2)})
	require.True(t, f.Heeded(at(2)) && f.Desktop("ann").DiskOnly)
	require.Len(t, f.Desktop("ann").Replicas, Replication)
	require.Len(t, f.erasure("ann").Nodes, Replication, "each may have the memory")
	require.ErrorIs(t, f.try(disk), ErrStale)
	for _, node := range f.erasure("ann").Nodes {
		require.NoError(t, f.commit(f.batch(node, Erased{"ann", "ann0", f.erasure("ann").Index}))[0])
	}
	require.Empty(t, f.Erasures)
	erased := at(3)
	erased.Deleted = true
	f.do(Purge{erased})
	require.Len(t, f.erasure("ann").Nodes, Replication)
}

func TestADesktopIsUncoveredOnlyByTheSiteThatHasItsCopy(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = Version6
	f.create("ann")
	d := f.Desktop("ann")
	note := func(epoch cluster.Epoch, site cluster.Site) cluster.Site {
		require.NoError(t, f.as(d, NoteOffsite{[]OffsiteNote{{"ann", epoch, Offsite{Site: site, At: time.Unix(1, 0)}}}}))
		return f.Desktop("ann").Offsite.Site
	}
	require.Empty(t, note(d.Epoch+1, "b"))
	require.EqualValues(t, "b", note(d.Epoch, "b"))
	f.do(Uncover{"ann", d.Spec.ID, "c"})
	require.EqualValues(t, "b", f.Desktop("ann").Offsite.Site)
	f.do(Uncover{"ann", d.Spec.ID, "b"})
	require.Empty(t, f.Desktop("ann").Offsite.Site)

	require.EqualValues(t, "c", note(d.Epoch, "c"))
	f.do(LoseSite{Site: "c"})
	require.Empty(t, note(d.Epoch, "c"), "a note that was under way does not bring it back")
}
