package standin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/nonblock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/tape"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// greetTimeout bounds the wait for the observer's first orders.
const greetTimeout = 30 * time.Second

type spec struct {
	Config     guest.Config
	DiskSocket string
	Site       cluster.Site
	Tracker    string
	Shared     bool // the process runs whatever guests it is asked to
}

// Main is the stand-in's process. It returns when the desktop has been retired, or cannot go on.
// What the process then writes to its standard error reaches the daemon's log.
func Main() error {
	var s spec
	listener, err := process.Inherit(Command, &s)
	if err != nil {
		return err
	}
	if s.Shared {
		return serveTenants(listener)
	}
	self, err := process.Self()
	if err != nil {
		return err
	}
	return serve(context.Background(), s, listener, self)
}

// serve runs one desktop. It uses nothing that is process-wide, but for the environment.
func serve(ctx context.Context, s spec, listener *net.UnixListener, self *os.File) error {
	shell, err := process.NewShell(s.Config, self)
	if err != nil {
		return err
	}
	defer shell.Close()
	err = shell.Track(s.Tracker, func() ([]memory.View, error) {
		view, err := shell.Mapping.Protect()
		return []memory.View{view}, err
	})
	if err != nil {
		return err
	}

	alarm, err := nonblock.NewAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	d := newDesktop(s, shell, alarm)
	if err := d.meetObserver(ctx); err != nil {
		return err
	}
	if path := d.orders.Tape; path != "" { // now, so that no freeze waits for it
		recording, err := tape.Open(path)
		if err != nil {
			return err
		}
		defer recording.Close()
		d.memory.Tape = recording
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return shell.HandOver(listener) })
	group.Go(func() error {
		defer listener.Close()
		return d.live(ctx)
	})
	return group.Wait()
}

// meetObserver gives the desktop its first orders: the observer's if one expects it, and otherwise its Args.
func (d *desktop) meetObserver(ctx context.Context) (err error) {
	if path := os.Getenv(probe.SocketVariable); path != "" {
		ctx, cancel := context.WithTimeout(ctx, greetTimeout)
		defer cancel()
		d.observer, d.orders, err = probe.Dial(ctx, path, probe.Process{
			Desktop: d.config.Desktop, Guest: d.config.ID, Node: cluster.Node(os.Getenv(probe.NodeVariable)), PID: os.Getpid(),
		})
		if !errors.Is(err, probe.ErrStranger) {
			return err
		}
	}
	d.orders.Setup, err = setupFrom(d.config, workload.Default().DiskBytes())
	return err
}

// setupFrom returns the setup of a desktop that has no observer.
func setupFrom(c guest.Config, diskBytes int64) (probe.Setup, error) {
	profile, err := workload.Parse(c.Args, c.MemoryBytes, diskBytes)
	if err != nil {
		return probe.Setup{}, fmt.Errorf("the stand-in's profile: %w", err)
	}
	return probe.Setup{Profile: profile, Key: workload.NewKey(c.Desktop)}, nil
}
