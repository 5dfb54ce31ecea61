package site

// Backlog returns the last entry of the ledger that this node has applied, and the last that it has heard of.
func (h *Handle) Backlog() (applied, last uint64) {
	h.Do(func() { applied, last = h.Agent.member.Backlog() })
	return applied, last
}
