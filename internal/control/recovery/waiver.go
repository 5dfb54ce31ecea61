package recovery

import (
	"fmt"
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
			found.Add("these go on without word from the other sites, and run twice if those have declared this one lost and recovered them, or ever do", name)
		}
		if shutsOut(d) {
			found.Add("these let their users in without word from the other sites, even by tokens that those have revoked", name)
		}
	}
	said := found.Sentences()
	if unheard := state.SiteLeases.Unheard; len(unheard) > 0 {
		said = append(said, fmt.Sprintf("desktops run twice if %s had recovered them, and moved them to a new site that is still on", prose.Enumerate(unheard)))
	}
	if len(said) > 0 {
		p.Risks.Add(RiskUnleased)
		p.Consequences = append(slices.DeleteFunc(p.Consequences, func(c string) bool { return strings.HasPrefix(c, "none:") }), said...)
	}
}
