package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	nodeconfig "github.com/driftdesk/driftdesk/internal/net/config"
)

// etc is what a node keeps beside its keys, and so through a restore of its disk.
type etc struct {
	file         map[string]string // the settings in it
	longestLease time.Duration
}

// ownSettings returns the node's file. The world's settings stand in for the defaults.
func (n *node) ownSettings() (own nodeconfig.Node) {
	own.FailoverAfter, own.SiteLease = nodeconfig.Duration(n.w.failoverAfter), nodeconfig.Duration(cmp.Or(n.w.siteLease, defaultSiteLease))
	own.Snapshots = nodeconfig.Snapshots{Every: nodeconfig.Duration(n.w.schedule.Every), Hourly: n.w.schedule.Hourly, Daily: n.w.schedule.Daily, Weekly: n.w.schedule.Weekly}
	own.Keys = slices.Sorted(maps.Keys(n.file))
	for _, key := range own.Keys {
		setting, err := settings.Find(key)
		n.w.must(err)
		own.Agreed, err = setting.With(own.Agreed, n.file[key])
		n.w.must(err)
	}
	return own
}

func (w *world) scheduleFor(s nodeconfig.Snapshots) snapshots.Schedule {
	return snapshots.Schedule{Every: time.Duration(s.Every), Day: w.schedule.Day, Hourly: s.Hourly, Daily: s.Daily, Weekly: s.Weekly}
}
