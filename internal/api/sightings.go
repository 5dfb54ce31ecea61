package api

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

type sighting = apiv1.ListSightingsResponse_Sighting

// desktopsAt returns, by name, the desktops of sites that cannot be asked. It asks the other sites which they last
// heard to be there, and then what each knows of those, since one may have heard of a later move or an erasure.
func (s *server) desktopsAt(ctx context.Context, lost []cluster.Site) (desktops []*apiv1.LostDesktop, unreachable []string) {
	q := &apiv1.ListSightingsRequest{AtSites: texts(lost)}
	ask := func(sites []cluster.Site) (map[string][]*sighting, []string) {
		all, silent := collect(ctx, sites, func(ctx context.Context, site cluster.Site) ([]*sighting, error) {
			q := proto.CloneOf(q)
			q.Site = string(site)
			answer, err := s.ListSightings(ctx, q)
			return answer.GetSightings(), err
		})
		byName := map[string][]*sighting{}
		for _, seen := range all {
			byName[seen.GetDesktop().GetName()] = append(byName[seen.GetDesktop().GetName()], seen)
		}
		return byName, silent
	}
	others := without(s.sites(), q.GetAtSites())
	suspects, unreachable := ask(others)
	q.Names = slices.Sorted(maps.Keys(suspects))
	known, silent := ask(without(others, unreachable))
	for _, name := range q.GetNames() {
		if d := lostDesktop(known[name]); slices.Contains(q.GetAtSites(), d.GetSite()) {
			desktops = append(desktops, d)
		}
	}
	return desktops, append(unreachable, silent...)
}

// lostDesktop merges the sightings of a name. It returns nil if its desktop has been erased, or a site that answered owns it.
func lostDesktop(sightings []*sighting) *apiv1.LostDesktop {
	var last *sighting
	for _, seen := range sightings {
		if seen.GetOwned() {
			return nil
		} else if seen.GetDesktop().GetEpoch() > last.GetDesktop().GetEpoch() {
			last = seen
		}
	}
	if last == nil || last.GetErased() {
		return nil
	}
	d := last.GetDesktop()
	merged := &apiv1.LostDesktop{Name: d.GetName(), Id: d.GetId(), Site: d.GetSite(), Epoch: d.GetEpoch()}
	for _, seen := range sightings {
		if seen.GetDesktop().GetId() == d.GetId() {
			merged.StandbySites = append(merged.StandbySites, seen.GetDesktop().GetStandbySites()...)
		}
	}
	return merged
}

func (s *server) ListSightings(ctx context.Context, q *apiv1.ListSightingsRequest) (*apiv1.ListSightingsResponse, error) {
	site, err := s.chooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return atSite(ctx, s, site, hedgeAfter, peer.ListSightings, q)
	}
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	var records []*ledger.Desktop
	if err := s.read(func(state *ledger.State) { records = slices.Collect(maps.Values(state.Desktops)) }); err != nil {
		return nil, err
	}
	names := slices.Sorted(slices.Values(q.GetNames()))
	lost := func(site cluster.Site) bool { return slices.Contains(q.GetAtSites(), string(site)) }
	answer := new(apiv1.ListSightingsResponse)
	for _, d := range records {
		if _, named := slices.BinarySearch(names, d.Name); !named && (d.Presence != ledger.Away || !lost(d.Site)) {
			continue
		}
		seen := &sighting{
			Desktop: &apiv1.LostDesktop{Name: d.Name, Id: d.Spec.ID, Site: string(d.Site), Epoch: uint64(d.Sighting().Epoch)},
			Erased:  d.Presence == ledger.Deleted,
			Owned:   d.Presence == ledger.Resident && (d.Attempt == nil || d.Attempt.Inbound() || lost(d.Attempt.To.Site())),
		}
		if d.Presence == ledger.Away && len(d.Replicas) > 0 {
			seen.Desktop.StandbySites = []string{string(site)}
		}
		answer.Sightings = append(answer.Sightings, seen)
	}
	return answer, nil
}
