package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// reusedName erases a desktop in the given version, gives its name to another, and returns the first one's ID.
func reusedName(t *testing.T, version int) (f fixture, erased string) {
	f = newFixture(t, 3)
	f.Version = version
	erased = f.create("ann").Spec.ID
	f.do(Delete{Name: "ann"})
	clear(f.Erasures) // as once every node has removed its copy
	next := Spec{ID: "ann1", MemoryBytes: 1}
	f.do(Create{Name: "ann", Spec: next})
	f.do(Grant{Name: "ann", ID: next.ID, Epoch: f.Desktop("ann").Highest + 1})
	require.Equal(t, next.ID, f.Desktop("ann").Spec.ID)
	return f, erased
}

func TestACopyThatComesBackIsErasedThoughItsNameHasANewDesktop(t *testing.T) {
	for _, version := range []int{GuardedSince - 1, GuardedSince} {
		f, erased := reusedName(t, version)
		require.Empty(t, f.Doubts("a/1", "ann", erased))
		require.Equal(t, Namesake, f.Doubts("a/1", "ann", "another"))
	}
}

func TestANodeThatKnowsOfAnErasureTellsOneThatHasACopyAside(t *testing.T) {
	f, erased := reusedName(t, GuardedSince-1)
	f.Version = GuardedSince
	gone := Aside{"ann", erased, Namesake}
	f.do(SetAside{[]Aside{gone, {"ann", "another", Namesake}}})
	require.Equal(t, []Aside{gone}, f.Unburied())

	f.Desktop("ann").Buried = nil // as at a node that took its snapshot from one of the last release
	f.do(EraseAside{"ann", erased})
	require.True(t, f.Ended("ann", erased))
	require.Empty(t, f.Unburied())
}

// Nothing tells it from a desktop whose name was granted twice. 'desktop deleted' lists it.
func TestAnErasedCopyIsSetAsideIfOnlyVersion2SawItsNameUsedAgain(t *testing.T) {
	f, erased := reusedName(t, GuardedSince-1)
	f.Desktop("ann").Buried = nil // as in its snapshots
	require.Equal(t, Namesake, f.Doubts("a/1", "ann", erased))
}
