package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func entry(index, term uint64) *pb.Entry { return &pb.Entry{Index: &index, Term: &term} }

// fileOf returns the records of a log whose snapshot has index 10 and term 2.
func fileOf(hard *pb.HardState, entries ...*pb.Entry) [][]byte {
	return appendRecords(newLog(10, 2, &pb.ConfState{Voters: []uint64{1, 2, 3}}, []byte("state")).records(), entries, hard)
}

func TestEntryReplacesThoseFromItsIndexOn(t *testing.T) {
	log, err := parseLog(fileOf(nil, entry(11, 2), entry(12, 2), entry(13, 2), entry(12, 3)))
	require.NoError(t, err)
	term, index := log.last()
	require.Equal(t, []uint64{3, 12}, []uint64{term, index})
}

func TestHardStateIsBroughtIntoLineWithTheEntries(t *testing.T) {
	records := fileOf(&pb.HardState{Term: new(uint64(2)), Vote: new(uint64(1)), Commit: new(uint64(99))})
	log, err := parseLog(appendRecords(records, []*pb.Entry{entry(11, 5)}, nil))
	require.NoError(t, err)
	require.Equal(t, []uint64{5, 0, 11}, []uint64{log.hard.GetTerm(), log.hard.GetVote(), log.hard.GetCommit()})
}

func changeAt(index uint64, kind pb.ConfChangeType, id uint64) *pb.Entry {
	e := entry(index, 2)
	e.Type, e.Data = pb.EntryConfChange.Enum(), marshal(nil, &pb.ConfChange{Type: &kind, NodeId: &id})
	return e
}

func TestOnlyTheLastChangeOfTheGroupCanBeUncommitted(t *testing.T) {
	log, err := parseLog(fileOf(nil, changeAt(11, pb.ConfChangeAddNode, 4), entry(12, 2), changeAt(13, pb.ConfChangeAddLearnerNode, 3)))
	require.NoError(t, err)
	require.EqualValues(t, 11, log.hard.GetCommit())
}

func TestVotersIncludeThoseAddedAfterTheSnapshot(t *testing.T) {
	log, err := parseLog(fileOf(nil, changeAt(11, pb.ConfChangeAddNode, 4)))
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3, 4}, log.voters())
}

func TestBadLogsNameTheirFault(t *testing.T) {
	for want, records := range map[string][][]byte{
		"no snapshot":                nil,
		"one snapshot, at its start": append(fileOf(nil), fileOf(nil)...),
		"entry 12 is out of order":   fileOf(nil, entry(12, 2)),
		"entry 10 is out of order":   fileOf(nil, entry(10, 2)),
		"unknown kind 9":             append(fileOf(nil), []byte{9}),
	} {
		_, err := parseLog(records)
		require.ErrorContains(t, err, want)
	}
}

func FuzzParseLog(f *testing.F) {
	separator := []byte("|||")
	f.Add(bytes.Join(fileOf(&pb.HardState{Term: new(uint64(3))}, entry(11, 2), entry(12, 2), entry(12, 3)), separator))
	f.Fuzz(func(t *testing.T, file []byte) {
		log, err := parseLog(bytes.Split(file, separator))
		if err != nil {
			return
		}
		term, last := log.last()
		require.GreaterOrEqual(t, log.hard.GetTerm(), term)
		require.LessOrEqual(t, log.hard.GetCommit(), last)

		var s storage
		s.load(log)
		again, err := parseLog(s.export().records())
		require.NoError(t, err)
		require.Len(t, again.entries, len(log.entries))
		require.Equal(t, log.voters(), again.voters())
	})
}
