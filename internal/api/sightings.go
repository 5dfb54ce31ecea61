package api

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// sightings is what the other sites know of the desktops that may be at some which cannot be asked.
type sightings struct {
	at          []string
	byName      map[string][]*apiv1.Sighting
	unreachable []string
}

// sightingsAt asks the other sites what each knows of some names, since one may have heard of a later move or an erasure.
// Without names, it first asks which desktops they last heard to be at the lost sites.
func (s *server) sightingsAt(ctx context.Context, lost []cluster.Site, names []string) sightings {
	known := sightings{at: texts(lost)}
	ask := func() {
		sites := without(s.sites(), slices.Concat(known.at, known.unreachable))
		all, silent := collect(ctx, sites, func(ctx context.Context, site cluster.Site) ([]*apiv1.Sighting, error) {
			answer, err := s.ListSightings(ctx, &apiv1.ListSightingsRequest{Site: string(site), AtSites: known.at, Names: names})
			return answer.GetSightings(), err
		})
		known.byName, known.unreachable = map[string][]*apiv1.Sighting{}, append(known.unreachable, silent...)
		for _, seen := range all {
			name := seen.GetDesktop().GetName()
			known.byName[name] = append(known.byName[name], seen)
		}
	}
	if len(names) == 0 {
		ask()
		names = slices.Collect(maps.Keys(known.byName))
	}
	if len(names) > 0 {
		ask()
	}
	return known
}

// sightingsOf asks the other sites about the desktops that match in a state which nothing else uses meanwhile.
// A site keeps a record of every desktop that it has had, so one that moves while they answer is not missed.
func (s *server) sightingsOf(ctx context.Context, state *ledger.State, match func(*ledger.Desktop) bool) sightings {
	names := slices.DeleteFunc(state.Names(), func(name string) bool { return !match(state.Desktop(name)) })
	if len(names) == 0 {
		return sightings{}
	}
	return s.sightingsAt(ctx, append(state.Lost(), state.Site), names)
}

// highest returns the sighting of a name that has the highest epoch, or an empty one.
func (k sightings) highest(name string) (last ledger.Sighting) {
	for _, seen := range k.byName[name] {
		if other := sightingOf(seen.GetDesktop()); other.Epoch > last.Epoch {
			other.Deleted, other.Sole = seen.GetErased(), seen.GetSole()
			last = other
		}
	}
	return last
}

// departure returns the sighting that shows a resident to have left, if there is one.
func (k sightings) departure(state *ledger.State, d *ledger.Desktop) (ledger.Sighting, bool) {
	seen := k.highest(d.Name)
	return seen, seen.Epoch > d.Sighting().Epoch && state.Left(seen)
}

// latest returns the sighting of a name that has the highest epoch, or that of the site that owns its desktop.
func (k sightings) latest(name string) *apiv1.Sighting {
	if i := slices.IndexFunc(k.byName[name], (*apiv1.Sighting).GetOwned); i >= 0 {
		return k.byName[name][i]
	}
	last := slices.MaxFunc(k.byName[name], func(a, b *apiv1.Sighting) int {
		return cmp.Compare(a.GetDesktop().GetEpoch(), b.GetDesktop().GetEpoch())
	})
	for _, seen := range k.byName[name] { // a registrar places a desktop at the site that is recovering it
		if d := seen.GetDesktop(); seen.GetOrphaned() && d.GetId() == last.GetDesktop().GetId() && slices.Contains(d.GetStandbySites(), last.GetDesktop().GetSite()) && !last.GetErased() {
			return seen
		}
	}
	return last
}

