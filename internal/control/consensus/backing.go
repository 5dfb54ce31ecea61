package consensus

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// An entry may be committed on just a majority of the voters. If so many start together, all their disks may have gone back,
// and a census finds no trace of it, whatever the others have run through (N4).

func (m *Member) starting() bool { return m.census != nil && m.raft == nil && !m.cfg.Intact }

// noteBacking follows a census that has chosen a log.
func (m *Member) noteBacking(log *logImage) {
	voters, starting := log.voters(), 0
	for _, id := range voters {
		s := m.census.answers[m.names[id]]
		if s != nil {
			m.unbacked = max(m.unbacked, s.Unbacked)
		}
		if id == m.id && m.starting() || s != nil && s.Starting {
			starting++
		}
	}
	if 2*starting > len(voters) {
		_, m.unbacked = log.last()
	}
}

// Unbacked returns the index after which entries may have been lost, if this member started along with most voters, and otherwise zero.
func (m *Member) Unbacked() uint64 { return m.unbacked }

// Joined says that the ledger has this daemon's join, and so any review that Unbacked called for.
func (m *Member) Joined() { m.unbacked = 0 }

// Outvote reports whether the nodes that pass are a majority of the voters.
func (m *Member) Outvote(pass func(cluster.Node) bool) bool {
	passed := 0
	for _, id := range m.conf.GetVoters() {
		if pass(m.names[id]) {
			passed++
		}
	}
	return 2*passed > len(m.conf.GetVoters())
}
