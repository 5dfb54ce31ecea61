package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A rig is qemu-nbd, and a cluster of two sites on loopback whose image is a copy of qemu-nbd's file.
type rig struct {
	dir     string // its own
	cluster *testbed.Cluster
	qemu    side
	servers []*exec.Cmd
}

func newRig(ctx context.Context, parent string) (_ *rig, err error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	r := &rig{}
	if r.dir, err = os.MkdirTemp(parent, ""); err != nil {
		return nil, err
	}
	if err := r.start(ctx); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *rig) start(ctx context.Context) (err error) {
	if r.dir, err = filepath.Abs(r.dir); err != nil {
		return err
	}
	if err := os.Mkdir(r.path("shared"), 0o700); err != nil {
		return err
	}
	link := network.Conditions{Mbit: 100}
	r.cluster, err = testbed.Start(ctx, testbed.Options{Dir: r.dir, Loopback: true, Sites: []testbed.Site{
		{Name: "home", Nodes: cluster.MinNodes, Link: link},
		{Name: "away", Nodes: cluster.MinNodes, Link: link, SharedLayers: []string{r.path("shared")}},
	}})
	if err != nil {
		return err
	}
	raw := r.path("disk.raw")
	if r.qemu, err = r.qemuNBD(ctx, raw); err != nil {
		return err
	}
	if err := fill(ctx, r.qemu, imageRegions...); err != nil {
		return err
	}
	unused := r.path("base.raw") // an import refuses a file that qemu-nbd has open
	if err := exec.CommandContext(ctx, "cp", "--sparse=always", raw, unused).Run(); err != nil {
		return err
	}
	if err := r.do(ctx, "image", "import", unused, "--name", "base", "--site", "home"); err != nil {
		return err
	}
	home, err := r.node("home/1")
	if err != nil {
		return err
	}
	// The other site has the image already, so that a move sends only the desktop.
	return errors.Join(os.CopyFS(r.path("shared"), os.DirFS(filepath.Join(home.DataDir, "layers"))), fill(ctx, r.qemu, ownRegions...))
}

// qemuNBD serves a new, empty file, and syncs it before it answers each write.
func (r *rig) qemuNBD(ctx context.Context, raw string) (side, error) {
	if err := errors.Join(os.WriteFile(raw, nil, 0o600), os.Truncate(raw, diskBytes)); err != nil {
		return side{}, err
	}
	socket := raw + ".sock"
	return r.serve(ctx, "qemu-nbd", socket, exec.CommandContext(ctx, "qemu-nbd", "--persistent", "--format=raw", "--cache=writethrough", "--socket", socket, raw))
}

// crowded returns qemu-nbd with two more beside it, which shows what three replicas lose by sharing a disk.
func (r *rig) crowded(ctx context.Context) (side, error) {
	s := side{name: "qemu-nbd, one of three", uri: r.qemu.uri}
	for _, name := range []string{"second.raw", "third.raw"} {
		other, err := r.qemuNBD(ctx, r.path(name))
		if err == nil {
			err = fill(ctx, other, scratchRegions[0])
		}
		if err != nil {
			return side{}, err
		}
		s.beside = append(s.beside, other)
	}
	return s, nil
}

func (r *rig) close() (err error) {
	for _, server := range r.servers {
		_ = server.Process.Signal(syscall.SIGTERM)
		_ = server.Wait() // its failure has shown in fio's
	}
	if r.cluster != nil {
		err = r.cluster.Close()
	}
	return errors.Join(err, os.RemoveAll(r.dir))
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) node(name cluster.Node) (config.Node, error) {
	return config.Load(config.LocalNodePath(r.path("lab-cluster"), name))
}

func (r *rig) driftdesk(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "/proc/self/exe", append(args, "--client", config.LocalClientPath(r.path("lab-cluster")))...)
}

func (r *rig) do(ctx context.Context, args ...string) error {
	if out, err := r.driftdesk(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("driftdesk %v: %w: %s", args, err, out)
	}
	return nil
}

// serve starts a server that lasts as long as the rig, and waits for its socket.
func (r *rig) serve(ctx context.Context, name, socket string, server *exec.Cmd) (side, error) {
	server.Stderr = os.Stderr
	if err := server.Start(); err != nil {
		return side{}, err
	}
	r.servers = append(r.servers, server)
	return side{name: name, uri: "nbd+unix:///?socket=" + socket}, await(ctx, name+"'s socket", func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
}

func await(ctx context.Context, what string, ready func() bool) error {
	for start := time.Now(); !ready(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(start) > 30*time.Second {
			return fmt.Errorf("gave up waiting for %s", what)
		}
	}
	return nil
}

// desktop makes an idle desktop with the given regions in its overlay, and returns the two ways to its disk.
func (r *rig) desktop(ctx context.Context, name string, overlay ...region) ([]side, error) {
	earlier := r.guests()
	if err := r.do(ctx, "desktop", "create", name, "--image", "base", "--site", "home", "--workload", "off"); err != nil {
		return nil, err
	}
	guest := side{name: "guest's socket"}
	err := await(ctx, "the guest", func() bool {
		for uri := range r.guests() {
			if !earlier[uri] {
				guest.uri = uri
			}
		}
		return guest.uri != ""
	})
	if err != nil {
		return nil, err
	}
	socket := r.path(name + ".sock")
	served, err := r.serve(ctx, "disk serve", socket, r.driftdesk(ctx, "disk", "serve", name, "--listen", socket))
	if err != nil {
		return nil, err
	}
	return []side{guest, served}, fill(ctx, guest, overlay...)
}

// guests returns the URIs that the home site's guests have for their disks.
func (r *rig) guests() map[string]bool {
	uris := map[string]bool{}
	for _, name := range r.cluster.Nodes("home") {
		node, _ := r.node(name)
		guests, _ := os.ReadDir(filepath.Join(node.RunDir, "guests")) // missing until there is one
		for _, g := range guests {
			uris[fmt.Sprintf("nbd+unix:///%s?socket=%s", g.Name(), filepath.Join(node.RunDir, "disks"))] = true
		}
	}
	return uris
}
