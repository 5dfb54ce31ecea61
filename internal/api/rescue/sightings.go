package rescue

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// sightingsAt asks the other sites what each knows of some names, since one may have heard of a later move or an erasure.
// Without names, it first asks which desktops they last heard to be at the lost sites.
func (s *Rescuer) sightingsAt(ctx context.Context, lost []cluster.Site, names []string) recovery.Sightings {
	known := recovery.Sightings{At: lost}
	ask := func() {
		sites := field.Without(s.Fleet.Sites(), field.Texts(slices.Concat(lost, known.Unreachable)))
		all, silent := fleet.Collect(ctx, sites, func(ctx context.Context, site cluster.Site) ([]*apiv1.Sighting, error) {
			answer, err := s.ListSightings(ctx, &apiv1.ListSightingsRequest{Site: string(site), AtSites: field.Texts(lost), Names: names})
			return answer.GetSightings(), err
		})
		known.ByName, known.Unreachable = nil, append(known.Unreachable, field.Names[cluster.Site](silent)...)
		known.Add(field.Map(all, reportOf)...)
	}
	if len(names) == 0 {
		ask()
		names = slices.Collect(maps.Keys(known.ByName))
	}
	if len(names) > 0 {
		ask()
	}
	return known
}

// sightingsOf asks the other sites about the desktops that match in a state which nothing else uses meanwhile.
// A site keeps a record of every desktop that it has had, so one that moves while they answer is not missed.
func (s *Rescuer) sightingsOf(ctx context.Context, state *ledger.State, match func(*ledger.Desktop) bool) recovery.Sightings {
	names := slices.DeleteFunc(state.Names(), func(name string) bool { return !match(state.Desktop(name)) })
	if len(names) == 0 {
		return recovery.Sightings{}
	}
	return s.sightingsAt(ctx, append(state.Lost(), state.Site), names)
}

// StaleTwin reports whether this site was recovered to one node, and another owns the desktop. The end of such a twin is nobody else's business.
func (s *Rescuer) StaleTwin(ctx context.Context, d *ledger.Desktop) bool {
	var alone bool
	s.Site.Do(func() { alone = s.Site.Agent.Directory().ReviewAwaitsNode() })
	owns := func(r recovery.Report) bool { return r.Owned && r.ID == d.Spec.ID }
	return alone && slices.ContainsFunc(s.sightingsAt(ctx, []cluster.Site{s.Self.Site()}, []string{d.Name}).ByName[d.Name], owns)
}

// tellStandbys gives the sites that hold standbys the latest word of their desktops.
func (s *Rescuer) tellStandbys(ctx context.Context, known recovery.Sightings) {
	news := known.News()
	fleet.Glean(ctx, slices.Collect(maps.Keys(news)), fleet.AnswerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.RecordSightingsResponse, error) {
		return s.RecordSightings(ctx, &apiv1.RecordSightingsRequest{Site: string(site), Sightings: field.Map(news[site], describeReport)})
	})
}

// RecordSightings tells a site the latest of the desktops whose standbys it has.
func (s *Rescuer) RecordSightings(ctx context.Context, q *apiv1.RecordSightingsRequest) (*apiv1.RecordSightingsResponse, error) {
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.HedgeAfter, fleet.Peer.RecordSightings, q)
	}
	s.Site.Do(func() {
		for _, seen := range q.GetSightings() {
			if c := (ledger.Learn{Sighting: reportOf(seen).Sighting()}); len(s.Site.Agent.State().Desktop(c.Name).Replicas) > 0 {
				s.Site.Agent.Propose(c, nil)
			}
		}
	})
	return new(apiv1.RecordSightingsResponse), s.Ledger.CatchUp(ctx)
}

// ListSightings says what one site knows of some names, or of the desktops at some sites.
func (s *Rescuer) ListSightings(ctx context.Context, q *apiv1.ListSightingsRequest) (*apiv1.ListSightingsResponse, error) {
	site, err := s.Fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, site, fleet.HedgeAfter, fleet.Peer.ListSightings, q)
	}
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	answer, standbys := new(apiv1.ListSightingsResponse), map[string]*apiv1.LostDesktop{}
	var up []cluster.Node
	if err := s.Ledger.Read(func(state *ledger.State) {
		up = slices.DeleteFunc(slices.Clone(s.Roster.Nodes(site)), func(n cluster.Node) bool { return state.Nodes[n].Health >= ledger.Gone })
		answer.Sightings = field.Map(recovery.Reports(state, s.Roster.Nodes(site), field.Names[cluster.Site](q.GetAtSites()), q.GetNames()), describeReport)
	}); err != nil {
		return nil, err
	}
	for _, seen := range answer.GetSightings() {
		if d := seen.GetDesktop(); len(q.GetNames()) > 0 && len(d.GetStandbySites()) > 0 {
			standbys[d.GetName()] = d
		}
	}
	kept, unheard := s.siteCheckpoints(ctx, up, slices.Collect(maps.Keys(standbys)))
	for _, d := range standbys {
		d.UnheardNodes = unheard
	}
	for _, c := range kept {
		if d := standbys[c.GetDesktop()]; d != nil {
			d.Checkpoints = append(d.Checkpoints, c)
		}
	}
	return answer, nil
}

// siteCheckpoints returns what those of the nodes that answer have kept, the keepers' first, and the other nodes.
func (s *Rescuer) siteCheckpoints(ctx context.Context, nodes []cluster.Node, names []string) (all []*apiv1.Checkpoint, unheard []string) {
	if len(names) == 0 {
		return nil, nil
	}
	for i, r := range fleet.Gather(ctx, nodes, fleet.AnswerWithin/2, func(ctx context.Context, node cluster.Node) (*apiv1.ListCheckpointsResponse, error) {
		return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListCheckpoints, &apiv1.ListCheckpointsRequest{Names: names})
	}) {
		if all = append(all, r.Value.GetCheckpoints()...); r.Err != nil {
			unheard = append(unheard, string(nodes[i]))
		}
	}
	keepers := slices.DeleteFunc(slices.Clone(all), func(c *apiv1.Checkpoint) bool { return !c.GetKeeper() })
	return append(keepers, slices.DeleteFunc(all, (*apiv1.Checkpoint).GetKeeper)...), unheard
}

// ListCheckpoints says what this node has kept of some desktops.
func (s *Rescuer) ListCheckpoints(_ context.Context, q *apiv1.ListCheckpointsRequest) (*apiv1.ListCheckpointsResponse, error) {
	return &apiv1.ListCheckpointsResponse{Checkpoints: s.Checkpoints(q.GetNames()...), Snapshots: s.latestSnapshots(q.GetNames())}, nil
}

// Checkpoints describes those that this node has kept.
func (s *Rescuer) Checkpoints(names ...string) (kept []*apiv1.Checkpoint) {
	s.Site.Do(func() {
		for _, name := range names {
			d := s.Site.Agent.State().Desktop(name)
			if c, ok := s.Site.Agent.Copies().Checkpoint(name, d.Spec.ID); ok {
				kept = append(kept, &apiv1.Checkpoint{
					Desktop: name, Node: string(s.Self), AsOf: timestamppb.New(c.At), Epoch: uint64(c.Epoch),
					Root: c.Root.String(), User: d.RecoveredAccess(c).User, Keeper: d.Host.Node == s.Self, Deleted: c.Deleted, EarlierUser: d.EarlierUser(c),
				})
				if !s.Maintainer.Holds(d.Spec.Layers) {
					kept[len(kept)-1].Layers = field.Texts(d.Spec.Layers)
				}
			}
		}
	})
	return kept
}
