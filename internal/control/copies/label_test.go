package copies

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestALabelNamesNoFormerUser(t *testing.T) {
	was := &Label{Name: "b", User: "leaver", Spec: ledger.Spec{ID: "1", MemoryBytes: 16}}
	rec := &ledger.Desktop{Name: "b", Spec: ledger.Spec{ID: "1", MemoryBytes: 64}, Presence: ledger.Resident}
	require.Equal(t, &Label{Name: "b", Spec: rec.Spec}, labelOf(rec, was))
	rec.Presence = ledger.Away
	require.Equal(t, "leaver", labelOf(rec, was).User)
	require.True(t, labelOf(rec, was).Standby)
	rec.HandedOver.Handover = ledger.Handover{Name: "b", ID: "1"}
	require.Empty(t, labelOf(rec, was).User)
}

func TestALabelKeepsARollbackForAReplicaThatLags(t *testing.T) {
	at := func(epoch cluster.Epoch) store.Position { return store.Position{Term: store.Term{Epoch: epoch}} }
	rec := &ledger.Desktop{Presence: ledger.Resident, Epoch: 7}
	rec.Rollback = ledger.Rollback{Stage: ledger.RolledBack, Undo: 1, From: 5, Until: 7}
	first := rewritingOf(rec, Rewriting{}, at(6))
	require.Equal(t, []bool{false, true, true, false}, []bool{first.Mixes(at(4)), first.Mixes(at(5)), first.Mixes(at(6)), first.Mixes(at(7))})

	rec.Rollback = ledger.Rollback{Stage: ledger.Saving, Undo: 2, From: 9}
	require.True(t, rewritingOf(rec, first, at(6)).Mixes(at(6)))
	require.False(t, rewritingOf(rec, first, at(8)).Mixes(at(8)))

	rec.Rollback = ledger.Rollback{Stage: ledger.Rewriting, Undo: 3} // in protocol version 6
	old := rewritingOf(rec, Rewriting{}, at(6))
	require.True(t, old.Mixes(at(6)))
	rec.Rollback.Stage = ledger.RolledBack
	require.False(t, rewritingOf(rec, old, at(7)).Mixes(at(7)))
}
