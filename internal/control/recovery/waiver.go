package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// RiskUnleased is that of running desktops without the lease between sites (R10).
const RiskUnleased = "site lease"

// AndWaiver returns the risks with that one, which a plan has only if the order itself names it.
func (r Risks) AndWaiver() Risks { return RisksOf(append(r.List(), RiskUnleased)) }

// NotLost is what an operator must know before they waive that lease. Nothing at the site can tell them.
const NotLost = "if the other sites' admins tell you that they have not declared this site lost"

// mustPromise is what the word needs besides, where no lease has promised a wait.
const mustPromise = "the other sites' admins must promise not to recover this site's desktops until it is back in touch"

// Waive adds to the plan what becomes of the desktops and users that wait for that lease. They go on only if an operator says that the site is notLost (R14).
func (p *Plan) Waive(state *ledger.State, notLost bool, lease time.Duration, cutOff, shutsOut func(*ledger.Desktop) bool) {
	found := prose.Findings{}
	for name, d := range state.Desktops {
		if d.Presence == ledger.Resident && cutOff(d) {
			found.Add(prose.Either(notLost, "these go on without word from the other sites, and run twice if those have declared this one lost after all",
				"these still do not run, since the other sites may have recovered them"), name)
		}
		if shutsOut(d) {
			found.Add(prose.Either(notLost, "these let their users in without word from the other sites, even by tokens that those have revoked",
				"these still keep their users out, since the other sites may have revoked their tokens"), name)
		}
	}
	said := found.Sentences()
	if unheard := state.SiteLeases.Unheard; len(unheard) > 0 && notLost {
		said = append(said, fmt.Sprintf("desktops run twice if %s had recovered them, and moved them to a new site that is still on", prose.Enumerate(unheard)))
	}
	switch {
	case notLost && (len(said) > 0 || state.SiteLeases.Waived):
		p.Risks.Add(RiskUnleased)
		said = append(said, fmt.Sprintf("your word that the site has not been declared lost holds for %s, or until its next power cut; ask again before you repeat it", prose.Length(state.Waivable(lease))))
		if sites := state.Unpromised(); len(sites) > 0 {
			said = append(said, fmt.Sprintf("no promise to wait for so long is known from %s, so %s", prose.Enumerate(sites), mustPromise))
		}
	case len(said) > 0:
		said = append(said, NotLost+", add --not-lost")
	default:
		return
	}
	p.Consequences = append(slices.DeleteFunc(p.Consequences, func(c string) bool { return strings.HasPrefix(c, "none:") }), said...)
}
