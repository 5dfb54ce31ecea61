package consensus

// A new daemon's desktops wait for its first lease. So it does not wait for ticks and heartbeats, which would add 250 ms, or 700 after a leader.
// All this only has Raft take its usual steps sooner.

// hurried reports whether desktops may be waiting so. After a reboot there are none.
func (m *Member) hurried() bool { return m.leased == 0 && m.cfg.Intact }

// announce asks whoever leads for a heartbeat. If that was this node's last daemon, nobody does, so it stands for election.
// Followers of another leader refuse that, and no term is spent.
func (m *Member) announce() {
	if m.raft == nil || !m.hurried() {
		return
	}
	for _, id := range m.conf.GetVoters() {
		if node, known := m.names[id]; known && id != m.id {
			m.cfg.Send(node, Raft{Unleased: true})
		}
	}
	if m.log.hard().GetVote() == m.id && m.Votes(m.cfg.Self) {
		m.campaign = m.cfg.Loop.Now()
	}
}

// hasten follows the news of a leader.
func (m *Member) hasten() {
	if m.hurried() {
		m.cfg.Loop.After(0, m.renewAtOnce)
	}
}

// hurry follows another node's message.
func (m *Member) hurry(msg Raft) {
	if msg.Unleased && m.lead == m.id {
		m.renewAtOnce()
	}
}

// renewAtOnce is Renew with a leader's heartbeats sent now, which confirms all earlier barriers too.
func (m *Member) renewAtOnce() {
	m.beating = true
	m.Renew()
	m.beating = false
}
