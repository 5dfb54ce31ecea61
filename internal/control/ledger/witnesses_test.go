package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAHandOverBetweenWitnessesDisclosesNothing(t *testing.T) {
	s := NewState("a")
	s.Version, s.Directory.Sites = Version5, []cluster.Site{"a", "b", "c", "d", "new"}
	s.Witnessing = Witnessing{Witnesses: []cluster.Site{"b", "c", "d"}, Pending: Serial{1, 1}, Highest: 1}
	s.Desktops["name"] = &Desktop{Name: "name", Presence: Away, Site: "b"}
	s.Desktops["name"].Unwitnessed = 1
	for _, withheld := range []int{1, 0} {
		entry := &txn{State: s}
		require.NoError(t, Witnessed{Serial: s.Witnessing.Pending}.apply(entry))
		entry.issueSerial()
		require.Len(t, s.Withheld(), withheld)
	}
}

func TestASiteThatWasAddedAndLostAgainMayHaveBeenAWitness(t *testing.T) {
	others := ranked("/a", []cluster.Site{"b", "c", "d", "e", "f", "g", "h"})
	for lost, witnesses := range map[cluster.Site][]cluster.Site{others[0]: others[1:], others[6]: others[:6]} {
		s := NewState("a")
		s.Version, s.Witnessing.Witnesses, s.LostSites[lost] = Version5, witnesses, true
		s.Directory = Directory{Sites: witnesses, Awaited: witnesses[:2], Review: Review{Round: 1}}
		require.Equal(t, lost == others[6], s.Corroborated())
		s.Witnessing.Lost = 1
		require.True(t, s.Corroborated())
	}
}

func TestASerialFromBeforeTheSitesChangedHandsNothingOver(t *testing.T) {
	s, old := NewState("a"), []cluster.Site{"b", "c", "d"}
	s.Version, s.Witnessing = Version5, Witnessing{Witnesses: old, Pending: Serial{1, 1}, Highest: 1}
	entry := &txn{State: s}
	entry.setSites([]cluster.Site{"a", "b", "c", "d", "new"})
	for _, witnesses := range [][]cluster.Site{old, s.rightfulWitnesses()} {
		require.NoError(t, Witnessed{s.Witnessing.Pending, s.Directory.View}.apply(entry))
		entry.issueSerial()
		require.Equal(t, witnesses, s.Witnessing.Witnesses)
	}
}
