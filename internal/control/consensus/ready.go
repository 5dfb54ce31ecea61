package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// handleReady does all that Raft has asked for. The machine may submit entries meanwhile.
func (m *Member) handleReady() {
	if m.handling {
		return
	}
	m.handling = true
	defer func() { m.handling = false }()
	for m.raft != nil && m.raft.HasReady() {
		ready := m.raft.Ready()
		for _, msg := range ready.Messages {
			switch msg.GetTo() {
			case raft.LocalAppendThread:
				m.append(msg)
			case raft.LocalApplyThread:
				m.apply(msg)
			default:
				m.deliver(msg)
			}
		}
		if ready.SoftState != nil && ready.Lead != m.lead {
			if m.setLead(ready.Lead); m.lead != raft.None {
				m.cfg.Log.Info("the ledger has a new leader", "leader", m.Leader())
				m.cfg.Elected()
				m.hasten()
			}
		}
		m.barriers = append(m.barriers, ready.ReadStates...)
		m.passBarriers()
	}
}

// A reply is the kind and the recipient of a message that waits for the disk. Raft needs only the latest of each.
type reply struct {
	kind pb.MessageType
	to   uint64
}

// append saves entries. Only votes and acknowledgements wait for the disk,
// so a slow or full one does not keep this node from following the log and holding its lease.
func (m *Member) append(msg *pb.Message) {
	var hard *pb.HardState
	if msg.GetTerm() != 0 {
		hard = &pb.HardState{Term: msg.Term, Vote: msg.Vote, Commit: msg.Commit}
	}
	if err := m.log.append(hard, msg.Snapshot, msg.Entries); err != nil {
		m.cfg.Failed(fmt.Errorf("append to the ledger: %w", err))
		return
	}
	if msg.Snapshot != nil {
		m.restore(msg.Snapshot)
	}
	node := m.raft
	for _, response := range msg.Responses {
		refusal := response.GetType() == pb.MsgAppResp && response.GetReject() // promises nothing, and asks for what is missing
		if refusal || response.GetType() == pb.MsgStorageAppendResp {
			m.deliver(response)
			continue
		}
		m.log.latestWhenDurable(reply{response.GetType(), response.GetTo()}, func() {
			if m.raft == node {
				m.deliver(response)
				m.handleReady()
			}
		})
	}
}

func (m *Member) restore(snapshot *pb.Snapshot) {
	m.conf, m.applied, m.changed = snapshot.GetMetadata().GetConfState(), snapshot.GetMetadata().GetIndex(), 0
	if err := m.cfg.Machine.Restore(snapshot.GetData()); err != nil {
		m.cfg.Failed(err)
	}
}

func (m *Member) apply(msg *pb.Message) {
	for _, e := range msg.Entries {
		if e.GetIndex() <= m.applied {
			continue
		}
		if err := m.applyEntry(e); err != nil {
			m.cfg.Failed(err)
			return
		}
	}
	for _, response := range msg.Responses {
		m.deliver(response)
	}
}

func (m *Member) applyEntry(e *pb.Entry) error {
	m.applied = e.GetIndex()
	change := confChange(e)
	switch {
	case change != nil:
		m.conf, m.changed = m.raft.ApplyConfChange(change), m.applied
	case len(e.Data) > 0:
		before, _ := m.cfg.Machine.Versions()
		if err := m.cfg.Machine.Apply(e.GetIndex(), e.GetTerm(), e.Data); err != nil {
			return err
		}
		if after, _ := m.cfg.Machine.Versions(); after != before {
			m.changed = m.applied
		}
	}
	m.unsaved += len(e.Data)
	m.snapshot()
	return nil
}

// snapshot compacts the log if that is due. The state is encoded off the loop, which every disk write and cutover needs.
// A census and a new node read the group from the snapshot, so each change of it makes one due.
// So does a new version, so that no later start replays entries by the old rules.
func (m *Member) snapshot() {
	last := m.log.snapshotIndex
	if m.encoding || m.changed <= last && m.applied < last+m.cfg.SnapshotEvery && m.unsaved < snapshotBytes {
		return
	}
	index, conf, memory, encode := m.applied, m.conf, m.log.memory, m.cfg.Machine.Snapshot()
	m.encoding, m.unsaved = true, 0
	var state []byte
	m.cfg.Loop.Go(func() { state = encode() }, func() {
		if m.encoding = false; m.log.memory != memory || m.log.snapshotIndex >= index {
			return
		}
		if err := m.log.compact(index, conf, state); err != nil {
			m.cfg.Failed(err)
			return
		}
		m.snapshot()
	})
}

func confChange(e *pb.Entry) *pb.ConfChange {
	change := new(pb.ConfChange)
	if e.GetType() != pb.EntryConfChange || proto.Unmarshal(e.Data, change) != nil {
		return nil
	}
	return change
}

func (m *Member) deliver(msg *pb.Message) {
	if msg.GetTo() == m.id {
		_ = m.raft.Step(msg)
		return
	}
	// Raft sends every node a heartbeat for each barrier, which costs by the square of the site's nodes.
	// The next that its clock sends confirms them all.
	if msg.GetType() == pb.MsgHeartbeat && !m.beating {
		return
	}
	if to, ok := m.names[msg.GetTo()]; ok {
		m.cfg.Send(to, Raft{Data: marshal(nil, msg), Unbacked: m.unbacked != 0 && msg.GetType() == pb.MsgReadIndexResp, Unleased: m.hurried() && msg.GetType() == pb.MsgReadIndex})
	}
	if msg.GetType() == pb.MsgSnap {
		m.raft.ReportSnapshot(msg.GetTo(), raft.SnapshotFinish) // if it is lost, the next probe shows it
	}
}

func (m *Member) passBarriers() {
	until := m.leased
	for len(m.barriers) > 0 && m.barriers[0].Index <= m.applied {
		if ctx := m.barriers[0].RequestCtx; len(ctx) == 16 && binary.BigEndian.Uint64(ctx) == m.nonce {
			until = max(until, clock.Time(binary.BigEndian.Uint64(ctx[8:])).Add(Lease))
		}
		m.barriers = m.barriers[1:]
	}
	if until > m.leased && !m.estranged() {
		m.leased = until
		clear(m.behind)
		m.cfg.Leased(until)
	}
}
