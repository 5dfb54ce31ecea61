package consensus

import (
	"errors"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A node that does not vote may stay on while all the voters are restored. Raft would never replace what it has committed,
// and would in time add the voters' new entries to those. So it asks each voter that starts for its log.

// ErrAhead ends a member whose node must begin again as after a reboot.
var ErrAhead = errors.New("every voter of the site has gone back to a ledger that lacks changes which this node has acted on")

// askBack follows a census by another node.
func (m *Member) askBack(from cluster.Node) {
	if m.raft != nil && m.Votes(from) && !m.Votes(m.cfg.Self) {
		m.cfg.Send(from, Census{m.nonce})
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
