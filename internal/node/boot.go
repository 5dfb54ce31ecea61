package node

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

func (n *node) boot(ctx context.Context, d *ledger.Desktop, done func(guest.Control, error)) {
	var m *machine.Machine
	var err error
	n.site.Go(func() {
		if !d.Outage.Rebooted { // or its user is waiting already
			defer n.boots.Admit(ctx)()
		}
		if _, err = n.depot.Readable(ctx, d.Spec.Layers); err == nil {
			m, err = n.machines.Create(ctx, d.Name, d.Spec)
		}
	}, func() { done(m, err) })
}
