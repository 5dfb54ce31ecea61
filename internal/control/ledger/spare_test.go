package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestARemovalIsRefusedIfAMixOfSizesCouldNotFailOver(t *testing.T) {
	f := newSizedFixture(t, 4, 10).upgraded()
	for i, memory := range []int64{7, 7, 4} {
		name := fmt.Sprint("d", i)
		f.Desktops[name] = &Desktop{Name: name, Presence: Resident, Spec: Spec{MemoryBytes: memory}, Host: f.Member(cluster.Node(fmt.Sprint("a/", i+1)))}
	}
	require.ErrorIs(t, f.try(StartDrain{Node: "a/4", Removing: true}), ErrFull)
	f.Desktops["d2"].Spec.MemoryBytes = 3
	f.do(StartDrain{Node: "a/4", Removing: true})
}
