package forecast

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// stranded counts the desktops whose routines lead to a site that was declared lost, and names those sites.
func stranded(measured *apiv1.MeasureRushResponse, c day.Cluster) (desktops uint32, sites []string) {
	weekAgo := c.Now.Add(-c.Scale.Clock(7 * policy.Day))
	for _, m := range measured.GetDesktops() {
		var r policy.Routine
		if len(measured.GetLostSites()) == 0 || wire.Decode(m.GetRoutine(), &r) != nil { // expect refuses such a routine
			continue
		}
		lost := slices.DeleteFunc(slices.Clone(measured.GetLostSites()), func(name string) bool {
			site := cluster.Site(name)
			return r.Commute.Home != site && r.Commute.Work != site &&
				!slices.ContainsFunc(r.Hints, func(h policy.Hint) bool { return h.Site == site }) &&
				!slices.ContainsFunc(r.Trips, func(t policy.Trip) bool { return (t.From == site || t.To == site) && t.Asked.After(weekAgo) })
		})
		if len(lost) > 0 {
			desktops, sites = desktops+1, append(sites, lost...)
		}
	}
	slices.Sort(sites)
	return desktops, slices.Compact(sites)
}
