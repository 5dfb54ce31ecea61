package node

import (
	"context"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

func (n *node) boot(ctx context.Context, d *ledger.Desktop, done func(guest.Control, error)) {
	var m *machine.Machine
	var err error
	n.site.Go(func() { m, err = n.makeProcess(ctx, d) }, func() { done(m, err) })
}

// noteBoot keeps the cohort in step with a desktop's record.
func (n *node) noteBoot(d *ledger.Desktop) {
	here := d.InUse() && d.Save == nil && !d.Stopped && !d.Crowded && slices.Contains(d.Copies(), n.cfg.Name)
	if here && !d.Started {
		n.cohort.Waits(d.Name, pace.Waiter{Host: string(d.Host.Node), Order: d.Term.Index})
	} else {
		n.cohort.Left(d.Name, here)
	}
}

// makeProcess takes its turn only once it has the image, whose fetch may be long.
func (n *node) makeProcess(ctx context.Context, d *ledger.Desktop) (*machine.Machine, error) {
	if _, err := n.depot.Readable(ctx, d.Spec.Layers); err != nil {
		return nil, err
	}
	if err := n.depot.AwaitSecond(ctx, n.site, d); err != nil {
		return nil, err
	}
	if d.Save != nil { // its user may be waiting, and it has no burst of a boot to make
		return n.sleepers.Wake(d)
	}
	admit := n.boots.Admit
	if d.Outage.Rebooted {
		admit = n.boots.Readmit
	}
	leave, err := admit(ctx)
	if err != nil {
		return nil, err
	}
	m, err := n.machines.Create(ctx, d.Name, d.Spec)
	if err != nil || d.Outage.Rebooted {
		leave()
		return m, err
	}
	n.site.Go(func() {
		defer leave()
		ctx, cancel := context.WithTimeout(ctx, pace.StartWithin)
		defer cancel()
		_, _ = n.site.Until(ctx, d.Name, func(r *ledger.Desktop) bool { return r.Started || r.Epoch != d.Epoch || r.Presence != ledger.Resident })
	}, func() {})
	return m, nil
}
