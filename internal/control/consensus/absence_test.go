package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAStarvedMachineHoldsNoElection(t *testing.T) {
	g := newGroup(t, founded("a/1", "a/2", "a/3"))
	g.nodes["a/3"].stand()
	g.run(time.Second)
	elections := 0
	g.lose = func(_, _ cluster.Node, msg *pb.Message) bool {
		if msg.GetType() == pb.MsgPreVote {
			elections++
		}
		return false
	}
	for i := range g.events { // nothing runs for a second
		g.events[i].at = g.events[i].at.Add(time.Second)
	}
	g.run(3 * time.Second)
	require.Zero(t, elections)

	g.nodes["a/3"].stopped = true
	g.run(2 * (patience + spread))
	require.Positive(t, elections, "a leader that is really gone is still replaced")
}
