package site

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Repairs give way to moves: the disks that moves need go first, and the others wait for cutovers. See replica.Throttle.

func (a *Agent) anyCutover() bool {
	for _, e := range a.tasks {
		if e.record.Attempt != nil {
			return true
		}
	}
	return false
}

// awaited reports whether a move to this site, or inside it, needs the desktop's replicas.
func (d *desktop) awaited() bool {
	if m := d.record.Pending(); m != nil {
		return m.To == d.agent.site()
	}
	return d.record.Presence == ledger.Away && d.record.WorthAt(d.agent.cfg.Loop.Wall()) >= ledger.Coming
}

// AwaitsRepair says which copy of a desktop's disk a move to the given node of this site would have to wait for, if any.
// Only the disk's writer knows of one that lags.
func (a *Agent) AwaitsRepair(name string, to cluster.Node, stopped, sourcePairs bool) error {
	rec, d := a.ledger.Desktop(name), a.desktops[name]
	if a.ledger.Live(rec.Host) && !slices.Contains(rec.Replicas, a.ledger.Member(to)) {
		return fmt.Errorf("the disk must first be copied to %s from %s", to, rec.Host.Node)
	}
	if d == nil || d.writer() == nil {
		return nil
	}
	switch inStep := ledger.NodesOf(d.inStep()); {
	case !slices.Contains(inStep, to):
		return fmt.Errorf("%s is catching up", to)
	case stopped && len(inStep) > 1:
		return nil
	default:
		return a.ledger.Shortfall(rec, to, inStep, sourcePairs)
	}
}
