package copies

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestALabelNamesNoFormerUser(t *testing.T) {
	was := &Label{"b", "leaver", ledger.Spec{ID: "1", MemoryBytes: 16}, false}
	rec := &ledger.Desktop{Name: "b", Spec: ledger.Spec{ID: "1", MemoryBytes: 64}, Presence: ledger.Resident}
	require.Equal(t, &Label{"b", "", rec.Spec, false}, labelOf(rec, was))
	rec.Presence = ledger.Away
	require.Equal(t, "leaver", labelOf(rec, was).User)
	require.True(t, labelOf(rec, was).Standby)
	rec.HandedOver.Handover = ledger.Handover{Name: "b", ID: "1"}
	require.Empty(t, labelOf(rec, was).User)
}
