package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

const checkGuestsEvery = time.Second

// watchGuests keeps the ledger told which kinds of guest this node cannot run, so that it places them elsewhere.
func (n *node) watchGuests(ctx context.Context) error {
	for clock.Sleep(ctx, checkGuestsEvery) == nil {
		_ = n.site.ReportUnable(ctx, n.machines.Unable()) // the next round tries again
	}
	return nil
}

// awaitStragglers gives the guests that did not answer this daemon as long as the site would give a silent host.
func (n *node) awaitStragglers(ctx context.Context) error {
	patience := time.Duration(n.cfg.FailoverAfter)
	if !n.witness.intact { // none may run again
		patience = 0
	}
	n.machines.AwaitStragglers(ctx, patience, func(m guest.Control) {
		if late, ok := m.(*machine.Machine); ok {
			n.mover.ResumeAudit(late)
		}
		if ctx.Err() == nil {
			n.site.Do(func() { n.site.Agent.AdoptLate(m) })
		}
	})
	return nil
}
