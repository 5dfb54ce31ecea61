package consensus

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// On disk and in a census, a log is a list of records: one byte for the kind, then a Raft protobuf.
// The first is a snapshot. An entry replaces those of its own and later indexes.
const (
	snapshotRecord  = 1
	entryRecord     = 2
	hardStateRecord = 3
)

// A logImage is a whole log. It is not changed once made.
type logImage struct {
	hard     *pb.HardState
	snapshot *pb.Snapshot
	entries  []*pb.Entry // all that follow the snapshot
	label    []byte      // of the file that it was read from, if that has one
}

func newLog(index, term uint64, conf *pb.ConfState, state []byte) *logImage {
	return &logImage{
		hard:     &pb.HardState{Term: &term, Commit: &index},
		snapshot: &pb.Snapshot{Data: state, Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: conf}},
	}
}

func (l *logImage) last() (term, index uint64) {
	if n := len(l.entries); n > 0 {
		return l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()
	}
	return l.snapshot.GetMetadata().GetTerm(), l.snapshot.GetMetadata().GetIndex()
}

// voters returns every node that votes at the snapshot or is made a voter after it, unless it is known to have lost its vote since.
func (l *logImage) voters() []uint64 {
	ids := slices.Clone(l.snapshot.GetMetadata().GetConfState().GetVoters())
	for _, e := range l.entries {
		switch c := confChange(e); {
		case c == nil:
		case c.GetType() == pb.ConfChangeAddNode:
			ids = append(ids, c.GetNodeId())
		case e.GetIndex() <= l.hard.GetCommit():
			ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == c.GetNodeId() })
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// replay applies the log up to an index to an unused machine.
func (l *logImage) replay(scratch Machine, upTo uint64) error {
	if err := scratch.Restore(l.snapshot.GetData()); err != nil {
		return err
	}
	for _, e := range l.entries {
		if e.GetIndex() <= upTo && e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			if err := scratch.Apply(e.GetIndex(), e.GetTerm(), e.Data); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *logImage) records() [][]byte {
	return appendRecords([][]byte{marshal([]byte{snapshotRecord}, l.snapshot)}, l.entries, l.hard)
}

func appendRecords(records [][]byte, entries []*pb.Entry, hard *pb.HardState) [][]byte {
	for _, e := range entries {
		records = append(records, marshal([]byte{entryRecord}, e))
	}
	if hard != nil {
		records = append(records, marshal([]byte{hardStateRecord}, hard))
	}
	return records
}

func marshal(dst []byte, m proto.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, m)
	if err != nil {
		panic(err) // Raft's messages have no strings and no required fields
	}
	return dst
}

func parseLog(records [][]byte) (*logImage, error) {
	l := &logImage{hard: new(pb.HardState), snapshot: new(pb.Snapshot)}
	for i, r := range records {
		if err := l.add(i == 0, r); err != nil {
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
	}
	first := l.snapshot.GetMetadata().GetIndex()
	if first == 0 {
		return nil, errors.New("it has no snapshot")
	}
	// A crash can keep entries without the hard state that follows them.
	term, last := l.last()
	if term > l.hard.GetTerm() {
		l.hard.Term, l.hard.Vote = &term, nil
	}
	l.hard.Commit = new(min(max(l.hard.GetCommit(), first, l.settledChange()), last))
	return l, nil
}

// settledChange returns the index of the last change of the group but one, or zero. That is committed, or no leader would have
// proposed the next. A member that took it for uncommitted would count a majority that need not overlap the present one.
func (l *logImage) settledChange() (index uint64) {
	var latest uint64
	for _, e := range l.entries {
		if e.GetType() == pb.EntryConfChange {
			index, latest = latest, e.GetIndex()
		}
	}
	return index
}

func (l *logImage) add(first bool, record []byte) error {
	if len(record) == 0 || first != (record[0] == snapshotRecord) {
		return errors.New("a log has one snapshot, at its start")
	}
	if isLabel(record) {
		l.label = record
		return nil
	}
	switch kind, body := record[0], record[1:]; kind {
	case snapshotRecord:
		return proto.Unmarshal(body, l.snapshot)
	case hardStateRecord:
		return proto.Unmarshal(body, l.hard)
	case entryRecord:
		e := new(pb.Entry)
		if err := proto.Unmarshal(body, e); err != nil {
			return err
		}
		at := e.GetIndex() - l.snapshot.GetMetadata().GetIndex() - 1
		if at > uint64(len(l.entries)) {
			return fmt.Errorf("entry %d is out of order", e.GetIndex())
		}
		l.entries = append(l.entries[:at], e)
		return nil
	default:
		return fmt.Errorf("unknown kind %d", kind)
	}
}
