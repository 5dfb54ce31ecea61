package rush

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

const (
	// A move's cost is believed only if so many periods show it, by so many standard errors.
	fewestPeriods, leastErrors = 8, 4

	// leastSpare is the share of the cores that moves get even where desktops would take all.
	leastSpare = 0.1
)

// MeanCoreUse makes one use of each period, from those of a site's nodes.
func MeanCoreUse(uses []*apiv1.CoreUse) (means []*apiv1.CoreUse) {
	periods := map[time.Time][]*apiv1.CoreUse{}
	for _, u := range uses {
		periods[u.GetStart().AsTime()] = append(periods[u.GetStart().AsTime()], u)
	}
	for _, start := range slices.SortedFunc(maps.Keys(periods), time.Time.Compare) {
		nodes := periods[start]
		mean := &apiv1.CoreUse{Start: nodes[0].GetStart(), Length: nodes[0].GetLength()}
		for _, u := range nodes {
			mean.Busy += u.GetBusy() / float64(len(nodes))
		}
		means = append(means, mean)
	}
	return means
}

// MoveCost returns for how long one move in or out takes all the cores that a site has to spare, or zero if that does not show.
//
// A move's work depends on its encoding, its tracker and its guest, and is spread over several nodes' daemons and kernels.
// So it is not counted. A line is fitted to how busy the site was in each period against the moves that arrived in it, and followed up to where the cores are full.
func MoveCost(site *apiv1.SiteMeasures, moves []*apiv1.Move) time.Duration {
	uses := site.GetCoreUse()
	if len(uses) < fewestPeriods {
		return 0
	}
	length, arrived := uses[0].GetLength().AsDuration(), map[time.Time]float64{}
	for _, m := range moves {
		if m.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED && (m.GetFrom() == site.GetName() || m.GetTo() == site.GetName()) {
			arrived[m.GetEnded().AsTime().Truncate(length)]++
		}
	}
	var sumX, sumY, xx, xy, yy float64
	for _, u := range uses {
		x, y := arrived[u.GetStart().AsTime()], u.GetBusy()
		sumX, sumY, xx, xy, yy = sumX+x, sumY+y, xx+x*x, xy+x*y, yy+y*y
	}
	n := float64(len(uses))
	xx, xy, yy = xx-sumX*sumX/n, xy-sumX*sumY/n, yy-sumY*sumY/n
	if sumX < fewestSlow || xx < 1 {
		return 0
	}
	slope := xy / xx
	if slope <= leastErrors*math.Sqrt(max(yy-slope*xy, 0)/(n-2)/xx) {
		return 0
	}
	return time.Duration(float64(length) * slope / max(1-(sumY-slope*sumX)/n, leastSpare))
}
