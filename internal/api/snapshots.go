package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// offsiteWithin is how long a call that has taken a snapshot waits for a second site to have it.
const offsiteWithin = 3 * time.Second

// A listing is the snapshots of one desktop that the caller may see.
type listing struct {
	*snapshots.Catalog
	user  bool
	shown []*apiv1.Snapshot
}

// parseSnapshotID returns zero for what is no ID.
func parseSnapshotID(text string) snapshots.ID {
	if id, err := strconv.ParseUint(text, 16, 64); err == nil && len(text) == len(snapshots.ID(0).String()) {
		return snapshots.ID(id)
	}
	return 0
}

// listSnapshots surveys the nodes for a desktop that this one hosts.
func (s *server) listSnapshots(ctx context.Context, name string) (listing, error) {
	v, err := s.views.AnyView(name)
	if err == nil && v.Hosting.Epoch == 0 {
		err = fault.Unavailable("desktop %s has no host that is up", name)
	}
	if err != nil {
		return listing{}, err
	}
	found, err := loop.Await(ctx, s.Site.Real, func(done func(*snapshots.Catalog, error)) { s.Site.Agent.Snapshots().List(name, done) })
	if err != nil {
		return listing{}, err
	}
	return s.listingOf(ctx, v.Desktop, found), nil
}

// listingOf shows a user only what is from their own time with the desktop.
func (s *server) listingOf(ctx context.Context, d *ledger.Desktop, found *snapshots.Catalog) listing {
	l := listing{Catalog: found, user: auth.CallerOf(ctx).IsUser()}
	var schedule snapshots.Schedule
	s.Site.Do(func() { schedule = s.Site.Agent.Snapshots().Schedule() })
	tiers := schedule.Tiers(found.Spec.ID, found.Snapshots)
	for _, snap := range found.Snapshots {
		nodes := found.Nodes(snap.ID)
		out := describe.Snapshot(snap, tiers[snap.ID])
		out.Nodes, out.Sites, out.Stray = field.Texts(nodes), field.Texts(snapshots.SitesOf(nodes)), snap.Stray(d.Lineage)
		out.OtherUser = !snap.IsOf(d)
		if l.user {
			if out.Nodes = nil; !snap.By.User {
				out.By = ""
			}
		}
		if snap.ShowsTo(l.user, d) {
			l.shown = append(l.shown, out)
		}
	}
	return l
}

// pickSnapshot returns the one with an ID or a name. It says that there is none only if every site that may have it has answered.
func pickSnapshot(from *apiv1.ListSnapshotsResponse, desktop, which string) (*apiv1.Snapshot, error) {
	if err := field.CheckName("snapshot", which); err != nil {
		return nil, err
	}
	switch found := slices.DeleteFunc(slices.Clone(from.GetSnapshots()), func(s *apiv1.Snapshot) bool { return s.GetId() != which && s.GetName() != which }); len(found) {
	case 0:
		if silent := from.GetUnreachableSites(); len(silent) > 0 {
			return nil, fault.Unavailable("snapshot %s of desktop %s may be at %s, which did not answer", which, desktop, prose.Enumerate(silent))
		}
		return nil, fault.Errorf(connect.CodeNotFound, "no node that answers has a snapshot %s of desktop %s: see 'driftdesk snapshot list %[2]s'", which, desktop)
	case 1:
		return found[0], nil
	default:
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s has %d snapshots named %s: give one of the IDs %s", desktop, len(found), which, prose.Enumerate(field.Each(found, (*apiv1.Snapshot).GetId)))
	}
}

// ListSnapshots asks every node of the cluster if the desktop's host cannot be had. A user's token cannot be checked then.
func (s *server) ListSnapshots(ctx context.Context, q *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	answer, err := fleet.AtDesktop(ctx, s.fleet, fleet.Peer.ListSnapshots, q, func() (*apiv1.ListSnapshotsResponse, error) {
		l, err := s.listSnapshots(ctx, q.GetName())
		if err != nil {
			return nil, err
		}
		return l.response(), nil
	})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		err = fault.Errorf(connect.CodeUnimplemented, "desktop %s is at a node of the release before, which knows nothing of snapshots: upgrade it, or move the desktop", q.GetName())
	}
	hostless := slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeUnimplemented}, connect.CodeOf(fault.Coded(err))) || errors.Is(err, directory.ErrRecoverable)
	if err == nil || auth.CallerOf(ctx).IsUser() || !hostless {
		return answer, err
	}
	found, failure := loop.Await(ctx, s.Site.Real, func(done func(*snapshots.Catalog, error)) {
		s.Site.Agent.Snapshots().Search(q.GetName(), func(c *snapshots.Catalog) { done(c, nil) })
	})
	if failure != nil || len(found.Snapshots) == 0 {
		return nil, err
	}
	last := &ledger.Desktop{Name: q.GetName()}
	last.Predecessor = found.Snapshots[0].Tenant()
	answer = s.listingOf(ctx, last, found).response()
	answer.Hostless = client.Message(err)
	return answer, nil
}

