package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// RiskUnleased is that of running desktops without the lease between sites (R10).
const RiskUnleased = "site lease"

// AndWaiver returns the risks with that one, which a plan has only if the order itself names it.
func (r Risks) AndWaiver() Risks { return RisksOf(append(r.List(), RiskUnleased)) }

// A Word is what an operator has heard from the other sites' admins. Nothing at a site that is cut off can tell them.
type Word int

// Each word includes the one before it.
const (
	NoWord     Word = iota
	NotLost         // none has declared this site lost
	OthersWait      // none will recover its desktops until it is back in touch
)

const (
	askNotLost    = "if the other sites' admins tell you that they have not declared this site lost, add --not-lost"
	askOthersWait = "if the other sites' admins promise to recover none of this site's desktops until it is back in touch, give --others-wait"
)

// errIfTooWeak refuses a word that could be true while a desktop runs twice, because some site may not wait for the waiver to end.
func (w Word) errIfTooWeak(unpromised []cluster.Site) error {
	if w == NotLost && len(unpromised) > 0 {
		return refuse("--not-lost is not enough, since no promise to wait out a waiver is known from %s; %s", prose.Enumerate(unpromised), askOthersWait)
	}
	return nil
}

// Waive adds to the plan what becomes of the desktops and users that wait for that lease. They go on only on an operator's word (R14).
func (p *Plan) Waive(state *ledger.State, word Word, lease time.Duration, cutOff, shutsOut func(*ledger.Desktop) bool) error {
	if err := word.errIfTooWeak(state.Unpromised()); err != nil {
		return err
	}
	found, notLost := prose.Findings{}, word != NoWord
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
	case len(said) > 0:
		said = append(said, prose.Either(len(state.Unpromised()) == 0, askNotLost, askOthersWait))
	default:
		return nil
	}
	p.Consequences = append(slices.DeleteFunc(p.Consequences, func(c string) bool { return strings.HasPrefix(c, "none:") }), said...)
	return nil
}
