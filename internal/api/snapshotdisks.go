package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/host/disk"
)

// atSnapshots is fleet.Route for a call that reads snapshots of one desktop. It goes to a node that has them all, so it needs no host.
// Only if there is none are they brought together, at the host. A call that creates a desktop there passes over drained sites.
func (s *server) atSnapshots(ctx context.Context, name string, which []string, creates bool, here func(context.Context, []*disk.Snapshot) error, there func(context.Context, fleet.Peer) error) error {
	if c := auth.CallerOf(ctx); c.FromNode && len(c.Via) > 0 { // which has just listed them, and that takes seconds while a site is silent
		var of snapshots.Desktop
		ids, sound := field.Each(which, parseSnapshotID), false
		if s.Site.Do(func() { of, sound = s.Site.Agent.Snapshots().Sound(name, ids) }); sound {
			return s.readSnapshots(ctx, of, ids, false, here)
		}
	}
	list, err := s.ListSnapshots(ctx, &apiv1.ListSnapshotsRequest{Name: name})
	if err != nil {
		return err
	}
	var ids []snapshots.ID
	var nodes []string
	var suspect bool
	for i, one := range which {
		snap, err := pickSnapshot(list, name, one)
		if err != nil {
			return err
		}
		sound := field.Without(snap.GetNodes(), list.GetDamagedNodes())
		if len(sound) == 0 { // the damage may be in other blocks than those that are read
			sound, suspect = snap.GetNodes(), true
		}
		if ids = append(ids, parseSnapshotID(snap.GetId())); i == 0 {
			nodes = sound
		}
		nodes = field.Without(nodes, field.Without(nodes, sound))
	}
	drained := func(node string) bool {
		return slices.Contains(list.GetDrainedSites(), string(cluster.Node(node).Site()))
	}
	if creates && (list.GetHostless() == "" || len(slices.DeleteFunc(slices.Clone(nodes), drained)) > 0) {
		nodes = slices.DeleteFunc(nodes, drained)
	}
	read := func() error {
		return s.readSnapshots(ctx, snapshots.Desktop{Name: name, ID: list.GetDesktopId()}, ids, suspect, here)
	}
	near := slices.IndexFunc(nodes, func(n string) bool { return cluster.Node(n).Site() == s.self.Site() })
	switch {
	case slices.Contains(nodes, string(s.self)):
		return read()
	case len(nodes) > 0:
		return s.fleet.Pass(ctx, cluster.Node(nodes[max(near, 0)]), there)
	}
	return s.fleet.Route(ctx, name, func() error {
		for _, id := range ids {
			if _, err := s.bringSnapshot(ctx, name, id.String()); err != nil {
				return err
			}
		}
		return read()
	}, there)
}

// readSnapshots ends use's context if the node drops one of them, as it does when their desktop is erased.
func (s *server) readSnapshots(ctx context.Context, of snapshots.Desktop, ids []snapshots.ID, suspect bool, use func(context.Context, []*disk.Snapshot) error) error {
	var open []*disk.Snapshot
	for _, id := range ids {
		snap, err := disk.OpenSnapshot(ctx, s.Site, s.Depot, of, id)
		if err != nil {
			return fault.Passing(fmt.Errorf("open a snapshot of desktop %s on %s: %w", of.Name, s.self, err))
		}
		defer snap.Close()
		open, snap.LastResort = append(open, snap), suspect
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	watching.Go(func() {
		for gone := false; !gone && clock.Sleep(ctx, time.Second/2) == nil; {
			s.Site.Do(func() {
				gone = slices.ContainsFunc(ids, func(id snapshots.ID) bool { return !s.Site.Agent.Snapshots().Holds(of, id) })
			})
		}
		end(fault.Unavailable("%s no longer has the snapshot of desktop %s", s.self, of.Name))
	})
	err := use(ctx, open)
	if err == nil {
		return nil
	}
	err = fault.Passing(cmp.Or(context.Cause(ctx), err))
	return fault.Errorf(connect.CodeOf(err), "%s", client.Message(err)) // unwrapped, so that route never repeats a call that has begun to answer
}

func (s *server) serveSnapshot(ctx context.Context, name, which string, conn net.Conn, there func(context.Context, fleet.Peer) error) error {
	return s.atSnapshots(ctx, name, []string{which}, false, func(ctx context.Context, open []*disk.Snapshot) error {
		s.local.Note(ctx, ledger.ActionOpenDisk, name, "its snapshot "+which)
		return nbd.Serve(ctx, conn, func(string) (nbd.Device, error) { return open[0], nil })
	}, there)
}

func (s *server) exportSnapshot(ctx context.Context, name, which, since string, out *download, there func(context.Context, fleet.Peer) error) error {
	wanted := []string{which}
	if since != "" {
		wanted = append(wanted, since)
	}
	return s.atSnapshots(ctx, name, wanted, false, func(ctx context.Context, open []*disk.Snapshot) error {
		s.Log.Info("an operator is exporting a snapshot", "operator", auth.CallerOf(ctx).Name, "desktop", name, "snapshot", which)
		s.local.Note(ctx, "disk.export", name, "its snapshot "+which)
		head := &apiv1.ExportDiskResponse{SizeBytes: uint64(open[0].Size()), Content: open[0].Content()}
		if since != "" {
			head.SinceContent = open[1].Content()
		}
		if err := out.Send(head); err != nil {
			return err
		}
		write := func(off int64, data []byte) error {
			return out.Send(&apiv1.ExportDiskResponse{Offset: uint64(off), Data: data})
		}
		if since == "" {
			return open[0].Export(ctx, write)
		}
		return open[0].ExportSince(ctx, open[1], write)
	}, there)
}

// CloneSnapshot goes to a node that has the snapshot, whose site claims the name, and then to the new desktop's host.
func (s *server) CloneSnapshot(ctx context.Context, q *apiv1.CloneSnapshotRequest) (answer *apiv1.CloneSnapshotResponse, _ error) {
	if err := cmp.Or(field.CheckName("desktop", q.GetName()), field.CheckUser(q.GetUser()), field.SettleID(&q.RequestId)); err != nil {
		return nil, err
	}
	id := desktopID(q.GetName(), q.GetRequestId())
	if _, err := s.fleet.Find(ctx, q.GetName()); errors.Is(err, directory.ErrNotFound) {
		err = s.atSnapshots(ctx, q.GetSource(), []string{q.GetSnapshot()}, true, func(ctx context.Context, open []*disk.Snapshot) error {
			return s.clone(ctx, id, q, open[0])
		}, func(ctx context.Context, p fleet.Peer) (err error) {
			answer, err = p.CloneSnapshot(ctx, q)
			return err
		})
		if err != nil || answer != nil {
			return answer, err
		}
	} else if err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.CloneSnapshot, q, func() (*apiv1.CloneSnapshotResponse, error) {
		if v, err := s.views.AnyView(q.GetName()); err != nil || v.Spec.ID != id {
			return nil, cmp.Or(err, s.nameKept(ctx, q.GetName()), fmt.Errorf("desktop %s %w", q.GetName(), ledger.ErrExists))
		}
		d, notice, err := s.handOver(ctx, creationOf(q), id)
		return &apiv1.CloneSnapshotResponse{Desktop: d, Notice: notice}, err
	})
}