func (l listing) response() *apiv1.ListSnapshotsResponse {
	answer := &apiv1.ListSnapshotsResponse{DesktopId: l.Spec.ID, Snapshots: l.shown, UnreachableSites: field.Texts(l.Silent), DrainedSites: field.Texts(l.Drained())}
	for _, h := range l.Holders {
		if answer.Bytes = max(answer.GetBytes(), uint64(h.Bytes)); len(h.Suspect) > 0 && !l.user {
			answer.DamagedNodes = append(answer.DamagedNodes, string(h.Node))
		}
	}
	if len(l.shown) < len(l.Snapshots) { // it would count another person's
		answer.Bytes = 0
	}
	return answer
}

// awaitSnapshots surveys the nodes until done reports true or fails.
func (s *server) awaitSnapshots(ctx context.Context, name string, done func(l listing, waited time.Duration) (bool, error)) error {
	for began := time.Now(); ; {
		l, err := s.listSnapshots(ctx, name)
		if err != nil {
			return err
		}
		if ok, err := done(l, time.Since(began)); ok || err != nil {
			return err
		}
		if err := clock.Sleep(ctx, min(local.LookEvery/4+time.Since(began)/8, time.Second)); err != nil {
			return err
		}
	}
}

func (s *server) TakeSnapshot(ctx context.Context, q *apiv1.TakeSnapshotRequest) (*apiv1.TakeSnapshotResponse, error) {
	if err := cmp.Or(checkSnapshotName(q.GetSnapshot()), field.SettleID(&q.RequestId)); err != nil {
		return nil, err
	}
	name, id := q.GetName(), snapshots.NewID(xxhash.Sum64String(q.GetSnapshot()+"/"+q.GetRequestId()), rand.Uint64())
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.TakeSnapshot, q, func() (*apiv1.TakeSnapshotResponse, error) {
		_, err := s.views.Hosted(name)
		if err != nil {
			return nil, err
		}
		if err := s.local.Mark(ctx, q, ledger.MarkTake{Snapshot: id.String()}); err != nil {
			return nil, err
		}
		snap := snapshots.Snapshot{ID: id, Name: q.GetSnapshot(), By: s.local.Order(ctx, ledger.Barrier{}, name).Event.By}
		if err := s.Site.Wait(ctx, func(done func(error)) { s.Site.Agent.Snapshots().Take(name, snap, done) }); err != nil {
			return nil, err
		}
		answer := new(apiv1.TakeSnapshotResponse)
		err = s.awaitSnapshots(ctx, name, func(l listing, waited time.Duration) (_ bool, err error) {
			if taken, ok := l.Taken(id); ok { // perhaps by an earlier try
				id = taken.ID
			}
			switch answer.Snapshot, err = pickSnapshot(l.response(), name, id.String()); {
			case err != nil || len(l.Nodes(id)) >= 2:
				return len(answer.GetSnapshot().GetSites()) >= min(len(l.Takers()), 2) || waited > offsiteWithin, err
			case waited > fleet.SettleWithin:
				return false, fault.Unavailable("snapshot %s of desktop %s is taken, but only %s has it so far", q.GetSnapshot(), name, s.self)
			}
			return false, nil
		})
		if err == nil {
			s.noteSnapshot(ctx, "snapshot.take", name, q.GetSnapshot())
		}
		return answer, err
	})
}

// noteSnapshot leaves users' own out of the log, since no allowance bounds them.
func (s *server) noteSnapshot(ctx context.Context, action, desktop, snapshot string) {
	if !auth.CallerOf(ctx).IsUser() {
		s.local.Note(ctx, action, desktop, snapshot)
	}
}

func checkSnapshotName(name string) error {
	for _, prefix := range snapshots.Prefixes {
		if strings.HasPrefix(strings.ToLower(name), prefix) {
			return fault.Invalid("names that begin with %q are for the snapshots that Driftdesk takes by itself", prefix)
		}
	}
	if parseSnapshotID(name) != 0 {
		return fault.Invalid("the name %s could be taken for a snapshot's ID", name)
	}
	return field.CheckName("snapshot", name)
}

