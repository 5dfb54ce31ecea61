package node

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

func (n *node) boot(ctx context.Context, d *ledger.Desktop, done func(guest.Control, error)) {
	var m *machine.Machine
	var err error
	n.site.Go(func() { m, err = n.makeProcess(ctx, d) }, func() { done(m, err) })
}

// makeProcess takes its turn only once it has the image, whose fetch may be long.
func (n *node) makeProcess(ctx context.Context, d *ledger.Desktop) (*machine.Machine, error) {
	if _, err := n.depot.Readable(ctx, d.Spec.Layers); err != nil {
		return nil, err
	}
	if err := n.secondLayers(ctx, d); err != nil {
		return nil, err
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

const askAgainAfter = 250 * time.Millisecond

// secondLayers holds back the first boot of a desktop that has been created or recovered until another node has its layers too, as a move does.
func (n *node) secondLayers(ctx context.Context, d *ledger.Desktop) error {
	for d.NeverRanHere() {
		err := n.depot.SecondFor(ctx, n.site, d.Name, d.Spec.Layers)
		if now := n.site.Record(d.Name); !errors.Is(err, depot.ErrNoSecondYet) || now.Epoch != d.Epoch || now.Presence != ledger.Resident {
			return err
		}
		if err := clock.Sleep(ctx, askAgainAfter); err != nil {
			return err
		}
	}
	return nil
}
