package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const desktopName, imageName = "office", "office"

// A build is the program that every node runs, and the image as a layer.
type build struct{ executable, folder, top string }

func buildDriftdesk(ctx context.Context, disk, dir string) (b build, err error) {
	b = build{executable: filepath.Join(dir, "driftdesk"), folder: filepath.Join(dir, "layers")}
	if err := office.Command(ctx, "go", "build", "-o", b.executable, "github.com/driftdesk/driftdesk/cmd/driftdesk").Run(); err != nil {
		return b, fmt.Errorf("build Driftdesk: %w", err)
	}
	source, err := image.OpenSource(disk)
	if err != nil {
		return b, err
	}
	defer source.Close()
	library, err := image.OpenLibrary(b.folder)
	if err != nil {
		return b, err
	}
	importer, err := library.Import(source.Size(), nil)
	if err != nil {
		return b, err
	}
	defer importer.Abort()
	for e, err := range source.Extents() {
		if err := errors.Join(err, importer.Write(e.Offset, e.Data), ctx.Err()); err != nil {
			return b, err
		}
	}
	stack, err := importer.Commit()
	if err != nil {
		return b, err
	}
	b.top = stack[0].String()
	return b, nil
}

// driftdesk is a cluster with its default settings, and three nodes at each site.
type driftdesk struct {
	kit
	path         path
	dir, program string

	*testbed.Cluster
	site  cluster.Site
	asked int
}

func (d *driftdesk) boot(ctx context.Context) error {
	built, err := d.build()
	if err != nil {
		return err
	}
	options := testbed.Options{
		Dir: d.dir, Executable: built.executable, LogLevel: slog.LevelDebug,
		Env: []string{"PATH=" + filepath.Dir(d.program) + ":" + os.Getenv("PATH")},
	}
	for _, name := range sites(d.trials) {
		options.Sites = append(options.Sites, testbed.Site{Name: name, Nodes: cluster.MinNodes, Link: d.path.uplink(name), SharedLayers: []string{built.folder}})
	}
	if d.Cluster, err = testbed.Start(ctx, options); err != nil {
		return err
	}
	for _, name := range sites(d.trials) {
		if _, err := d.api(name).StackImage(ctx, &apiv1.StackImageRequest{Name: imageName, Layers: []string{built.top}}); err != nil {
			return fmt.Errorf("name the image at %s: %w", name, err)
		}
	}
	d.site = home
	_, err = d.api(home).CreateDesktop(ctx, &apiv1.CreateDesktopRequest{
		RequestId: desktopName, Name: desktopName, Image: imageName,
		Guest: "qemu", GuestArgs: fmt.Sprintf("cpus = %d\nprocessor = %q", office.CPUs, qemu.V2), MemoryBytes: uint64(d.memory + qemu.Reserve),
	})
	return err
}

func (d *driftdesk) api(site cluster.Site) *client.Client { return d.Client(d.Nodes(site)[0]) }

// prepare does nothing: the cluster is given no hint.
func (d *driftdesk) prepare(_ context.Context, to cluster.Site) (move, error) {
	return func(ctx context.Context) (slog.Value, error) {
		d.asked++
		id := fmt.Sprint("m", d.asked)
		if _, err := d.api(d.site).RequestMove(ctx, &apiv1.RequestMoveRequest{Id: id, Name: desktopName, To: string(to)}); err != nil {
			return slog.Value{}, err
		}
		defer func() { d.site = to }()
		return d.follow(ctx, id)
	}, nil
}

func (d *driftdesk) follow(ctx context.Context, id string) (slog.Value, error) {
	m, err := d.api(d.site).FollowMove(ctx, desktopName, id, nil)
	if err != nil {
		return slog.Value{}, err
	}
	if m.GetState() != apiv1.MoveState_MOVE_STATE_ARRIVED {
		return slog.Value{}, fmt.Errorf("it ended as %v: %s", m.GetState(), m.GetReason())
	}
	return slog.GroupValue(slog.Duration("freeze", m.GetFreeze().AsDuration()), slog.Uint64("bytes", m.GetBytesSent()),
		slog.Any("rounds", m.GetRound()), slog.Any("pauses", m.GetAttempts())), nil
}

func (d *driftdesk) Close() error {
	if d.Cluster == nil {
		return nil
	}
	return d.Cluster.Close()
}
