package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func written(epoch cluster.Epoch, seq uint64) store.Position {
	return store.Position{Term: store.Term{Epoch: epoch, Index: 1}, Seq: seq}
}

func takenAt(l Lineage, p store.Position) Checkpoint {
	return Checkpoint{
		Root: page.Hash{byte(p.Term.Epoch), byte(p.Seq)}, Epoch: p.Term.Epoch,
		Disk: lineage.Copy[store.Position]{Lineage: l, At: p}, Acknowledged: Reach{"a", p},
	}
}

func TestOnlyACheckpointThatTheDiskDescendsFromMayGo(t *testing.T) {
	first := Lineage{}.Fork(1, startOf(1))
	restored, undone := first.Fork(2, written(1, 5)), first.Fork(3, written(1, 5))
	resident := func(h History) *Desktop { return &Desktop{Presence: Resident, Epoch: 9, History: h} }
	away := &Desktop{Presence: Away, Remains: Remains{Traced: 2}, History: History{Lineage: restored}}
	marks := Resumptions{{Reach{"a", written(1, 5)}, 2}}
	recovering := &Desktop{Presence: Away, Remains: Remains{Recovery: &Recovery{Checkpoint: takenAt(first, written(1, 5))}}}
	for name, c := range map[string]struct {
		*Desktop
		Checkpoint
		undid bool
	}{
		"from before the backup":               {resident(History{Lineage: restored}), takenAt(first, written(1, 5)), false},
		"from after it":                        {resident(History{Lineage: restored}), takenAt(first, written(1, 6)), true},
		"from an earlier restore of it":        {resident(History{Lineage: restored}), takenAt(undone, written(2, 1)), true},
		"after a branch from nothing":          {resident(History{Lineage: restored.Fork(4, store.Position{})}), takenAt(first, written(1, 1)), true},
		"later than the one being recovered":   {recovering, takenAt(first, written(1, 6)), true},
		"earlier than that":                    {recovering, takenAt(first, written(1, 4)), false},
		"that a standby has been told of":      {away, takenAt(undone, written(2, 1)), true},
		"newer than what a standby was told":   {away, takenAt(undone, written(3, 1)), false},
		"on a branch since, in the same epoch": {away, takenAt(restored.Fork(4, store.Position{}), written(2, 1)), false},

		"from before a site in version 3":     {resident(History{Lineage: Lineage{}.Fork(4, startOf(9))}), takenAt(first, written(1, 6)), false},
		"and a restore that only marks show":  {resident(History{Lineage: Lineage{}.Fork(4, startOf(9)), Resumptions: marks}), takenAt(first, written(1, 6)), true},
		"by a node of version 3":              {resident(History{Lineage: restored, Resumptions: marks}), takenAt(nil, written(2, 1)), false},
		"by such a node, from after a backup": {resident(History{Lineage: restored, Resumptions: marks}), takenAt(nil, written(1, 6)), true},
	} {
		require.Equal(t, c.undid, c.Desktop.Undid(c.Checkpoint), name)
		if d := c.Desktop; d.Presence == Resident {
			require.Equal(t, c.undid, d.Checkpoint(page.Hash{}, noon).Undid(c.Checkpoint), "%s, for the next checkpoint", name)
		}
	}
}

// The standby's term has the epoch of the source, and an index of another ledger.
func TestAPowerCutJustAfterAnArrivalUndoesNoCheckpointFromTheSource(t *testing.T) {
	source := Lineage{}.Fork(1, startOf(1))
	d := &Desktop{Presence: Resident, Epoch: 3, Remains: Remains{Landed: 2}}
	d.Lineage = source.Fork(2, d.Reached(written(1, 1)))
	require.False(t, d.Undid(takenAt(source, written(1, 900))))
	require.True(t, d.Undid(takenAt(source, written(2, 1))))
}

func TestALedgerOfVersion3KeepsNoLineage(t *testing.T) {
	for version, kept := range map[int]bool{GuardedSince: false, Version4: true} {
		f, told := busyFixture(t), Lineage{}.Fork(7, startOf(1))
		f.Version = version
		f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{
			Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas, History: History{Lineage: told},
		}})
		f.do(Close{Name: "bob", Epoch: 2, Moved: true})
		require.Equal(t, kept, f.Desktop("bob").Lineage.Has(7))
	}
}
