package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const checkGuestsEvery = time.Second

// watchGuests keeps the ledger told which kinds of guest this node cannot run, so that it places them elsewhere.
func (n *node) watchGuests(ctx context.Context) error {
	for clock.Sleep(ctx, checkGuestsEvery) == nil {
		_ = n.site.ReportUnable(ctx, n.machines.Unable()) // the next round tries again
	}
	return nil
}
