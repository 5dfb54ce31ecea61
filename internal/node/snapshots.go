package node

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func (n *node) schedule(set config.Snapshots) snapshots.Schedule {
	s := snapshots.Schedule{Hourly: set.Hourly, Daily: set.Daily, Weekly: set.Weekly}
	s.Every, s.Day = set.Periods(n.cfg.TimeScale)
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