func creationOf(q *apiv1.CloneSnapshotRequest) *apiv1.CreateDesktopRequest {
	return &apiv1.CreateDesktopRequest{Name: q.GetName(), User: q.GetUser(), SameUser: q.GetSameUser(), Seen: q.GetSeen()}
}

// specOfClone returns what its user may have of a snapshot's spec.
// It refuses a clone to a user who only has the name of the snapshot's, since whoever types that name means the other.
func (s *server) specOfClone(ctx context.Context, q *apiv1.CloneSnapshotRequest, spec ledger.Spec, of ledger.Tenant) (ledger.Spec, error) {
	if q.GetUser() == "" {
		return specFor(spec, of, ledger.Tenant{}, nil), nil
	}
	known := s.namesakes(ctx, q.GetUser())
	c, err := known.assign(&ledger.Desktop{Name: q.GetName()}, q.GetSameUser())
	switch {
	case err != nil || of.User != q.GetUser() || known.is(of, c.Generation):
		return specFor(spec, of, ledger.Tenant{User: q.GetUser(), Generation: c.Generation}, known.sequels), err
	case known.is(of, known.last()):
		return spec, fault.Errorf(connect.CodeFailedPrecondition, "user %s has no desktop, so would be taken to be new, and the snapshot is the last one's of that name: add --same-user if it is that person", of.User)
	}
	return spec, fault.Errorf(connect.CodeFailedPrecondition, "the snapshot is of an earlier user named %s: to give their files to the present one, leave --user out, and then run 'driftdesk desktop assign'", of.User)
}

// clone makes the snapshot a private layer, as an import would. So the new desktop is whole from its first moment, and needs nothing that is erased with the old one.
func (s *server) clone(ctx context.Context, id string, q *apiv1.CloneSnapshotRequest, from *disk.Snapshot) error {
	var old ledger.Spec
	s.Site.Read(func(state *ledger.State) { old = vouchedSpec(from.Spec, from.Tenant, state.Desktop(q.GetSource())) })
	old, err := s.specOfClone(ctx, q, old, from.Tenant)
	if err != nil {
		return err
	}
	s.local.Note(ctx, "desktop.copy", q.GetSource(), fmt.Sprintf("its snapshot %s, as %s", from.Name, q.GetName()))
	spec := ledger.Spec{ID: id, Guest: old.Guest, MemoryBytes: old.MemoryBytes, DiskBytes: old.DiskBytes, Image: cluster.ImportName(client.NewID()), Private: true}
	parent := old.Layers
	if old.Private || len(parent) >= field.MaxLayers {
		parent = parent[:len(parent)-1]
	}
	defer s.Depot.Hold(old.Layers...)()
	draft := s.images.Draft(spec.Image)
	defer draft.End()
	spec.Layers, err = draft.Store(ctx, spec.DiskBytes, parent, func(write func(int64, []byte) error) error { return from.Export(ctx, write) })
	if err == nil {
		spec.Args, err = s.argsOfCopy(ctx, old, spec.Layers, true)
	}
	if err != nil {
		return err
	}
	if err := s.images.Spread(ctx, &apiv1.StackImageRequest{Name: q.GetName(), Layers: field.Texts(spec.Layers)}); err != nil { // the name that the caller has signed
		return err
	}
	return s.create(ctx, ctx.Err, spec, creationOf(q))
}
