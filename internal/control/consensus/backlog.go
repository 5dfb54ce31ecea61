package consensus

// Backlog returns the last entry that this member has applied, and the last that it has heard of.
func (m *Member) Backlog() (applied, last uint64) {
	last, _ = m.log.memory.LastIndex() // which never fails
	return m.applied, last
}
