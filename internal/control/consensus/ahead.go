package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

// A node that does not vote may stay on while all the voters are restored. Raft would never replace what it has committed,
// and would in time add the voters' new entries to those. So it asks each voter that starts for its log.
// One that was cut off meanwhile has lost its lease, and takes no other before it has compared its history with its leader's.

// ErrAhead ends a member whose node must begin again as after a reboot.
var ErrAhead = errors.New("the site's voters have gone back to a ledger that lacks changes which this node has acted on")

// askBack follows a census by another node.
func (m *Member) askBack(from cluster.Node) {
	if m.raft != nil && m.Votes(from) && !m.Votes(m.cfg.Self) {
		m.cfg.Send(from, Census{Nonce: m.nonce})
	}
}

// compareWith takes a voter's answer. A committed entry is on a majority of the voters, so not even a lost disk makes them all lack it.
func (m *Member) compareWith(from cluster.Node, s *Standing) {
	if m.raft == nil || s.Nonce != m.nonce || !m.Votes(from) || m.Votes(m.cfg.Self) {
		return
	}
	log, err := parseLog(s.Log)
	if err != nil {
		return
	}
	_, last := log.last()
	m.behind[from] = last < m.applied && forkOf(log.hard.GetTerm()) == forkOf(m.Term()) && last > 1 // voters that have no log take this one
	if !slices.ContainsFunc(m.conf.GetVoters(), func(id uint64) bool { return !m.behind[m.names[id]] }) {
		m.raft = nil
		m.cfg.Failed(ErrAhead)
	}
}

// estranged reports whether this member may have missed a restore of all the voters.
func (m *Member) estranged() bool {
	return m.cfg.Loop.Now() >= max(m.leased, m.akin) && !m.Votes(m.cfg.Self) && m.ancestry().Lasting
}

// wouldMislead reports whether Raft would answer a leader with a commit index that may be of another history, which that would never forget.
func (m *Member) wouldMislead(msg *pb.Message) bool {
	last := max(msg.GetIndex()+uint64(len(msg.Entries)), msg.GetSnapshot().GetMetadata().GetIndex())
	return (msg.GetType() == pb.MsgApp || msg.GetType() == pb.MsgSnap) && m.estranged() && last < m.raft.BasicStatus().GetCommit()
}

// contradicts reports whether a leader's append shows that it lacks an entry which the log has committed. Only a restore can cause that.
// It befalls a voter too, if entries that were sent before the restore reach it after it has answered the others' censuses.
func contradicts(msg *pb.Message, log *raft.MemoryStorage) bool {
	hard, _, _ := log.InitialState()
	if msg.GetType() != pb.MsgApp || msg.GetTerm() < hard.GetTerm() || msg.GetIndex() > hard.GetCommit() {
		return false
	}
	index, theirs := msg.GetIndex(), msg.GetLogTerm()
	if n := min(hard.GetCommit()-index, uint64(len(msg.Entries))); n > 0 {
		index, theirs = index+n, msg.Entries[n-1].GetTerm()
	}
	latest, err := log.Term(hard.GetCommit())
	if err != nil || forkOf(msg.GetTerm()) != forkOf(latest) { // forced logs have rules of their own
		return false
	}
	if own, err := log.Term(index); err == nil {
		return theirs != own
	}
	return theirs > latest // which no compacted entry was
}

func (m *Member) askLeader() {
	if m.Leader() != "" && m.estranged() {
		m.cfg.Send(m.Leader(), Census{Nonce: m.nonce, Applied: m.applied})
	}
}

// compareHistories takes the leader's answer. One that has yet to apply all that this member has shows nothing.
func (m *Member) compareHistories(s *Standing) {
	if m.raft == nil || s.Nonce != m.nonce {
		return
	}
	term, _ := m.log.memory.Term(s.Brief.Index) // a lineage does not count the empty entry with which a leader begins
	switch own, theirs := m.ancestry(), s.Ancestry; {
	case own.Diverges(theirs.Copy), term != 0 && s.Brief.Term != 0 && term != s.Brief.Term:
		m.raft = nil
		m.cfg.Failed(ErrAhead)
	case own.At <= theirs.At && theirs.Lineage.Judge(own.Lineage.Tip(), own.At) == lineage.Ancestor:
		m.akin = m.cfg.Loop.Now().Add(Lease)
		m.Renew()
	}
}
