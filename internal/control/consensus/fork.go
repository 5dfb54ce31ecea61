package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A forced log forks from the one before, which other nodes may have taken further (X5). Raft would replace their entries,
// since the forced term is higher. So the term says where the log forked, and every message and every file carries that:
//
//	| the first index that the fork lacks: 34 bits | the node that forced it: 6 bits | elections since: 24 bits |
//
// Two nodes may force different logs from one index, if the first has reached too few. Those must not pass for one.
const (
	forcerBits   = 6
	electionBits = 24
)

// strandedAfter is for how long a member that cannot follow a forced log tries for a lease from its own.
const strandedAfter = 3 * time.Second

// ErrStranded ends a member that can neither follow its site's forced log nor go on with its own.
var ErrStranded = errors.New("'site recover' has restarted the site's ledger without this node, which has entries that the new ledger lacks")

// Outlived tells a member of a forced log that the log from which it forked still has a quorum.
type Outlived struct{ Term uint64 }

// A fork names a forced log. A log that was never forced has zero.
type fork uint64

func forkOf(term uint64) fork { return fork(term >> electionBits) }

// lacks returns the first index of the earlier log that is not in the fork.
func (f fork) lacks() uint64 { return uint64(f >> forcerBits) }

// start returns the index and the term of the fork's first snapshot. A later fork has a higher index, or Raft would not send it.
func (f fork) start() (index, term uint64) {
	return f.lacks() - 1 + forcedLead + uint64(f%(1<<forcerBits)), uint64(f) << electionBits
}

// forkBy returns the fork that the site's node of the given rank makes of this log.
func (l *logImage) forkBy(rank int) fork {
	_, last := l.last()
	return fork(max(last, forkOf(l.hard.GetTerm()).lacks())+1)<<forcerBits | fork(rank)%(1<<forcerBits)
}

// outgrows reports whether a log has committed entries that a later fork, which has the given term, lacks.
func outgrows(hard *pb.HardState, term uint64) bool {
	own, other := forkOf(hard.GetTerm()), forkOf(term)
	if other.lacks() == own.lacks() {
		return other > own && used(hard)
	}
	return other > own && hard.GetCommit() >= other.lacks()
}

// used reports whether a forced log has committed any entry of its own.
func used(hard *pb.HardState) bool {
	start, _ := forkOf(hard.GetTerm()).start()
	return hard.GetCommit() > start
}

// defersTo takes a log that was forced from the same index as this member's, in a lower term, if only that one has been used.
// The member may have promised something in it before, so it then takes a census. It reports whether it does.
func (m *Member) defersTo(log *logImage) bool {
	hard := m.log.hard()
	if forkOf(log.hard.GetTerm()).lacks() != forkOf(hard.GetTerm()).lacks() || !outgrows(log.hard, hard.GetTerm()) || used(hard) {
		return false
	}
	m.log.replace(log, func() {})
	m.giveWay()
	return true
}

// giveWay has a member whose forced log was never used take a census.
func (m *Member) giveWay() {
	m.cfg.Log.Warn("the site has gone on with another forced ledger, which this node will follow")
	m.cfg.Intact, m.raft, m.census = false, nil, &census{answers: map[cluster.Node]*Standing{}}
	m.setLead(0)
}

// A rivalry is a spell in which a member hears of a forced log that it must not follow.
type rivalry struct{ began, latest, offered clock.Time }

// shuns reports whether a node's term is of a forced log that this member must not follow: one that lacks entries
// which it has committed, or any while its own has a quorum. If that lasts, one of the two must stop.
func (m *Member) shuns(from cluster.Node, term uint64) bool {
	hard, now := m.log.hard(), m.cfg.Loop.Now()
	if forkOf(term) <= forkOf(hard.GetTerm()) || now >= m.leased && !outgrows(hard, term) {
		return false
	}
	r := &m.rivalry
	if r.began == 0 || now.Sub(r.latest) > strandedAfter {
		r.began = now
		m.cfg.Log.Warn("a node has a forced ledger that lacks what this one has recorded, and is not followed", "node", from)
	}
	sibling := forkOf(term).lacks() == forkOf(hard.GetTerm()).lacks()
	if sibling && now.Sub(r.offered) > censusRefresh { // it may defer to this log
		r.offered = now
		m.cfg.Send(from, Reset{m.log.export().records(), true})
	}
	switch r.latest = now; {
	case sibling && now.Sub(r.began) <= strandedAfter:
	case m.leased.Add(-Lease) > r.began:
		r.began = now
		m.cfg.Send(from, Outlived{term})
	case now.Sub(r.began) > strandedAfter && slices.Contains(m.log.export().voters(), raftID(from)):
		m.cfg.Failed(fmt.Errorf("%w; its files are as they were: to have it follow %s, move its data folder aside, but for any keys in it, and start it on an empty one", ErrStranded, from))
	}
	return true
}

// Predates reports whether a message may come from a log from which this member's was forced. One that a follower passes on has no term.
func (m *Member) Predates(msg any) bool {
	own := forkOf(m.log.hard().GetTerm())
	switch msg := msg.(type) {
	case Outlived:
		return forkOf(msg.Term) == own && own != 0
	case Raft:
		decoded := new(pb.Message)
		return proto.Unmarshal(msg.Data, decoded) == nil && forkOf(decoded.GetTerm()) < own
	}
	return false
}

// Term returns the Raft term. It changes whenever the site has been without a leader.
func (m *Member) Term() uint64 { return m.log.hard().GetTerm() }

func (s *storage) hard() *pb.HardState {
	hard, _, _ := s.memory.InitialState()
	return hard
}
