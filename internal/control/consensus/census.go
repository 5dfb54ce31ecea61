package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

const (
	censusRepeat  = 100 * time.Millisecond // to nodes that have not answered
	censusRefresh = time.Second            // to all, since their leader may have changed

	answerRate = 64 << 20 // bytes a second, to one node
)

// Census asks a node for its Standing.
type Census struct {
	Nonce   uint64
	Applied uint64 `cbor:",omitempty"` // unless it is zero, asks for a Brief answer about that index
	Term    uint64 `cbor:",omitempty"` // of the asker's log, if it waits to be admitted

	Starting bool `cbor:",omitempty"` // as in a Standing
}

// Standing is a node's whole log. Nodes answer even while they wait to be admitted themselves.
type Standing struct {
	Nonce   uint64
	Leader  cluster.Node
	Log     [][]byte
	Leased  bool `cbor:",omitempty"`
	Running bool `cbor:",omitempty"` // its sender has been admitted, and acts on the log
	Newest  int  `cbor:",omitempty"` // of the machine's versions

	Ancestry lineage.Log `cbor:",omitzero"`
	Brief    *entryName  `cbor:",omitempty"` // it has only this and the Ancestry

	Note *reach `cbor:",omitempty"` // that the asker left as it stopped

	Starting bool   `cbor:",omitempty"` // it waits to be admitted, and its own log may be old
	Unbacked uint64 `cbor:",omitempty"` // as its Member has it, until that has a lease

	Restored []cluster.Node `cbor:",omitempty"` // as its Member has them

	log *logImage
}

// An entryName has no Term if the log lacks that entry, or has compacted it.
type entryName struct{ Index, Term uint64 }

// A census is how a member whose disk may be old or empty learns all that it may have promised (L3).
type census struct {
	answers   map[cluster.Node]*Standing
	asked     clock.Time
	refreshed clock.Time
}

func (m *Member) takeCensus(now clock.Time) {
	c := m.census
	if c == nil || now.Sub(c.asked) < censusRepeat {
		return
	}
	c.asked = now
	refresh := now.Sub(c.refreshed) >= censusRefresh
	if refresh {
		c.refreshed = now
	}
	q := Census{Nonce: m.nonce, Starting: m.starting()}
	if m.raft == nil {
		q.Term = m.Term()
	}
	for _, node := range m.cfg.Nodes {
		if node != m.cfg.Self && (refresh || c.answers[node] == nil) {
			m.cfg.Send(node, q)
		}
	}
}

// An asker is one daemon of a node. A copy of the node's machine is another, which asks for ever, since the answers go to the real one.
type asker struct {
	node  cluster.Node
	nonce uint64
}

// A retirement says that a node which waits to be admitted no longer leads in any term up to this one.
// It runs out, since the census that it came from may itself have been late.
type retirement struct {
	term  uint64
	until clock.Time
}

func (m *Member) retire(from cluster.Node, q Census) {
	if q.Term == 0 {
		return
	}
	now := m.cfg.Loop.Now()
	r, known := m.retired[asker{from, q.Nonce}]
	if !known {
		maps.DeleteFunc(m.retired, func(a asker, r retirement) bool { return a.node == from && now >= r.until })
		r.term = max(q.Term, m.Term())
	}
	r.until = now.Add(Lease)
	m.retired[asker{from, q.Nonce}] = r
}

// overtaken reports whether a leader's message was sent before its census. Entries would make the answer to that untrue.
// Heartbeats go with them, so that a leader which lives on beside a copy of itself is replaced, and not followed in vain.
func (m *Member) overtaken(from cluster.Node, msg *pb.Message) bool {
	if kind := msg.GetType(); kind != pb.MsgApp && kind != pb.MsgSnap && kind != pb.MsgHeartbeat && kind != pb.MsgReadIndexResp {
		return false
	}
	for a, r := range m.retired {
		if a.node == from && msg.GetTerm() <= r.term && m.cfg.Loop.Now() < r.until {
			return true
		}
	}
	return false
}

// answer ignores repeats while a large log is still on its way, since copying it for each would fill the loop.
func (m *Member) answer(to cluster.Node, q Census) {
	now := m.cfg.Loop.Now()
	if q.Applied != 0 && m.raft != nil {
		term, _ := m.log.memory.Term(q.Applied)
		m.cfg.Send(to, Standing{Nonce: q.Nonce, Ancestry: m.ancestry(), Brief: &entryName{q.Applied, term}})
	}
	if q.Applied != 0 || m.forcing || now < m.answering[to] {
		return
	}
	log := m.log.export()
	m.answering[to] = now.Add(time.Duration(len(log.snapshot.GetData())) * time.Second / answerRate)
	_, newest := m.cfg.Machine.Versions()
	s := Standing{Nonce: q.Nonce, Leader: m.Leader(), Log: log.records(), Leased: now < m.leased, Running: m.raft != nil, Newest: newest, Ancestry: m.ancestry(), Note: m.noteFor(to, q.Nonce), Starting: m.starting(), Restored: m.restored}
	if m.leased == 0 {
		s.Unbacked = m.unbacked
	}
	m.cfg.Send(to, s)
}

