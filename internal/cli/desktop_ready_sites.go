package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// summarize counts trips by the site that they lead to, whose uplink has to carry them.
func summarize(trips []*apiv1.Readiness_Trip) (sites []*apiv1.Readiness_Site) {
	toward := map[string][]*apiv1.Readiness_Trip{}
	for _, t := range trips {
		toward[t.GetStandby().GetSite()] = append(toward[t.GetStandby().GetSite()], t)
	}
	for _, name := range slices.Sorted(maps.Keys(toward)) {
		site, reasons := &apiv1.Readiness_Site{Name: name}, map[string]uint32{}
		for _, t := range toward[name] {
			site.Expected += t.GetExpected().GetChance()
			if site.BytesBehind += t.GetStandby().GetBytesBehind(); t.GetReady() {
				site.Ready++
			} else {
				site.NotReady++
				site.ExpectedNotReady += t.GetExpected().GetChance()
				reasons[t.GetReason()]++
			}
		}
		for reason, count := range reasons {
			site.Reasons = append(site.Reasons, &apiv1.Readiness_Reason{Reason: reason, Desktops: count})
		}
		slices.SortFunc(site.Reasons, func(a, b *apiv1.Readiness_Reason) int {
			return cmp.Or(cmp.Compare(b.GetDesktops(), a.GetDesktops()), cmp.Compare(a.GetReason(), b.GetReason()))
		})
		sites = append(sites, site)
	}
	return sites
}

func summaryRows(sites []*apiv1.Readiness_Site) [][]string {
	rows := [][]string{{"NEXT SITE", "DESKTOPS", "READY", "NOT READY", "STANDBYS LACK", "USERS EXPECTED", "OF THOSE NOT READY", "COMMONEST REASON"}}
	for _, s := range sites {
		var reason string
		if all := s.GetReasons(); len(all) > 0 {
			reason = fmt.Sprintf("%s (%d)", all[0].GetReason(), all[0].GetDesktops())
		}
		rows = append(rows, []string{
			s.GetName(), fmt.Sprint(s.GetReady() + s.GetNotReady()), fmt.Sprint(s.GetReady()), fmt.Sprint(s.GetNotReady()), show.Bytes(s.GetBytesBehind()),
			fmt.Sprintf("%.1f", s.GetExpected()), fmt.Sprintf("%.1f", s.GetExpectedNotReady()), reason,
		})
	}
	return rows
}
