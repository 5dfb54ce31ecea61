package snapshots

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

type member struct {
	port.Membership
	state ledger.State
}

func (m *member) State() *ledger.State { return &m.state }

func TestSnapshotsNeedTheirLayersUntilTheirDesktopIsErased(t *testing.T) {
	m, spec := new(member), ledger.Spec{ID: "1", Layers: []page.Hash{{7}}}
	s := &Shelf{node: &port.Node{Membership: m}, albums: map[string][]*album{
		"ann": {{Desktop: Desktop{"ann", spec.ID}, held: []Snapshot{{ID: 1}}, note: note{Spec: spec}}},
	}}
	require.Equal(t, spec.Layers, s.Layers())
	m.state.Desktops = map[string]*ledger.Desktop{"ann": {Name: "ann", Spec: spec, Presence: ledger.Deleted}}
	require.Empty(t, s.Layers())
}

func TestACloneGetsTheHardwareThatItsOriginalHasNow(t *testing.T) {
	m, ann, was := new(member), Desktop{"ann", "1"}, ledger.Spec{ID: "1", MemoryBytes: 1 << 30}
	s := &Shelf{node: &port.Node{Membership: m}, albums: map[string][]*album{"ann": {{Desktop: ann, note: note{Spec: was}}}}}
	for now, want := range map[*ledger.Spec]int64{{ID: "1", MemoryBytes: 2 << 30}: 2 << 30, {ID: "1"}: 1 << 30, {ID: "2", MemoryBytes: 4 << 30}: 1 << 30} {
		m.state.Desktops = map[string]*ledger.Desktop{"ann": {Name: "ann", Spec: *now}}
		require.Equal(t, want, s.Spec(ann).MemoryBytes, now)
	}
}

func TestOneUserCannotFillANodeWithSnapshots(t *testing.T) {
	m, d := new(member), &ledger.Desktop{Name: "ann", Spec: ledger.Spec{ID: "1", DiskBytes: 60 << 30}}
	m.state.Desktops = map[string]*ledger.Desktop{"ann": d}
	a := &album{Desktop: Desktop{"ann", "1"}}
	s := &Shelf{node: &port.Node{Membership: m}, albums: map[string][]*album{"ann": {a}}}
	a.contents.Blocks = 120 << 30
	require.NoError(t, s.ErrIfNoRollback("ann", new(Catalog), true))
	a.contents.Blocks++
	require.ErrorIs(t, s.ErrIfNoRollback("ann", new(Catalog), true), ErrTooLarge)
	s.space.Space = ledger.Space{Size: 1 << 40}
	require.ErrorIs(t, s.ErrIfNoRollback("ann", new(Catalog), true), ErrNoRoom)
	require.NoError(t, s.ErrIfNoRollback("ann", new(Catalog), false))
}
