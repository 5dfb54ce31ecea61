package api

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// briefCensus is census for a table, on which no decision rests. It asks each site once. A desktop that moves meanwhile is missed
// only if some site says that it has left, so only those are asked for again, where they went.
func briefCensus(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse,
) (desktops []*apiv1.Desktop, unreachable []string) {
	asked, followed := sites, map[string]uint64{}
	for try := 0; ; try++ {
		answer := ask(asked, q)
		if unreachable = append(unreachable, answer.GetUnreachableSites()...); len(answer.GetDesktops()) > 0 {
			desktops = latest(append(desktops, answer.GetDesktops()...))
		}
		q, asked = proto.CloneOf(q), nil
		q.Names = nil
		for _, d := range latest(slices.Clone(answer.GetDeparted())) {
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

// wantedBy returns whether a list has a desktop.
func wantedBy(q *apiv1.ListDesktopsRequest) func(name, user string) bool {
	matches, names := matcher(q), slices.Sorted(slices.Values(q.GetNames()))
	return func(name, user string) bool {
		_, named := slices.BinarySearch(names, name)
		return matches(q.GetUser(), user) && matches(q.GetName(), name) && (named || len(names) == 0)
	}
}

func (s *server) describeBriefly(v view) *apiv1.Desktop {
	d := &apiv1.Desktop{
		Name: v.Name, State: v.state(), Site: string(v.Site), Host: string(v.Host.Node), Epoch: uint64(v.Epoch), MemoryBytes: uint64(v.Spec.MemoryBytes),
		Image: v.Spec.Image, User: v.User, Guest: v.Spec.Guest, Pin: describePin(v.Pin), Trouble: v.trouble(), HeldForTwin: v.twinned,
	}
	if m := v.Pending(); m != nil {
		d.Moves = []*apiv1.Move{v.describeMove(m, s.progress(v))}
	}
	return d
}
