package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestTheFileOfAnIdleLogForgetsAFormerVoter(t *testing.T) {
	g := newGroup(t, founded("a/1", "a/2", "a/3"))
	leader := g.nodes["a/1"]
	leader.stand()
	g.nodes["a/3"].stopped = true
	leader.change(pb.ConfChangeRemoveNode, "a/3")
	g.run(time.Second)
	for _, name := range []cluster.Node{"a/1", "a/2"} {
		_, log, err := readLog(g.nodes[name].fs, "ledger")
		require.NoError(t, err)
		require.ElementsMatch(t, []uint64{raftID("a/1"), raftID("a/2")}, log.voters())
	}
}

func TestAVoterIsAwaitedUntilItsRemovalIsKnownToBeCommitted(t *testing.T) {
	log := founded("a/1", "a/2", "a/3").firstLog()
	removal := marshal(nil, &pb.ConfChange{Type: new(pb.ConfChangeRemoveNode), NodeId: new(raftID("a/3"))})
	log.entries = []*pb.Entry{{Index: new(uint64(2)), Type: new(pb.EntryConfChange), Data: removal}}
	require.Contains(t, log.voters(), raftID("a/3"))
	log.hard.Commit = new(uint64(2))
	require.NotContains(t, log.voters(), raftID("a/3"))
}
