package ledger

import (
	"slices"
	"time"
)

// CauseCutOff is that of a stall in which a desktop waited for other sites (R10).
const CauseCutOff = "its site was cut off from the others"

// waitGap outlasts the cutover between two hosts' parts of one such wait.
const waitGap = 3 * time.Second

// joinWait takes the earlier part of such a wait out of the history, and returns the whole.
func (t *txn) joinWait(h *History, s Stall) Stall {
	i := slices.IndexFunc(h.Stalls, func(part Stall) bool {
		gap := s.Ended.Sub(part.Ended)
		return part.Cause == s.Cause && gap >= 0 && gap <= s.Length+waitGap
	})
	if i >= 0 && s.Cause == CauseCutOff && t.Version >= Version5 {
		s.Length = max(s.Length, h.Stalls[i].Length+s.Ended.Sub(h.Stalls[i].Ended))
		h.Stalls = slices.Delete(slices.Clone(h.Stalls), i, i+1)
	}
	return s
}
