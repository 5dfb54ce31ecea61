package recovery

import (
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// RiskUnleased is that of running desktops without the lease between sites (R10).
const RiskUnleased = "site lease"

// Waive adds to the plan that the site goes on without that lease, if any desktop or user waits for it.
func (p *Plan) Waive(state *ledger.State, cutOff, shutsOut func(*ledger.Desktop) bool) {
	found := prose.Findings{}
	for name, d := range state.Desktops {
		if d.Presence == ledger.Resident && cutOff(d) {
			found.Add("these go on without word from the other sites, and run twice if those declare this one lost and recover them", name)
		}
		if shutsOut(d) {
			found.Add("these let their users in without word from the other sites, even by tokens that those have revoked", name)
		}
	}
	if len(found) > 0 {
		p.Risks.Add(RiskUnleased)
		p.Consequences = append(slices.DeleteFunc(p.Consequences, func(c string) bool { return strings.HasPrefix(c, "none:") }), found.Sentences()...)
	}
}
