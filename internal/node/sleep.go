package node

import (
	"context"
	"net"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/host/sleep"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func (n *node) openSleepers(ctx context.Context) (*save.Store, error) {
	store, err := save.Open(save.Config{
		Self: n.cfg.Name, Dir: inventory.Saves.In(n.cfg.DataDir), Log: n.log,
		KeptFree: func(size int64) int64 { return max(snapshots.KeptFree(size), n.shelf.KeptFree(size)) },
		Dial: func(ctx context.Context, to cluster.Node) (net.Conn, error) {
			return n.mail.transport.Dial(ctx, to, save.Service)
		},
	})
	n.sleepers = sleep.New(ctx, sleep.Config{
		Store: store, Machines: n.machines, Presence: n.presence, Scale: policy.Scale(n.cfg.TimeScale), Log: n.log,
		Flows:      func(desktop string) []outbound.Held { return n.mail.exchange.FlowsOf(desktop) },
		DiskIsOpen: func(desktop string) bool { return n.disks.Attached(desktop) },
	})
	return store, err
}
