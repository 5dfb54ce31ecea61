package rush

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// fewestSlow is how many such moves a site must have had for them to say something of the site, and not only of those desktops.
const fewestSlow = 10

// Route names the sites of a move, whatever its direction.
func Route(from, to string) [2]string { return [2]string{min(from, to), max(from, to)} }

// SlowRoutes finds where moves were overdue with no link at fault and nothing holding them, as when nodes are short of cores.
func SlowRoutes(moves []*apiv1.Move, traffic map[string][]*apiv1.Traffic) (routes []*apiv1.SlowRoute) {
	counted, waits, bySite := map[[2]string]uint32{}, map[[2]string][]time.Duration{}, map[string]int{}
	for _, m := range moves {
		if m.GetPunctuality() == apiv1.Punctuality_PUNCTUALITY_UNSPECIFIED || turnedDown(m) || m.GetPunctuality() == apiv1.Punctuality_PUNCTUALITY_LATE && mostlyHeld(m) {
			continue
		}
		route := Route(m.GetFrom(), m.GetTo())
		if counted[route]++; m.GetPunctuality() != apiv1.Punctuality_PUNCTUALITY_LATE {
			continue
		}
		_, fromKnown := traffic[m.GetFrom()]
		_, toKnown := traffic[m.GetTo()]
		if _, limited := limiting(m, traffic); !limited && fromKnown && toKnown {
			waits[route] = append(waits[route], m.GetTook().AsDuration())
			bySite[m.GetFrom()]++
			bySite[m.GetTo()]++
		}
	}
	for _, r := range slices.SortedFunc(maps.Keys(waits), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		if max(bySite[r[0]], bySite[r[1]]) >= fewestSlow {
			routes = append(routes, &apiv1.SlowRoute{Site: r[0], OtherSite: r[1], Moves: counted[r], Late: uint32(len(waits[r])), Wait: spread(waits[r]).GetMedian()})
		}
	}
	return routes
}
