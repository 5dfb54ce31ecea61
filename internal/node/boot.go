package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

const (
	// bootWork is how much bulk work a boot counts as. Most of a boot is the guest's own doing, which cannot be timed.
	bootWork = 100 * time.Millisecond

	// bootWithin bounds a boot's wait for its turn.
	bootWithin = 10 * time.Second
)

func (n *node) boot(ctx context.Context, d *ledger.Desktop, done func(guest.Control, error)) {
	var m *machine.Machine
	var err error
	n.site.Go(func() {
		if !d.Outage.Rebooted { // or its user is waiting already
			waiting, cancel := context.WithTimeout(ctx, bootWithin)
			n.boots.Wait(waiting)
			cancel()
		}
		if _, err = n.depot.Readable(ctx, d.Spec.Layers); err == nil {
			m, err = n.machines.Create(ctx, d.Name, d.Spec)
		}
	}, func() { done(m, err) })
}