// lostDesktops merges the sightings of each desktop that is lost, and returns them by name.
func (k sightings) lostDesktops() (desktops []*apiv1.LostDesktop) {
	for _, name := range slices.Sorted(maps.Keys(k.byName)) {
		last := k.latest(name)
		d := last.GetDesktop()
		if last.GetErased() || !slices.Contains(k.at, d.GetSite()) && !slices.Contains(d.GetStandbySites(), d.GetSite()) {
			continue
		}
		merged := &apiv1.LostDesktop{Name: name, Id: d.GetId(), Site: d.GetSite(), Epoch: d.GetEpoch()}
		for _, seen := range k.byName[name] {
			if other := seen.GetDesktop(); other.GetId() == d.GetId() {
				merged.DeletedEpoch = max(merged.GetDeletedEpoch(), other.GetDeletedEpoch())
				merged.StandbySites = append(merged.StandbySites, other.GetStandbySites()...)
				merged.AbsentNodes = append(merged.AbsentNodes, other.GetAbsentNodes()...)
				merged.AsideNodes = append(merged.AsideNodes, other.GetAsideNodes()...)
				merged.Checkpoints = append(merged.Checkpoints, other.GetCheckpoints()...)
			}
		}
		slices.SortStableFunc(merged.Checkpoints, func(a, b *apiv1.Checkpoint) int {
			return cmp.Or(cmp.Compare(b.GetEpoch(), a.GetEpoch()), b.GetAsOf().AsTime().Compare(a.GetAsOf().AsTime()))
		})
		desktops = append(desktops, merged)
	}
	return desktops
}

// tellStandbys gives the sites that hold standbys the latest word of their desktops. One that last heard of
// a desktop elsewhere must keep its copy now, and one whose desktop had moved on or been erased need not.
func (s *server) tellStandbys(ctx context.Context, known sightings) {
	news := map[cluster.Site][]*apiv1.Sighting{}
	for name, all := range known.byName {
		last := proto.CloneOf(known.latest(name))
		last.Desktop.Checkpoints = nil
		for _, seen := range all {
			for _, site := range seen.GetDesktop().GetStandbySites() {
				if seen.GetDesktop().GetEpoch() < last.GetDesktop().GetEpoch() {
					news[cluster.Site(site)] = append(news[cluster.Site(site)], last)
				}
			}
		}
	}
	gather(ctx, slices.Collect(maps.Keys(news)), answerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.RecordSightingsResponse, error) {
		return s.RecordSightings(ctx, &apiv1.RecordSightingsRequest{Site: string(site), Sightings: news[site]})
	})
}

func (s *server) RecordSightings(ctx context.Context, q *apiv1.RecordSightingsRequest) (*apiv1.RecordSightingsResponse, error) {
	site, err := s.chooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return atSite(ctx, s, site, hedgeAfter, peer.RecordSightings, q)
	}
	s.Site.Do(func() {
		for _, seen := range q.GetSightings() {
			if c := (ledger.Learn{Sighting: sightingOf(seen.GetDesktop())}); len(s.Site.Agent.State().Desktop(c.Name).Replicas) > 0 {
				c.Deleted, c.Sole = seen.GetErased(), seen.GetSole()
				s.Site.Agent.Propose(c, nil)
			}
		}
	})
	return new(apiv1.RecordSightingsResponse), s.catchUp(ctx)
}

func sightingOf(d *apiv1.LostDesktop) ledger.Sighting {
	return ledger.Sighting{Name: d.GetName(), ID: d.GetId(), Site: cluster.Site(d.GetSite()), Epoch: cluster.Epoch(d.GetEpoch()),
		Setbacks: ledger.Setbacks{Trashed: cluster.Epoch(d.GetDeletedEpoch())}}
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
	answer, standbys := new(apiv1.ListSightingsResponse), map[string]*apiv1.LostDesktop{}
	var up []cluster.Node
	if err := s.read(func(state *ledger.State) {
		up = slices.DeleteFunc(slices.Clone(s.Roster.Nodes(site)), func(n cluster.Node) bool { return state.Nodes[n].Health >= ledger.Gone })
		answer.Sightings = sightingsIn(state, s.Roster.Nodes(site), q)
	}); err != nil {
		return nil, err
	}
	for _, seen := range answer.GetSightings() {
		if d := seen.GetDesktop(); len(q.GetNames()) > 0 && len(d.GetStandbySites()) > 0 {
			standbys[d.GetName()] = d
		}
	}
	for _, c := range s.siteCheckpoints(ctx, up, slices.Collect(maps.Keys(standbys))) {
		if d := standbys[c.GetDesktop()]; d != nil {
			d.Checkpoints = append(d.Checkpoints, c)
		}
	}
	return answer, nil
}

