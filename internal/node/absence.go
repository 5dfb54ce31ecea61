package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/guest"
)

const awakeEvery = 50 * time.Millisecond

// lastServed returns about when an earlier daemon last renewed the guests' leases, or zero if it left none.
func lastServed(adopted []guest.Control) (last clock.Time) {
	for _, g := range adopted {
		last = max(last, g.LeaseEnd().Add(-consensus.Lease))
	}
	return last
}

// noteAbsences records a stall for every desktop whenever the daemon has been dead, stopped or starved for
// longer than a freeze may last. The agent cannot time those waits, since the requests had yet to reach it.
func (n *node) noteAbsences(ctx context.Context) error {
	ticker := time.NewTicker(awakeEvery)
	defer ticker.Stop()
	booster := pace.NewBooster(awakeEvery)
	defer booster.Stop()
	var awake clock.Time
	var absent time.Duration
	for {
		var due time.Time
		select {
		case <-ctx.Done():
			return nil
		case due = <-ticker.C:
		}
		n.site.Do(func() {
			booster.Awake()
			n.site.Agent.Awake()
			n.site.Agent.Woke(time.Since(due))
			now := clock.Now()
			if awake != 0 {
				absent = max(absent, now.Sub(awake))
				late := max(now.Sub(awake)-awakeEvery, 0)
				pace.Wakeups.Waited(late)
				pace.Starvation.Waited(late)
			}
			if awake = now; !n.site.Agent.Current() { // it may no longer own the desktops
				return
			}
			if n.served != 0 {
				absent, n.served = now.Sub(n.served), 0
			}
			if absent > handoff.MaxFreeze {
				n.log.Warn("the daemon was absent, and its desktops' disks waited", "length", absent)
				n.site.Agent.Stalled(absent, "the daemon of "+string(n.cfg.Name)+" was down, stopped or starved")
			}
			absent = 0
		})
	}
}
