package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestRestartUsesNoEpochTwice(t *testing.T) {
	s := NewState("a")
	members := []cluster.Member{{Node: "a/1", Incarnation: 1}, {Node: "a/2", Incarnation: 1}, {Node: "a/3", Incarnation: 1}}
	for _, m := range members {
		s.Nodes[m.Node] = Node{Incarnation: m.Incarnation, Health: Up}
	}
	for name, host := range map[string]cluster.Member{"survivor": members[0], "silent": members[1], "left": members[1], "recovering": {}} {
		s.Desktops[name] = &Desktop{Name: name, Presence: Resident, Site: "a", Epoch: 7, Highest: 7, Host: host, Replicas: members}
	}
	s.Restart(Restart{
		Silent: []cluster.Node{"a/2", "a/3"}, LockOut: true,
		Elsewhere: []Sighting{{Name: "left", Site: "b", Epoch: 8}, {Name: "survivor", Site: "b", Epoch: 6}},
	}, time.Time{})

	require.True(t, s.LockedOut("a/2") && s.LockedOut("a/3"))
	survivor := s.Desktop("survivor")
	require.True(t, survivor.HostedBy(members[0]))
	require.EqualValues(t, 7, survivor.Epoch, "it keeps its process")
	require.Greater(t, survivor.Highest, cluster.Epoch(epochLead))
	for _, name := range []string{"silent", "recovering"} {
		require.True(t, s.Desktop(name).Recovering(), name)
		require.Greater(t, s.Desktop(name).Epoch, cluster.Epoch(epochLead), name)
	}
	require.Equal(t, Away, s.Desktop("left").Presence)
	require.Equal(t, Sighting{Name: "left", Site: "b", Epoch: 8}, s.Desktop("left").Sighting())
}

func TestALedgerThatIsBegunAgainAssumesNoNodeToBeUpgraded(t *testing.T) {
	state := NewState("a")
	state.Restart(Restart{}, time.Unix(1, 0))
	require.Equal(t, OldestServed, state.Version)
}
