package send

import "github.com/driftdesk/driftdesk/internal/policy"

// tierOf sorts a page by its chance of lasting. A stand-in picks its pages at random, and a virtual machine reuses them.
func (s *sender) tierOf(w policy.Warmth) policy.Tier {
	if s.source.Guest().Emulator() != nil {
		return s.refresh.TierOfReused(w)
	}
	return s.refresh.TierOf(w)
}
