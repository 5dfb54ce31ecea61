package session

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/move"
)

func TestARouteNamesAKeeperThatIsOutOfReachAndCanAskForAnother(t *testing.T) {
	roster, err := cluster.NewRoster([]cluster.Contact{{Node: "b/1", Address: "b1:1"}, {Node: "b/2", Address: "b2:1"}, {Node: "b/3", Address: "b3:1"}})
	require.NoError(t, err)
	r := NewStreams(move.Config{Roster: roster}).Route("b", "", "b/1")
	r.turn = 0
	greet := func(node cluster.Node) (cluster.Node, error) {
		switch node {
		case "b/1":
			return "", os.ErrDeadlineExceeded
		case r.Named():
			return node, nil
		}
		return "b/1", errUnsettled
	}
	err = r.seek(t.Context(), greet)
	require.ErrorIs(t, err, ErrOutOfReach)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	r.Shun()
	require.NoError(t, r.seek(t.Context(), greet))
	require.EqualValues(t, "b/2", r.keeper)
}
