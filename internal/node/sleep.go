package node

import (
	"context"
	"net"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/host/sleep"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func (n *node) openSleepers(ctx context.Context) (*save.Store, error) {
	store, err := save.Open(save.Config{
		Self: n.cfg.Name, Dir: filepath.Join(n.cfg.DataDir, savesDir), Log: n.log,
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
