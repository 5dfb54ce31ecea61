package rescue

import (
	"context"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// planLost describes lost desktops for an operator who is to decide about them, each with its latest snapshot.
// A snapshot may be later than every checkpoint, and at a site that has no standby, so every node that may answer is asked.
func (s *Rescuer) planLost(ctx context.Context, known recovery.Sightings, lost ...recovery.Lost) []*apiv1.LostDesktop {
	desktops := field.Map(lost, describeLost)
	if len(desktops) == 0 {
		return nil
	}
	var nodes []cluster.Node
	for _, site := range field.Without(s.Fleet.Sites(), field.Texts(slices.Concat(known.At, known.Unreachable, s.Ledger.LostSites()))) {
		nodes = append(nodes, s.Roster.Nodes(site)...)
	}
	q, latest := &apiv1.ListCheckpointsRequest{Names: field.Each(desktops, (*apiv1.LostDesktop).GetName)}, map[string]*apiv1.LatestSnapshot{}
	var unheard []string
	for i, r := range fleet.Gather(ctx, nodes, fleet.AnswerWithin/2, func(ctx context.Context, node cluster.Node) (*apiv1.ListCheckpointsResponse, error) {
		return fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.ListCheckpoints, q)
	}) {
		if r.Err != nil {
			unheard = append(unheard, string(nodes[i]))
		}
		for _, snap := range r.Value.GetSnapshots() {
			if id := snap.GetDesktopId(); latest[id] == nil || snap.GetSerial() > latest[id].GetSerial() {
				latest[id] = snap
			}
		}
	}
	for _, d := range desktops {
		snap := latest[d.GetId()]
		d.Snapshot, d.UnheardNodes = snap.GetSnapshot(), slices.Concat(d.GetUnheardNodes(), field.Without(unheard, d.GetUnheardNodes()))
		for _, c := range d.GetCheckpoints() {
			later := snap.GetEpoch() > c.GetEpoch() || d.GetSnapshot().GetTaken().AsTime().After(c.GetAsOf().AsTime())
			c.BehindSnapshot = snap != nil && later && snap.GetRoot() != c.GetRoot()
		}
	}
	return desktops
}

// latestSnapshots describes the latest that this node has of each desktop that has had one of the names.
func (s *Rescuer) latestSnapshots(names []string) (latest []*apiv1.LatestSnapshot) {
	s.Site.Do(func() {
		for _, name := range names {
			for id, snap := range s.Site.Agent.Snapshots().Latest(name) {
				latest = append(latest, &apiv1.LatestSnapshot{
					DesktopId: id, Snapshot: describe.Snapshot(snap, snapshots.Hourly), Serial: snap.Serial, Epoch: uint64(snap.Position.Term.Epoch), Root: snap.Root.String(),
				})
			}
		}
	})
	return latest
}
