package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

func TestALogThatALineageOfVersion4HasForgottenMayStillDiverge(t *testing.T) {
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	standing := func(branch lineage.ID, at lineage.Index, term uint64, branched time.Duration, lasting bool) *Standing {
		ancestry := lineage.Log{Branched: noon.Add(branched), Lasting: lasting}
		ancestry.Lineage, ancestry.At = ancestry.Lineage.Fork(branch, at-5), at
		return &Standing{Ancestry: ancestry, log: newLog(uint64(at), term, &pb.ConfState{}, nil)}
	}
	forgetful := standing(9, 500, 20, 0, false)
	require.False(t, standing(7, 50, 3, -time.Hour, false).partedLongAgo(forgetful))
	require.True(t, standing(7, 50, 3, -time.Hour, true).partedLongAgo(forgetful), "no log that followed it would forget it")
	require.True(t, standing(7, 50, 21, -time.Hour, false).partedLongAgo(forgetful), "it has a later term")
	require.True(t, standing(7, 50, 3, time.Hour, false).partedLongAgo(forgetful), "it branched later")
}
