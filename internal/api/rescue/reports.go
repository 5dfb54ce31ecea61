package rescue

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// What sites report of lost desktops, between its form in the API and that of package recovery.

func describeReport(r recovery.Report) *apiv1.Sighting {
	return &apiv1.Sighting{Desktop: describeLost(r.Lost), Erased: r.Erased, Sole: r.Sole, Owned: r.Owned, Orphaned: r.Orphaned}
}

func reportOf(s *apiv1.Sighting) recovery.Report {
	return recovery.Report{Lost: lostOf(s.GetDesktop()), Erased: s.GetErased(), Sole: s.GetSole(), Owned: s.GetOwned(), Orphaned: s.GetOrphaned()}
}

func describeLost(d recovery.Lost) *apiv1.LostDesktop {
	return &apiv1.LostDesktop{
		Name: d.Name, Id: d.ID, Site: string(d.Site), Epoch: uint64(d.Epoch), DeletedEpoch: uint64(d.Trashed),
		StandbySites: field.Texts(d.Standbys), AsideNodes: field.Texts(d.Aside), AbsentNodes: field.Texts(d.Absent), UnheardNodes: field.Texts(d.Unheard),
		Checkpoints: field.Map(d.Checkpoints, func(c recovery.Checkpoint) *apiv1.Checkpoint {
			return &apiv1.Checkpoint{
				Desktop: d.Name, Node: string(c.Node), AsOf: timestamppb.New(c.At), Epoch: uint64(c.Epoch), Root: c.Root, User: c.User, Layers: c.Layers, Keeper: c.Keeper, Deleted: c.Deleted,
				EarlierUser: c.EarlierUser,
			}
		}),
	}
}

func lostOf(d *apiv1.LostDesktop) recovery.Lost {
	return recovery.Lost{
		Name: d.GetName(), ID: d.GetId(), Site: cluster.Site(d.GetSite()), Epoch: cluster.Epoch(d.GetEpoch()), Trashed: cluster.Epoch(d.GetDeletedEpoch()),
		Standbys: field.Names[cluster.Site](d.GetStandbySites()), Aside: field.Names[cluster.Node](d.GetAsideNodes()), Absent: field.Names[cluster.Node](d.GetAbsentNodes()),
		Unheard: field.Names[cluster.Node](d.GetUnheardNodes()),
		Checkpoints: field.Map(d.GetCheckpoints(), func(c *apiv1.Checkpoint) recovery.Checkpoint {
			return recovery.Checkpoint{
				Node: cluster.Node(c.GetNode()), At: c.GetAsOf().AsTime(), Epoch: cluster.Epoch(c.GetEpoch()),
				Root: c.GetRoot(), User: c.GetUser(), Layers: c.GetLayers(), Keeper: c.GetKeeper(), Deleted: c.GetDeleted(), EarlierUser: c.GetEarlierUser(),
			}
		}),
	}
}
