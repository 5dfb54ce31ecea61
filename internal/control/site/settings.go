package site

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newSettingsKeeper(a *Agent) *settings.Keeper {
	return settings.NewKeeper(a.node, settings.Config{
		Own: a.cfg.Settings, Stated: a.cfg.Stated, Outbox: a.outbox,
		Changed: func(now config.Agreed) {
			a.siteLeases.SetLength(time.Duration(now.SiteLease))
			a.shelf.SetSchedule(a.schedule())
			for _, name := range slices.Sorted(maps.Keys(a.desktops)) { // whose copies may now be due
				a.cfg.Changed(a.ledger.Desktop(name))
			}
		},
	})
}

// Settings returns those that the node goes by. Any goroutine may call it, and the next two.
func (a *Agent) Settings() *settings.InForce { return a.settings.InForce() }

// FailoverAfter returns how long a host may be silent before its desktops boot elsewhere.
func (a *Agent) FailoverAfter() time.Duration { return time.Duration(a.Settings().FailoverAfter) }

// OffsiteGoal returns how old a desktop's off-site copy may be, in the user's day.
func (a *Agent) OffsiteGoal() time.Duration { return time.Duration(a.Settings().OffsiteGoal) }

func (a *Agent) schedule() snapshots.Schedule {
	if a.cfg.Schedule == nil {
		return snapshots.Schedule{}
	}
	return a.cfg.Schedule(a.Settings().Snapshots)
}

// lull returns how long the site must be calm before it rebalances unasked, or zero if it never does.
func (a *Agent) lull() time.Duration {
	if a.Settings().NoRebalance {
		return 0
	}
	return a.cfg.Lull
}
