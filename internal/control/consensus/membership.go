package consensus

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	voters = 3

	// A leader takes no entries while it hands over, and one that tried without a break could never record that its successor is dead.
	handOverEvery = 2 * time.Second

	// A forced log starts this far ahead, so that no node that missed the event can rival it.
	forcedLead = 1 << 20
)

// Fitness is how suited a node is to vote.
type Fitness uint8

// A node that is Unsure keeps its place, but is not given one.
const (
	Fit Fitness = iota
	Unsure
	Unfit
	Banned
)

// Rebalance takes one step towards three fit voters, with every other node of the site
// that is not banned as a learner (X4). Only the leader's call has any effect.
func (m *Member) Rebalance(fitness func(cluster.Node) Fitness) {
	if _, ok := m.Leading(); !ok {
		return
	}
	var spare, unfit cluster.Node
	for _, node := range m.cfg.Nodes {
		voter := m.Votes(node)
		member := voter || slices.Contains(m.conf.GetLearners(), raftID(node))
		switch f := fitness(node); {
		case node == m.cfg.Self && f != Banned:
		case f == Banned:
			if last := voter && len(m.conf.GetVoters()) == 1; member && !last { // Raft panics at a group with no voters
				m.change(pb.ConfChangeRemoveNode, node)
				return
			}
		case !member:
			m.change(pb.ConfChangeAddLearnerNode, node)
			return
		case voter && f == Unfit:
			unfit = node
		case !voter && f == Fit:
			spare = node
		}
	}
	switch n := len(m.conf.GetVoters()); {
	case n > voters && unfit != "":
		m.change(pb.ConfChangeAddLearnerNode, unfit)
	case n > voters:
		i := slices.IndexFunc(m.conf.GetVoters(), func(id uint64) bool { return id != m.id })
		m.change(pb.ConfChangeAddLearnerNode, m.names[m.conf.GetVoters()[i]])
	case spare != "" && (n < voters || unfit != ""):
		m.change(pb.ConfChangeAddNode, spare)
	}
}

// HandOver asks another voter to lead, once it has the whole log. Only the leader's call has any effect.
func (m *Member) HandOver(to cluster.Node) {
	if _, ok := m.Leading(); ok && m.cfg.Loop.Now() >= m.handOverAt {
		m.handOverAt = m.cfg.Loop.Now().Add(handOverEvery)
		m.raft.TransferLeader(raftID(to))
		m.handleReady()
	}
}

func (m *Member) change(kind pb.ConfChangeType, node cluster.Node) {
	_ = m.raft.ProposeConfChange(&pb.ConfChange{Type: &kind, NodeId: new(raftID(node))}) // dropped while another is pending
	m.handleReady()
}

// Reset makes a node adopt a log that an operator has forced.
type Reset struct {
	Log   [][]byte
	InUse bool `cbor:",omitempty"` // the sender has gone on with it, and offers it to a node in another fork from the same index
}

// Survey starts a census of the nodes that can be reached, for Survivors, Replay and Force.
func (m *Member) Survey() {
	m.census = &census{answers: map[cluster.Node]*Standing{}}
}

// Survivors returns this node and those that have answered the census, and how many voters have not, of how many.
func (m *Member) Survivors() (nodes []cluster.Node, silentVoters, allVoters int) {
	if m.census == nil {
		return m.cfg.Nodes, 0, len(m.conf.GetVoters())
	}
	nodes = slices.DeleteFunc(slices.Clone(m.cfg.Nodes), func(n cluster.Node) bool { return n != m.cfg.Self && m.census.answers[n] == nil })
	log, _ := m.newest()
	for _, id := range log.voters() {
		if !slices.Contains(nodes, m.names[id]) {
			silentVoters++
		}
	}
	return nodes, silentVoters, len(log.voters())
}

// Blank returns the voters among the Survivors whose logs have no entry.
func (m *Member) Blank() []cluster.Node {
	if m.census == nil {
		return nil
	}
	survivors, _, _ := m.Survivors()
	newest, _ := m.newest()
	return slices.DeleteFunc(survivors, func(n cluster.Node) bool {
		log := m.log.export()
		if n != m.cfg.Self {
			log = m.census.answers[n].log
		}
		_, index := log.last()
		return index > 1 || !slices.Contains(newest.voters(), raftID(n))
	})
}

// Leaseholder returns a node that answered the census while it had a lease, if any did.
func (m *Member) Leaseholder() cluster.Node {
	for _, node := range m.cfg.Nodes {
		if m.census != nil && m.census.answers[node] != nil && m.census.answers[node].Leased {
			return node
		}
	}
	return ""
}

// EndSurvey ends a census that Survey started, unless the member still needs it to be admitted.
func (m *Member) EndSurvey() {
	if m.raft != nil {
		m.census = nil
	}
}

// Replay applies the newest log among the survivors to scratch, which must be an unused machine.
func (m *Member) Replay(scratch Machine) error {
	if m.census == nil {
		return errors.New("the ledger is no longer waiting for any node")
	}
	log, _ := m.newest()
	_, last := log.last()
	return log.replay(scratch, last)
}

// Force restarts the group from a snapshot, with only the survivors as voters (X5). Entries that only
// the others held are lost. It must follow a Replay that succeeded, in the same callback.
func (m *Member) Force(snapshot []byte) {
	survivors, _, _ := m.Survivors()
	log, _ := m.newest()
	conf := &pb.ConfState{}
	for _, node := range m.cfg.Nodes {
		if slices.Contains(survivors, node) && len(conf.Voters) < voters {
			conf.Voters = append(conf.Voters, raftID(node))
		} else {
			conf.Learners = append(conf.Learners, raftID(node))
		}
	}
	index, term := log.forkBy(slices.Index(m.cfg.Nodes, m.cfg.Self)).start()
	forced := newLog(index, term, conf, snapshot)
	m.cfg.Log.Warn("an operator has forced the ledger to go on without some of its voters")

	// No other node may see the log before this one has stored it, or this one could lose it and force another of the same term.
	m.census, m.raft, m.forcing = nil, nil, true
	m.log.replace(forced, func() {
		for _, node := range survivors {
			if node != m.cfg.Self {
				m.cfg.Send(node, Reset{Log: forced.records()})
			}
		}
		m.run(forced)
	})
}

func (m *Member) reset(from cluster.Node, msg Reset) {
	if log, err := parseLog(msg.Log); err == nil && !m.defersTo(log) && !msg.InUse && log.hard.GetTerm() > m.Term() && !m.shuns(from, log.hard.GetTerm()) {
		m.cfg.Log.Warn("an operator has forced the ledger to go on without some of its voters")
		m.admit(log)
	}
}
