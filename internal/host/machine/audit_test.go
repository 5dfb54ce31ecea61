package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

type notebook struct {
	guest.Guest
	note    []byte
	retired bool
}

func (n *notebook) SetNote(note []byte) { n.note = note }
func (n *notebook) Note() []byte        { return n.note }
func (n *notebook) Retire()             { n.retired = true }

func TestASealedGuestEndsOnlyAfterItsAudit(t *testing.T) {
	g, seal := new(notebook), Seal{Name: "ann", MoveID: "m", Epoch: 2}
	m := &Machine{Guest: g}
	m.Seal(seal)
	m.Retire()
	require.False(t, g.retired)
	found, ok := (&Machine{Guest: g}).Sealed() // as the next daemon has it
	require.True(t, ok)
	require.Equal(t, seal, found)

	m.Audited()
	require.True(t, g.retired)
	_, ok = m.Sealed()
	require.False(t, ok)
}
