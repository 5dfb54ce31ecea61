package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/disk"
)

type download = connect.ServerStream[apiv1.ExportDiskResponse]

func (s *server) ExportDisk(ctx context.Context, q *apiv1.ExportDiskRequest, out *download) error {
	there := func(ctx context.Context, p fleet.Peer) error {
		in, err := p.ExportDisk(ctx, q)
		if err != nil {
			return err
		}
		defer in.Close()
		for in.Receive() {
			if err := out.Send(in.Msg()); err != nil {
				return err
			}
		}
		return in.Err()
	}
	if name, snapshot, ok := strings.Cut(q.GetName(), "@"); ok {
		return s.exportSnapshot(ctx, name, snapshot, q.GetSince(), out, there)
	} else if q.GetSince() != "" {
		return fault.Invalid("only a snapshot can be exported as its changes since another: give NAME@SNAPSHOT")
	}
	return s.fleet.Route(ctx, q.GetName(), func() error { return s.export(ctx, q.GetName(), out) }, there)
}

// hostedDisk is hosted, and refuses a disk whose requests would wait for other sites to confirm the desktop.
func (s *server) hostedDisk(name string) (describe.View, error) {
	v, err := s.views.Hosted(name)
	if err != nil {
		return v, err
	}
	if s.Site.Do(func() { err = s.Site.Agent.State().ErrIfDiskMayBeStale(v.Desktop) }); err != nil {
		return v, fault.Unavailable("the disk of desktop %s cannot be opened yet: %v", name, err)
	}
	return v, nil
}

func (s *server) export(ctx context.Context, name string, out *download) error {
	v, err := s.hostedDisk(name)
	if err != nil {
		return err
	}
	device, err := disk.Open(ctx, s.Site, s.Depot, v.Desktop, disk.User{Epoch: func() cluster.Epoch { return v.Hosting.Epoch }})
	if err != nil {
		return fault.Passing(err)
	}
	s.Log.Info("an operator is exporting a disk", "operator", auth.CallerOf(ctx).Name, "desktop", name)
	s.local.Note(ctx, "disk.export", name, "")
	if err := out.Send(&apiv1.ExportDiskResponse{SizeBytes: uint64(device.Size())}); err != nil {
		return err
	}
	err = device.Export(ctx, func(off int64, data []byte) error {
		return out.Send(&apiv1.ExportDiskResponse{Offset: uint64(off), Data: data})
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, disk.ErrOutrun):
		return fault.Errorf(connect.CodeFailedPrecondition, "desktop %s %v", name, err)
	}
	return fault.Passing(fmt.Errorf("the export of desktop %s broke off: %v", name, err)) //nolint:errorlint // route must not repeat a call that has begun to answer
}

func (s *server) OpenDisk(ctx context.Context, stream *connect.BidiStream[apiv1.OpenDiskRequest, apiv1.OpenDiskResponse]) error {
	q, conn, err := tunnel.Accept(ctx, stream)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := revision.ErrIfForAnother(q, s.Roster.Sites()); err != nil {
		return err
	}
	there := func(ctx context.Context, p fleet.Peer) error {
		host, err := tunnel.Dial(ctx, p, q, conn.SetBookmark)
		if err != nil {
			return err
		}
		return tunnel.Splice(conn, host)
	}
	if name, snapshot, ok := strings.Cut(q.GetName(), "@"); ok {
		return s.serveSnapshot(ctx, name, snapshot, conn, there)
	}
	return s.fleet.Route(ctx, q.GetName(), func() error { return s.attach(ctx, q, conn) }, there)
}

func (s *server) attach(ctx context.Context, q *apiv1.OpenDiskRequest, conn tunnel.Caller) error {
	name := q.GetName()
	v, err := s.hostedDisk(name)
	if err != nil {
		return err
	}
	if err := revision.ErrIfAnother(q, v.Desktop); err != nil {
		return err
	}
	written, err := ledger.ParseBookmark(q.GetBookmark())
	if err != nil {
		return fault.Invalid("%v", err)
	}
	_, seen, _ := revision.SeenDesktop(q)
	if v.Discontinued(seen) || v.Presence == ledger.Resident && v.Lacks(written) { // its client may have cached blocks that a recovery has undone
		return fmt.Errorf("desktop %s %w: it has been restored, recovered or rolled back since its disk was opened", name, ledger.ErrOvertaken)
	}
	if q.GetBookmark() != "" && v.ErrIfAsleep() != nil { // as while its client was cut off, or between two hosts
		if !v.Waking() {
			err = s.local.Commit(ctx, ledger.Rouse{Name: name, Why: "for a client of its disk"})
		}
		return cmp.Or(err, fmt.Errorf("desktop %s is %w", name, ledger.ErrBusy))
	}
	s.Log.Info("an operator opened a disk", "operator", auth.CallerOf(ctx).Name, "desktop", name)
	s.local.Note(ctx, ledger.ActionOpenDisk, name, "")
	if err := fault.Passing(s.AttachDisk(ctx, name, seen, conn, func(b ledger.Bookmark) { conn.SetBookmark(b.String()) })); err != nil {
		return fault.Errorf(connect.CodeOf(err), "%s", client.Message(err)) // unwrapped, so that route never passes on a used connection
	}
	return nil
}