func (s *server) DeleteSnapshot(ctx context.Context, q *apiv1.DeleteSnapshotRequest) (*apiv1.DeleteSnapshotResponse, error) {
	name := q.GetName()
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.DeleteSnapshot, q, func() (*apiv1.DeleteSnapshotResponse, error) {
		l, err := s.listSnapshots(ctx, name)
		if err = cmp.Or(err, revision.ErrIfAnother(q, s.Site.Record(name)), s.local.ErrIfRenamed(q, parseSnapshotID(q.GetSnapshot()))); err != nil {
			return nil, err
		}
		id := parseSnapshotID(q.GetSnapshot())
		if !l.Deleted(id) {
			snap, err := pickSnapshot(l.response(), name, q.GetSnapshot())
			if err != nil {
				return nil, err
			}
			if auth.CallerOf(ctx).IsUser() && !snap.GetByUser() {
				return nil, fault.Errorf(connect.CodePermissionDenied, "only an admin can delete snapshot %s, since its user did not take it", snap.GetName())
			}
			id = parseSnapshotID(snap.GetId())
			if err := s.local.Mark(ctx, q, ledger.MarkDiscard{Snapshot: snap.GetId()}); err != nil {
				return nil, err
			}
			if err := s.Site.Wait(ctx, func(done func(error)) { s.Site.Agent.Snapshots().Delete(name, id, done) }); err != nil {
				return nil, err
			}
			s.noteSnapshot(ctx, "snapshot.delete", name, snap.GetName())
		}
		answer := new(apiv1.DeleteSnapshotResponse)
		return answer, s.awaitSnapshots(ctx, name, func(l listing, waited time.Duration) (bool, error) {
			answer.UnreachableSites = field.Texts(slices.Concat(l.Silent, snapshots.SitesOf(l.Nodes(id))))
			return len(l.Nodes(id)) == 0 || waited > offsiteWithin, nil
		})
	})
}

// RollBackDesktop brings the snapshot to the desktop's site before it stops the desktop.
func (s *server) RollBackDesktop(ctx context.Context, q *apiv1.RollBackDesktopRequest) (*apiv1.RollBackDesktopResponse, error) {
	name := q.GetName()
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.RollBackDesktop, q, func() (*apiv1.RollBackDesktopResponse, error) {
		to, err := s.prepareRollback(ctx, q)
		if err != nil {
			return nil, err
		}
		c := ledger.RollBack{Name: name, To: uint64(parseSnapshotID(to.GetId())), ToName: to.GetName(), Token: auth.CallerOf(ctx).ID}
		// The ledger knows a repeat by its snapshot's name, which has gone if the snapshot has.
		if id := uint64(parseSnapshotID(q.GetSnapshot())); c.To != 0 || id == 0 || id != s.Site.Record(name).Rollback.To {
			if err := s.local.Change(ctx, q, c); err != nil {
				return nil, err
			}
		}
		var v describe.View
		err = s.local.Until(ctx, name, func() (_ bool, err error) {
			v, err = s.views.AnyView(name) // a deletion does not end it
			return err == nil && !v.RollingBack(), err
		})
		switch {
		case err != nil:
			return nil, err
		case v.Rollback.Stage == ledger.Abandoned:
			return nil, fault.Errorf(connect.CodeAborted, "desktop %s was not rolled back, since two nodes of its site lacked the disk space or a sound copy of the snapshot: its disk is as it was", name)
		case v.Rollback.To != 0 && c.To != 0 && v.Rollback.To != c.To:
			return nil, fault.Errorf(connect.CodeAborted, "the rollback of desktop %s had begun, and a later order has taken it to another snapshot", name)
		}
		answer := &apiv1.RollBackDesktopResponse{To: to}
		if l, err := s.listSnapshots(ctx, name); err == nil {
			answer.Undo, _ = pickSnapshot(l.response(), name, snapshots.ID(v.Rollback.Undo).String())
		}
		d, err := s.Booted(ctx, name)
		if errors.Is(err, ledger.ErrDeleted) {
			if v, err = s.views.AnyView(name); err == nil {
				d = s.views.Describe(v)
			}
		}
		answer.Desktop = forCaller(ctx, d)
		return answer, err
	})
}

