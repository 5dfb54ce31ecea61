package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestACopyThatComesBackIsErasedThoughItsNameHasANewDesktop(t *testing.T) {
	doubt := func(version int) Doubt {
		f := newFixture(t, 3)
		f.Version = version
		erased := f.create("ann").Spec.ID
		f.do(Delete{Name: "ann"})
		clear(f.Erasures) // as once every node has removed its copy
		next := Spec{ID: "ann1", MemoryBytes: 1}
		f.do(Create{Name: "ann", Spec: next})
		f.do(Grant{Name: "ann", ID: next.ID, Epoch: f.Desktop("ann").Highest + 1})
		require.Equal(t, next.ID, f.Desktop("ann").Spec.ID)
		return f.Doubts("a/1", "ann", erased)
	}
	require.Empty(t, doubt(GuardedSince))
	old := doubt(GuardedSince - 1)
	openbug.Shows(t, "erased-namesake-stays-aside", func(t openbug.T) { require.Empty(t, old) })
}
