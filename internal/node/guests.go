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
	for clock.Sleep(ctx, clock.UntilBeat(checkGuestsEvery)) == nil {
		_ = n.site.ReportUnable(ctx, n.machines.Unable()) // the next round tries again
	}
	return nil
}

// awaitStragglers keeps each guest that did not answer this daemon for as long as its desktop waits for it.
// Any other may be owed an audit, and has as long as the site would give a silent host.
func (n *node) awaitStragglers(ctx context.Context) error {
	began := time.Now()
	needed := func(desktop string) bool {
		awaited := true // also if the agent has stopped
		if time.Since(began) >= n.site.Agent.FailoverAfter() {
			n.site.Do(func() { awaited = n.site.Agent.AwaitsProcess(desktop) })
		}
		return awaited && n.witness.intact // or else none may run again
	}
	n.machines.AwaitStragglers(ctx, needed, func(desktop string, m guest.Control) {
		if late, ok := m.(*machine.Machine); ok {
			n.mover.ResumeAudit(late)
		}
		if ctx.Err() == nil {
			n.site.Do(func() { n.site.Agent.AdoptLate(desktop, m) })
		}
	})
	return nil
}