func (s *server) prepareRollback(ctx context.Context, q *apiv1.RollBackDesktopRequest) (*apiv1.Snapshot, error) {
	v, err := s.views.AnyView(q.GetName())
	if err == nil {
		err = revision.ErrIfAnother(q, v.Desktop)
	}
	if err != nil {
		return nil, err
	}
	if _, seen, _ := revision.SeenDesktop(q); v.RolledBackSince(seen) {
		return s.recallSnapshot(ctx, v.Name, q.GetSnapshot())
	}
	late := cmp.Or(s.local.ErrIfOvertaken(ctx, q, ledger.RollBack{}), s.local.ErrIfRenamed(q, parseSnapshotID(q.GetSnapshot())))
	if err = cmp.Or(v.ErrIfDeleted(), late); err == nil && auth.CallerOf(ctx).IsUser() && !v.RollingBack() {
		err = v.ErrIfStoppedByOperator()
	}
	if err != nil {
		return nil, err
	}
	l, err := s.listSnapshots(ctx, v.Name)
	if err != nil {
		return nil, err
	}
	to, err := pickSnapshot(l.response(), v.Name, q.GetSnapshot())
	if err != nil {
		return nil, err
	}
	if s.Site.Do(func() { err = s.Site.Agent.Snapshots().ErrIfNoRollback(v.Name, l.Catalog, l.user) }); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err := errIfUnfit(ctx, q, v.Desktop, to); err != nil {
		return nil, err
	}
	if to, err = s.bringSnapshot(ctx, v.Name, to.GetId()); err != nil {
		return nil, err
	}
	err = s.Site.Wait(ctx, func(done func(error)) {
		s.Site.Agent.Snapshots().CheckRoom(v.Name, parseSnapshotID(to.GetId()), l.user, done)
	})
	return to, cmp.Or(errIfUnfit(ctx, q, v.Desktop, to), err) // it may have been assigned meanwhile
}

// errIfUnfit refuses a snapshot that a desktop may not go back to. One from another person's time hands over their files, which only an admin may.
func errIfUnfit(ctx context.Context, q *apiv1.RollBackDesktopRequest, d *ledger.Desktop, to *apiv1.Snapshot) error {
	switch c := auth.CallerOf(ctx); {
	case to.GetOtherUser() && (!q.GetOtherUser() || c.IsUser() || !c.Role.Allows(pki.Admin)):
		whose := prose.Either(to.GetUser() == "", "from before it had a user", "from the time of an earlier user, "+to.GetUser())
		return fault.Errorf(connect.CodePermissionDenied, "snapshot %s of desktop %s is %s, and may have files that its user must not see: only an admin can go back to it, with --other-user", to.GetName(), d.Name, whose)
	case int64(to.GetDiskBytes()) > d.Spec.DiskBytes:
		return fault.Errorf(connect.CodeFailedPrecondition, "snapshot %s is of a disk of %d bytes: first grow that of %s again, with 'driftdesk desktop set'", to.GetName(), to.GetDiskBytes(), d.Name)
	}
	settings, _ := qemu.ParseSettings(d.Spec.Args) // those of another guest name no firmware
	if err := settings.ErrIfNoRollback(int64(to.GetDiskBytes()), d.Spec.DiskBytes); err != nil {
		return fault.Errorf(connect.CodeFailedPrecondition, "%v: first grow that of %s, with 'driftdesk desktop set'", err, d.Name)
	}
	return nil
}

// recallSnapshot is for the repeat of a rollback, which nothing that has happened since may refuse. Of a snapshot that has gone, it returns only the name.
func (s *server) recallSnapshot(ctx context.Context, name, which string) (*apiv1.Snapshot, error) {
	l, err := s.listSnapshots(ctx, name)
	if err != nil {
		return nil, err
	}
	snap, err := pickSnapshot(l.response(), name, which)
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeUnavailable {
		return &apiv1.Snapshot{Name: which}, nil
	}
	return snap, err
}

// bringSnapshot returns once this node, which hosts the desktop, and another of its site have the snapshot.
func (s *server) bringSnapshot(ctx context.Context, name, which string) (snap *apiv1.Snapshot, _ error) {
	err := s.awaitSnapshots(ctx, name, func(l listing, waited time.Duration) (_ bool, err error) {
		if snap, err = pickSnapshot(l.response(), name, which); err != nil {
			return false, err
		}
		id := parseSnapshotID(snap.GetId())
		if here := l.Sound(id, s.self.Site()); len(here) >= 2 && slices.Contains(here, s.self) {
			return true, nil
		}
		if waited > fleet.SettleWithin && !slices.ContainsFunc(snapshots.SitesOf(l.Nodes(id)), func(at cluster.Site) bool { return len(l.Sound(id, at)) > 0 }) {
			return false, fault.Errorf(connect.CodeDataLoss, "every copy of snapshot %s is damaged: 'driftdesk disk serve %s@%[1]s' reads what is left", snap.GetName(), name)
		}
		var able []cluster.Node
		s.Site.Do(func() {
			state := s.Site.Agent.State()
			able = slices.DeleteFunc(state.Desktop(name).Copies(), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up || state.Nodes[n].Space.Short() })
			s.Site.Agent.Snapshots().Need(name, id)
		})
		if waited > offsiteWithin && (len(able) < 2 || !slices.Contains(able, s.self)) {
			return false, fault.Unavailable("snapshot %s cannot be brought to site %s, which needs its host and another node up and with disk space", snap.GetName(), s.self.Site())
		}
		return false, nil
	})
	return snap, err
}
