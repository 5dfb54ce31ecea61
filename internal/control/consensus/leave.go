package consensus

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A voter that stops cleanly leaves a note with one other, of how far its log has come. If its log is still there
// after a reboot it has forgotten no promise, and needs no answer but that one's (L6). spec/absent.pml shows why each rule is needed.

// leaveWithin bounds the wait for the holder and for this node's disk.
const leaveWithin = time.Second

// Leaving asks a voter to hold a note. It is held only with the present ticket, so that none counts which is late.
type Leaving struct {
	Reach  reach
	Ticket uint64
}

// Ticket answers it.
type Ticket struct {
	Number uint64
	Held   bool
}

// A note is what a member holds for another voter.
type note struct {
	ticket uint64 // changes with each census by that voter
	reach  *reach
	asker  uint64 // the nonce of the one daemon that may use it, once one has asked
}

// A leave is this member's own, as it stops.
type leave struct {
	holder cluster.Node
	ticket uint64
	done   func()
}

// Leave ends this member's part in the group, and leaves a note with the holder. It calls done once that has it, or in any case soon.
// The next daemon needs the holder's answer even if the machine has not rebooted, so this is for when no other voter is up.
func (m *Member) Leave(holder cluster.Node, done func()) {
	if m.raft == nil || vfs.WriteFile(m.cfg.MarkFS, m.holderPath(), []byte(holder)) != nil {
		done()
		return
	}
	m.raft, m.census, m.leave = nil, nil, &leave{holder: holder, done: done}
	m.setLead(0)
	m.cfg.Loop.After(leaveWithin, m.left)
	m.log.whenDurable(m.sendLeaving)
}

func (m *Member) holderPath() string { return m.cfg.MarkPath + ".left" }

func (m *Member) sendLeaving() {
	if l := m.leave; l.done != nil {
		m.cfg.Send(l.holder, Leaving{m.log.reach(), l.ticket})
	}
}

func (m *Member) left() {
	if done := m.leave.done; done != nil {
		m.leave.done = nil
		done()
	}
}

func (m *Member) ticketCame(from cluster.Node, t Ticket) {
	switch l := m.leave; {
	case l == nil || from != l.holder:
	case t.Held:
		m.left()
	default:
		l.ticket = t.Number
		m.sendLeaving()
	}
}

func (m *Member) hold(from cluster.Node, l Leaving) {
	n := m.notes[from]
	held := n.ticket != 0 && n.ticket == l.Ticket
	if held {
		n.reach, n.asker = &l.Reach, 0
	} else if n.ticket == 0 {
		n.ticket = m.cfg.Rand.Uint64() | 1
	}
	m.notes[from] = n
	m.cfg.Send(from, Ticket{n.ticket, held})
}

// noteFor returns the note to give a daemon that takes a census, if any. No other daemon is ever given it.
func (m *Member) noteFor(node cluster.Node, nonce uint64) *reach {
	n := m.notes[node]
	if n.asker != 0 && n.asker != nonce {
		n.reach = nil
	}
	m.notes[node] = note{reach: n.reach, asker: nonce}
	return n.reach
}

// readHolder returns the node with which an earlier daemon of this incarnation may have left a note, if any.
func (m *Member) readHolder() cluster.Node {
	name, _ := vfs.ReadFile(m.cfg.MarkFS, m.holderPath()) // it is in memory, so it can only be missing
	return cluster.Node(name)
}

// vouches reports whether an answer lets this member go on with its own log. An intact one needed only to have its note taken back.
func (m *Member) vouches(from cluster.Node, s *Standing) bool {
	if m.cfg.Intact {
		return from == m.holder
	}
	return s.Note != nil && *s.Note == m.log.reach() && slices.Equal(s.log.voters(), m.log.export().voters())
}
