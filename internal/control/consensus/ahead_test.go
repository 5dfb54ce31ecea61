package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestOnlyALeaderThatLacksACommittedEntryContradictsALog(t *testing.T) {
	appendAfter := func(term, index, logTerm uint64, terms ...uint64) *pb.Message {
		msg := &pb.Message{Type: new(pb.MsgApp), Term: &term, Index: &index, LogTerm: &logTerm}
		for i := range terms {
			msg.Entries = append(msg.Entries, &pb.Entry{Index: new(index + 1 + uint64(i)), Term: &terms[i]})
		}
		return msg
	}
	log := raft.NewMemoryStorage()
	require.NoError(t, log.ApplySnapshot(newLog(10, 2, &pb.ConfState{}, nil).snapshot))
	require.NoError(t, log.Append(appendAfter(4, 10, 2, 2, 4, 4).Entries))
	require.NoError(t, log.SetHardState(&pb.HardState{Term: new(uint64(4)), Commit: new(uint64(12))}))
	_, forced := fork(12 << forcerBits).start()

	for name, c := range map[string]struct {
		msg  *pb.Message
		want bool
	}{
		"it replaces a committed entry":    {appendAfter(5, 11, 2, 5, 5), true},
		"it follows on from another entry": {appendAfter(5, 12, 3, 5), true},
		"it replaces a compacted entry":    {appendAfter(5, 7, 2, 5), true},
		"it replaces an uncommitted entry": {appendAfter(5, 11, 2, 4, 5), false},
		"it repeats a compacted entry":     {appendAfter(5, 7, 2, 2), false},
		"it begins after the commit index": {appendAfter(5, 13, 5, 5), false},
		"it has been deposed":              {appendAfter(3, 11, 2, 3), false},
		"its log was forced":               {appendAfter(forced, 11, 2, forced), false},
	} {
		require.Equal(t, c.want, contradicts(c.msg, log), name)
	}
}
