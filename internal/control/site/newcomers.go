package site

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
)

// Voters that have restarted together grant a lease a moment before their join begins a review (N4). No desktop may go on in between.

// A newcomer has spoken in an incarnation that the ledger lacked.
type newcomer struct {
	member cluster.Member
	heard  clock.Time
}

// A starter has said that its ledger may be old, which it also does if its files were put back with no reboot.
type starter struct {
	joined uint64 // its node's last daemon
	heard  clock.Time
}

// joinsWithin outlasts an election after a census. It bounds the harm of a census that comes late, after its daemon has joined.
const joinsWithin = 5 * consensus.Lease

func (a *Agent) meet(m cluster.Member, msg any) {
	if q, ok := msg.(consensus.Census); ok && q.Starting {
		a.starters[m.Node] = starter{a.ledger.Nodes[m.Node].Joined, a.now()}
	}
	if r, ok := msg.(consensus.Raft); ok && r.Unbacked && a.member.Unbacked() == 0 { // this node has missed their census
		a.unbackedUntil = a.now().Add(consensus.Lease)
	}
	if a.joined == 0 {
		a.met[m.Node] = m
	}
	if a.ledger.Member(m.Node) != m {
		a.newcomers[m.Node] = newcomer{m, a.now()}
	}
}

// isNewcomer soon forgets one that is silent, since a late message may be of an earlier incarnation.
func (a *Agent) isNewcomer(node cluster.Node) bool {
	if s, ok := a.starters[node]; ok && a.ledger.Nodes[node].Joined == s.joined && a.now().Sub(s.heard) < joinsWithin {
		return true
	}
	n, ok := a.newcomers[node]
	return ok && a.ledger.Member(node) != n.member && a.now().Sub(n.heard) < consensus.Lease
}

// isOutvoted reports whether the node's lease may rest on voters whose restart the ledger has yet to record.
func (a *Agent) isOutvoted() bool {
	return a.member.Outvote(a.isNewcomer) || a.now() < a.unbackedUntil
}

// stilled reports whether the desktop's process waits for a review (N5).
func (d *desktop) stilled() bool { return d.agent.outvoted || d.agent.ledger.Stilled(d.record) }
