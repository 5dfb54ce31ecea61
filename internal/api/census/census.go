// Package census makes one list, or one page of a search, of the answers of many sites.
// They answer at different times, and desktops move meanwhile. It makes no call itself: its callers say how a site is asked.
package census

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Take merges the sites' lists. They answer at different times, so a desktop that moves meanwhile may be in two, where the higher epoch
// counts, or in none. So those that answered are asked again. One that is in neither round has left some site in between, and that says so.
func Take(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse,
) (desktops []*apiv1.Desktop, unreachable []string) {
	var moved []*apiv1.Desktop // since the round before
	epochs := map[string]uint64{}
	round := func(q *apiv1.ListDesktopsRequest) []*apiv1.Desktop {
		answer := ask(field.Without(sites, unreachable), q)
		unreachable = append(unreachable, answer.GetUnreachableSites()...)
		moved = slices.DeleteFunc(Latest(slices.Clone(answer.GetDeparted())), func(d *apiv1.Desktop) bool { return d.GetEpoch() <= epochs[d.GetName()] })
		for _, d := range moved {
			epochs[d.GetName()] = d.GetEpoch()
		}
		return answer.GetDesktops()
	}
	if desktops = Latest(round(q)); len(sites) < 2 {
		return desktops, unreachable
	}
	missing := func(d *apiv1.Desktop) bool { return !isListed(desktops, d.GetName()) }
	var named []*apiv1.Desktop
	names := proto.CloneOf(q)
	if names.NamesOnly = true; q.GetUser() != "" || q.GetNamesOnly() { // which is no longer than that
		desktops = Latest(append(round(q), desktops...))
	} else {
		named = round(names)
	}
	for try := 0; try < maxRecounts && slices.ContainsFunc(slices.Concat(named, moved), missing); try++ {
		desktops = Latest(append(round(q), desktops...))
	}
	for _, d := range moved {
		if missing(d) && !slices.Contains(unreachable, d.GetSite()) { // so that the list does not pass for whole
			unreachable = append(unreachable, d.GetSite())
		}
	}
	return desktops, unreachable
}

// maxRecounts ends the search for a desktop that has been deleted since it was named, or that keeps moving.
const maxRecounts = 3

// Latest sorts desktops by name, and keeps the highest epoch of each.
func Latest(desktops []*apiv1.Desktop) []*apiv1.Desktop {
	desktops = withoutHeldTwins(desktops, func(*apiv1.Desktop) bool { return false })
	slices.SortStableFunc(desktops, func(a, b *apiv1.Desktop) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()))
	})
	return slices.CompactFunc(desktops, func(a, b *apiv1.Desktop) bool { return a.GetName() == b.GetName() })
}

type listed interface {
	GetName() string
	GetSite() string
	GetHeldForTwin() bool
}

// withoutHeldTwins drops each held copy whose usable twin is listed by its own site. The held one often has the higher epoch.
func withoutHeldTwins[D listed](desktops []D, hearsay func(D) bool) []D {
	if !slices.ContainsFunc(desktops, D.GetHeldForTwin) {
		return desktops
	}
	usableAt := map[string]string{}
	for _, d := range desktops {
		if !d.GetHeldForTwin() && !hearsay(d) {
			usableAt[d.GetName()] = d.GetSite()
		}
	}
	return slices.DeleteFunc(desktops, func(d D) bool {
		site, ok := usableAt[d.GetName()]
		return d.GetHeldForTwin() && ok && site != d.GetSite()
	})
}

// TakeBriefly is Take for a table, on which no decision rests. It asks each site once. A desktop that moves meanwhile is missed
// only if some site says that it has left, so only those are asked for again, where they went.
func TakeBriefly(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse,
) (desktops []*apiv1.Desktop, unreachable []string) {
	asked, followed := sites, map[string]uint64{}
	for try := 0; ; try++ {
		answer := ask(asked, q)
		if unreachable = append(unreachable, answer.GetUnreachableSites()...); len(answer.GetDesktops()) > 0 {
			desktops = Latest(append(desktops, answer.GetDesktops()...))
		}
		q, asked = proto.CloneOf(q), nil
		q.Names = nil
		for _, d := range Latest(slices.Clone(answer.GetDeparted())) {
			epoch, wanted := followed[d.GetName()]
			to := cluster.Site(d.GetSite())
			if (try == 0 || wanted && d.GetEpoch() > epoch) && !isListed(desktops, d.GetName()) && slices.Contains(sites, to) && !slices.Contains(unreachable, d.GetSite()) {
				followed[d.GetName()], q.Names, asked = d.GetEpoch(), append(q.Names, d.GetName()), append(asked, to)
			}
		}
		if asked = slices.Compact(slices.Sorted(slices.Values(asked))); len(asked) == 0 || try > maxRecounts {
			return desktops, append(unreachable, field.Texts(asked)...) // so that the list does not pass for whole
		}
	}
}

// isListed searches desktops that are sorted by name.
func isListed(desktops []*apiv1.Desktop, name string) bool {
	_, found := slices.BinarySearchFunc(desktops, name, func(d *apiv1.Desktop, name string) int { return cmp.Compare(d.GetName(), name) })
	return found
}