func (m *Member) count(from cluster.Node, s *Standing) {
	if m.census == nil || s.Nonce != m.nonce {
		return
	}
	var err error
	if s.log, err = parseLog(s.Log); err == nil && s.log.leavesOut(m.cfg.Nodes...) {
		err = errForeign
	}
	if err != nil {
		m.cfg.Log.Warn("a node sent a ledger that cannot be read", "node", from, "error", err)
		return
	}
	if m.defersTo(s.log) || m.shuns(from, s.log.hard.GetTerm()) || outgrows(s.log.hard, m.Term()) {
		delete(m.census.answers, from)
		return
	}
	m.census.answers[from] = s
	m.noteRestored(s.Restored...)
	if m.raft == nil && m.vouches(from, s) {
		m.census = nil
		m.resume()
	} else if m.raft == nil && len(m.Awaited()) == 0 && !m.Bereft() {
		_, newest := m.cfg.Machine.Versions()
		m.alike = !slices.ContainsFunc(m.cfg.Founders, func(node cluster.Node) bool {
			s := m.census.answers[node]
			return node != m.cfg.Self && (s == nil || s.Newest != newest)
		})
		log := m.toFollow()
		m.noteBacking(log)
		m.admit(log)
	}
}

// Alike reports whether the census that admitted this member found every founder on the same version as itself.
func (m *Member) Alike() bool { return m.alike }

// newest returns the newest log that the census has seen, in the highest term, with this member's vote in that term spent.
// It also returns the leader of that term, if any node knows of one.
func (m *Member) newest() (*logImage, cluster.Node) {
	best, strays := m.log.export(), m.strays()
	term, leader := best.hard.GetTerm(), cluster.Node("")
	if running := m.runningLog(); running != nil {
		best = running
	} else if strays[m.cfg.Self] {
		best = nil
	}
	for _, node := range m.cfg.Nodes {
		s := m.census.answers[node]
		if s == nil {
			continue
		}
		if t := s.log.hard.GetTerm(); t > term || t == term && leader == "" {
			term, leader = t, s.Leader
		}
		if !strays[node] && (best == nil || compareLogs(s.log, best) > 0) {
			best = s.log
		}
	}
	return &logImage{hard: &pb.HardState{Term: &term, Vote: &m.id, Commit: best.hard.Commit}, snapshot: best.snapshot, entries: best.entries}, leader
}

// runningLog returns the newest log of the nodes that hold leases, if those are a majority of its voters.
// They have all that is committed, so this member's own log is not needed, and may be of a history that a restore has undone.
func (m *Member) runningLog() (best *logImage) {
	var leased []uint64
	for _, node := range m.cfg.Nodes {
		if s := m.census.answers[node]; s != nil && s.Leased {
			if leased = append(leased, raftID(node)); best == nil || compareLogs(s.log, best) > 0 {
				best = s.log
			}
		}
	}
	if best == nil || forkOf(best.hard.GetTerm()) != forkOf(m.Term()) {
		return nil
	}
	voters := best.voters()
	if leased = slices.DeleteFunc(leased, func(id uint64) bool { return !slices.Contains(voters, id) }); 2*len(leased) <= len(voters) {
		return nil
	}
	return best
}

func compareLogs(a, b *logImage) int {
	aTerm, aIndex := a.last()
	bTerm, bIndex := b.last()
	return cmp.Or(cmp.Compare(aTerm, bTerm), cmp.Compare(aIndex, bIndex), cmp.Compare(a.hard.GetCommit(), b.hard.GetCommit()))
}

// toFollow is newest, but for a learner's log that is ahead of all the voters', as after a restore from backups of different times.
// The voters do not wait for learners, so one may go on without that log while another takes its entries for committed.
func (m *Member) toFollow() *logImage {
	log, _ := m.newest()
	var best *logImage
	strays := m.strays()
	for _, id := range log.voters() {
		var theirs *logImage
		if s := m.census.answers[m.names[id]]; id == m.id {
			theirs = m.log.export()
		} else if s != nil {
			theirs = s.log
		}
		if theirs != nil && !strays[m.names[id]] && (best == nil || compareLogs(theirs, best) > 0) {
			best = theirs
		}
	}
	if best == nil || compareLogs(best, log) >= 0 || forkOf(best.hard.GetTerm()) != forkOf(log.hard.GetTerm()) {
		return log
	}
	if _, index := best.last(); index == 1 || !slices.Equal(slices.Sorted(slices.Values(best.voters())), slices.Sorted(slices.Values(log.voters()))) {
		return log // the voters have lost theirs, or are not the ones that were waited for
	}
	return &logImage{hard: &pb.HardState{Term: log.hard.Term, Vote: &m.id, Commit: best.hard.Commit}, snapshot: best.snapshot, entries: best.entries}
}

// Awaited returns the nodes without whose answers this member cannot be admitted.
//
// A voter needs every other voter. A learner has promised nothing, so it needs only a majority,
// to be sure that it is one, and the leader, which remembers how much of the log it had.
func (m *Member) Awaited() []cluster.Node {
	if m.census == nil || m.raft != nil {
		return nil
	}
	if m.cfg.Intact && m.holder != "" {
		return []cluster.Node{m.holder}
	}
	log, leader := m.newest()
	ids := log.voters()
	var silent []cluster.Node
	for _, id := range ids {
		if node := m.names[id]; id != m.id && m.census.answers[node] == nil {
			silent = append(silent, node)
		}
	}
	if !slices.Contains(ids, m.id) && 2*len(silent) < len(ids) && !slices.Contains(silent, leader) {
		return nil
	}
	return silent
}