func sightingsIn(state *ledger.State, nodes []cluster.Node, q *apiv1.ListSightingsRequest) (all []*apiv1.Sighting) {
	lost := func(site cluster.Site) bool { return slices.Contains(q.GetAtSites(), string(site)) }
	names := q.GetNames()
	if len(names) == 0 {
		for _, d := range state.Desktops {
			if d.Presence == ledger.Away && (lost(d.Site) || state.Orphaned(d)) {
				names = append(names, d.Name)
			}
		}
	}
	for _, name := range names {
		d := state.Desktop(name)
		seen := &apiv1.Sighting{
			Desktop: &apiv1.LostDesktop{Name: name, Id: d.Spec.ID, Site: string(d.Site), Epoch: uint64(d.Sighting().Epoch), DeletedEpoch: uint64(d.Sighting().Trashed)},
			Erased:  d.Presence == ledger.Deleted, Sole: d.Sighting().Sole, Orphaned: state.Orphaned(d),
			Owned: d.Presence == ledger.Resident && (d.Attempt == nil || d.Attempt.Inbound() || lost(d.Attempt.To.Site())),
		}
		if d.Presence == ledger.Away { // which is all that a ledger of version 2 kept of a deletion
			seen.Desktop.DeletedEpoch = max(seen.GetDesktop().GetDeletedEpoch(), uint64(d.Purged))
		}
		if d.Presence == ledger.Away && len(d.Replicas) > 0 {
			seen.Desktop.StandbySites = []string{string(state.Site)}
		}
		seen.Desktop.AsideNodes = texts(state.KeepingAside(name, d.Spec.ID))
		if d.Disowned && d.Site == ledger.Nowhere {
			seen.Desktop.AbsentNodes = texts(slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return state.Nodes[n].Health == ledger.Up || state.LockedOut(n) }))
		}
		all = append(all, seen)
	}
	return all
}

// siteCheckpoints returns what those of the nodes that answer have kept, the keepers' first.
func (s *server) siteCheckpoints(ctx context.Context, nodes []cluster.Node, names []string) (all []*apiv1.Checkpoint) {
	if len(names) == 0 {
		return nil
	}
	for _, r := range gather(ctx, nodes, answerWithin/2, func(ctx context.Context, node cluster.Node) (*apiv1.ListCheckpointsResponse, error) {
		return atNode(ctx, s, node, peer.ListCheckpoints, &apiv1.ListCheckpointsRequest{Names: names})
	}) {
		all = append(all, r.value.GetCheckpoints()...)
	}
	keepers := slices.DeleteFunc(slices.Clone(all), func(c *apiv1.Checkpoint) bool { return !c.GetKeeper() })
	return append(keepers, slices.DeleteFunc(all, (*apiv1.Checkpoint).GetKeeper)...)
}

func (s *server) ListCheckpoints(_ context.Context, q *apiv1.ListCheckpointsRequest) (*apiv1.ListCheckpointsResponse, error) {
	return &apiv1.ListCheckpointsResponse{Checkpoints: s.checkpoints(q.GetNames()...)}, nil
}

// checkpoints describes those that this node has kept.
func (s *server) checkpoints(names ...string) (kept []*apiv1.Checkpoint) {
	s.Site.Do(func() {
		for _, name := range names {
			d := s.Site.Agent.State().Desktop(name)
			if c, ok := s.Site.Agent.Copies().Checkpoint(name, d.Spec.ID); ok {
				kept = append(kept, &apiv1.Checkpoint{
					Desktop: name, Node: string(s.self), AsOf: timestamppb.New(c.At), Epoch: uint64(c.Epoch),
					Root: c.Root.String(), User: d.RecoveredAccess(c).User, Keeper: d.Host.Node == s.self,
				})
				if !s.Maintainer.Holds(d.Spec.Layers) {
					kept[len(kept)-1].Layers = texts(d.Spec.Layers)
				}
			}
		}
	})
	return kept
}
