package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A daemon serves no disk before it has indexed that disk and its layers, which takes 80 ms of a core for each GiB that the desktop has written.
// A successor does that while the last daemon still serves. It writes nothing until that one has let go, and then starts as any other (X2).

const (
	// The files are read again while that finds much to do, since they change meanwhile.
	mostPrereads, quickPreread = 4, 100 * time.Millisecond

	// keepPrereads is ample for joining the site. What is left by then is of replicas that the node no longer has.
	keepPrereads = time.Minute

	// killAfter outlasts the cutovers that a daemon finishes first, and is well short of failover_after's default.
	killAfter = 10 * time.Second
)

// A Successor is a daemon that is ready to take the running one's place.
type Successor struct {
	cfg     config.Node
	log     *slog.Logger
	running *os.Process
	start   headStart
}

// A headStart is what a daemon has read before it began, and whom it tells once it serves. All of it may be nil.
type headStart struct {
	layers  *image.Library
	stores  *store.Prereads
	started func()
}

// Prepare returns a successor to the node's running daemon. It changes nothing, and that one goes on.
func Prepare(ctx context.Context, cfg config.Node, log *slog.Logger) (_ *Successor, err error) {
	n := &node{cfg: cfg, log: log}
	if err := n.loadKeys(); err != nil {
		return nil, err
	}
	for _, dir := range []string{cfg.DataDir, cfg.RunDir} {
		if readOwner(filepath.Join(dir, ownerFile)) != n.owner() {
			return nil, fmt.Errorf("no daemon of node %s uses %s: stop any that runs, and start a new one", cfg.Name, dir)
		}
	}
	s := &Successor{cfg: cfg, log: log, start: headStart{stores: new(store.Prereads)}}
	if s.running, err = socket.Owner(ctx, filepath.Join(cfg.RunDir, diskSocketName)); err != nil {
		return nil, fmt.Errorf("find the running daemon of node %s: %w", cfg.Name, err)
	}
	if err := n.errIfUnfit(ctx, s.running); err != nil {
		return nil, err
	}
	if s.start.layers, err = image.ViewLibrary(cfg.LayersDir(), cfg.SharedLayers...); err != nil {
		return nil, err
	}
	for range mostPrereads {
		began := time.Now()
		if err := s.preread(ctx); err != nil {
			return nil, err
		}
		if time.Since(began) < quickPreread {
			break
		}
	}
	runtime.GC() // or one might be due just as the desktops wait
	return s, nil
}

// preread leaves half the cores to the desktops.
func (s *Successor) preread(ctx context.Context) error {
	layers, err := s.start.layers.List()
	if err != nil {
		return err
	}
	disks, err := copies.DiskDirs(vfs.OS, s.cfg.DataDir)
	if err != nil {
		return err
	}
	var readers errgroup.Group
	readers.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	read := func(f func()) {
		readers.Go(func() error {
			if ctx.Err() == nil {
				f()
			}
			return context.Cause(ctx)
		})
	}
	for _, name := range layers {
		read(func() { s.start.layers.Layer(name) })
	}
	for _, dir := range disks {
		read(func() { s.start.stores.Read(vfs.OS, dir) })
	}
	return readers.Wait()
}

// Run stops the running daemon, and is then the package's Run. It calls started once it has taken the desktops over.
func (s *Successor) Run(ctx context.Context, hook Hook, started func()) error {
	coarsenTimers()
	if err := s.displace(); err != nil {
		return err
	}
	s.start.started = started
	return runFrom(ctx, s.cfg, s.log, hook, s.start)
}

// displace returns once the daemon has let go of its folders, which comes before its process has ended.
func (s *Successor) displace() error {
	lock, err := os.Open(s.cfg.RunDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.running.Signal(unix.SIGTERM); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("stop the running daemon: %w", err)
	}
	for began := time.Now(); unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil; time.Sleep(time.Millisecond) {
		switch waited := time.Since(began); {
		case waited > 2*killAfter:
			return fmt.Errorf("%s is still in use, by another daemon or by one whose disk hangs", s.cfg.RunDir)
		case waited > killAfter:
			_ = s.running.Kill() // it may have ended
		}
	}
	return nil
}

func (n *node) dropPrereads(ctx context.Context) error {
	_ = clock.Sleep(ctx, keepPrereads) // they go either way
	n.start.stores.Drop()
	return nil
}
