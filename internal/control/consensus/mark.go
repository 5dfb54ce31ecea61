package consensus

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
)

// A log that has gone back while the machine ran is no more intact than one after a reboot (D8).

// A reach is how far a log has come: its term, whether it has voted in that, and its last entry's term and index.
type reach [4]uint64

func reachOf(hard *pb.HardState, term, index uint64) reach {
	return reach{hard.GetTerm(), min(hard.GetVote(), 1), term, index}
}

func (s *storage) reach() reach {
	hard, _, _ := s.memory.InitialState()
	index, _ := s.memory.LastIndex()
	term, _ := s.memory.Term(index)
	return reachOf(hard, term, index)
}

// wentBack opens the mark, and reports whether the log that has just been read is behind it, or may be.
func (s *storage) wentBack() bool {
	now, words := s.reach(), []uint64(nil)
	s.mark, words = mark.Open(s.cfg.MarkFS, s.cfg.MarkPath, len(now))
	if slices.Compare(now[:], words) >= 0 && !s.mark.Copied() && (words != nil || !s.cfg.Intact) {
		return false
	}
	s.cfg.Log.Error("the ledger's file or its mark has gone back, so this node catches up before it votes")
	return true
}

// markWrite comes before a write of all that memory holds, and returns what follows its success.
// A write that replaces entries may be cut short with less than the file had, so meanwhile only the term counts.
func (s *storage) markWrite() (written func()) {
	now := s.reach()
	if s.receding {
		s.mark.Set(s.marked[0], s.marked[1], 0, 0)
	}
	s.receding = false
	return func() {
		s.marked = now
		s.mark.Set(now[:]...)
	}
}

// mendMark puts back a mark that has been removed, which the next daemon would take for a restore.
func (s *storage) mendMark(now clock.Time) {
	if now.Sub(s.mended) >= time.Second {
		s.mended = now
		s.mark.Mend()
	}
}

// forgot reports whether a leader remembers an acknowledgement of entries that this log lacks, as when its mark has gone back too.
func (m *Member) forgot(msg *pb.Message) bool {
	last, _ := m.log.memory.LastIndex()
	return msg.GetType() == pb.MsgHeartbeat && msg.GetCommit() > last
}

// catchUp takes the census that was left out for a log which seemed intact.
func (m *Member) catchUp() {
	m.cfg.Log.Error("the ledger's leader has acknowledgements of entries that this node lacks, so it catches up before it votes")
	m.cfg.Intact, m.raft = false, nil
	m.setLead(0)
	m.Start()
}
