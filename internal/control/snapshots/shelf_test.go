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
