package node

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

func (n *node) schedule() snapshots.Schedule {
	s := snapshots.Schedule{Hourly: n.cfg.Snapshots.Hourly, Daily: n.cfg.Snapshots.Daily, Weekly: n.cfg.Snapshots.Weekly}
	s.Every, s.Day = n.cfg.SnapshotPeriods()
	return s
}

// unlistedLayers returns those that the node needs for what no ledger's record keeps: copies that are set aside, and snapshots.
func (n *node) unlistedLayers() (layers []page.Hash, unknown bool) {
	layers, unknown = n.site.Agent.Copies().AsideLayers()
	return append(layers, n.site.Agent.Snapshots().Layers()...), unknown
}

func (n *node) ship(to cluster.Node, asked snapshots.AskPart, part snapshots.Part, done func()) {
	n.ferry.Ship(to, asked, part, done)
}
