package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// neighbours is a count of the site's commutes, which is kept for a while since a sheet may make thousands of desktops at once. It belongs to the agent's loop.
type neighbours struct {
	policy.Neighbours
	counted time.Time
}

func (n *neighbours) of(state *ledger.State, now time.Time, scale policy.Scale) policy.Neighbours {
	if now.Sub(n.counted) >= scale.Clock(policy.Minute) {
		n.counted, n.Neighbours = now, policy.NeighboursOf(state.Site, func(yield func(policy.Commute) bool) {
			for _, d := range state.Desktops {
				if d.Presence == ledger.Resident && d.Deletion == nil && d.User != "" && !yield(d.Commute) {
					return
				}
			}
		})
	}
	return n.Neighbours
}
