package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// errIfWorse refuses a plan that gives up more than its operator has accepted.
func errIfWorse(p *recovery.Plan, accepted recovery.Risks) error {
	if p.Risks.Within(accepted) {
		return nil
	}
	return refusePlan(p, fmt.Errorf("the plan %w, and gives up more", ledger.ErrOvertaken))
}

// A consent is an order that says how much it may give up.
type consent interface {
	GetAcceptedRisks() []string
	GetAnyPlan() bool
}

// errIfUnaccepted refuses a plan that gives up more than the order has accepted. One whose giver has read no plan accepts only what it names itself.
// No node remembers who has read what, since the nodes of a site that needs recovering come and go.
func errIfUnaccepted(p *recovery.Plan, q consent, named recovery.Risks) error {
	switch read := q.GetAcceptedRisks(); {
	case q.GetAnyPlan() && len(read) > 0:
		return fault.Invalid("give either accepted_risks or any_plan, and not both")
	case len(read) > 0 && !slices.Equal(read, client.Unread):
		return errIfWorse(p, recovery.RisksOf(read))
	case q.GetAnyPlan() || p.Risks.Within(named):
		return nil
	}
	return refusePlan(p, errors.New("the order gives up more than it names, and comes with no plan that was read"))
}

func refusePlan(p *recovery.Plan, why error) error {
	return fault.Detailed(connect.CodeFailedPrecondition, fmt.Errorf("%w, so nothing was done; to accept the plan as it is now, repeat the command: %s",
		why, strings.Join(p.Consequences, "; ")), &apiv1.Overtaken{Risks: p.Risks.List()})
}
