// Package standin runs stand-in desktops: processes that keep all their state in a memory
// region and on an NBD disk, and work on both as a profile says.
//
// A stand-in reads its control page before each step and each disk request.
//
// A guest's Args are a profile in TOML, as workload.Parse reads it. With "disk_off = true"
// the desktop never touches its disk.
package standin

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// Command names this kind of guest. It is the single argument with which a driver starts the running executable, which must then call Main.
const Command = "standin"

// Options set up a Driver.
type Options struct {
	Dir        string       // for the driver alone, and gone after a reboot
	DiskSocket string       // the node's NBD server, where a guest's export is its ID
	Site       cluster.Site // which guests show their users
	Tracker    string       // empty for process.TrackAuto
	Log        *slog.Logger
}

// A Driver makes stand-in desktops. It implements guest.Driver.
type Driver struct {
	options Options
	sharing sync.Mutex // held to start the shared process
}

// NewDriver returns a driver. It touches nothing until it is used.
func NewDriver(o Options) *Driver {
	if o.Log == nil {
		o.Log = slog.Default()
	}
	return &Driver{options: o}
}

// Check implements guest.Driver. It does not look at the ID.
func (d *Driver) Check(c guest.Config) error {
	if err := process.Check(c, d.options.Tracker); err != nil {
		return err
	}
	if c.MemoryBytes < workload.MinMemory {
		return fmt.Errorf("a stand-in desktop needs at least %d KiB of memory", workload.MinMemory>>10)
	}
	_, err := setupFrom(c, workload.Default().DiskBytes())
	return err
}

// Unable implements guest.Driver. Every node can run a stand-in.
func (*Driver) Unable() error { return nil }

// UsesDisk implements guest.Driver.
func (*Driver) UsesDisk(c guest.Config) bool {
	setup, _ := setupFrom(c, workload.Default().DiskBytes()) // a bad profile does not turn the disk off
	return !setup.Profile.DiskOff
}

// Create implements guest.Driver. It does not wait for the disk: the guest keeps dialling until its export is there.
func (d *Driver) Create(ctx context.Context, c guest.Config) (guest.Guest, error) {
	if err := d.Check(c); err != nil {
		return nil, err
	}
	s := spec{Config: c, DiskSocket: d.options.DiskSocket, Site: d.options.Site, Tracker: d.options.Tracker}
	g, err := process.Create(d.options.Dir, c.ID, func(dir string) (process.Guest, error) {
		if c.MemoryBytes > MaxShared || os.Getenv(ShareVariable) == "" {
			return process.Start(ctx, dir, Command, s, 2*greetTimeout, d.options.Log)
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*greetTimeout) // only a tenant that is attached can be killed
		defer cancel()
		if err := d.lodge(ctx, tenancy{s, dir}); err != nil {
			return nil, err
		}
		return process.Attach(ctx, dir, d.options.Log)
	})
	if err != nil {
		return nil, err
	}
	process.WarnOfFallback(g, d.options.Tracker, d.options.Log)
	return g, nil
}

// Adopt implements guest.Driver.
func (d *Driver) Adopt(ctx context.Context) ([]guest.Guest, error) {
	return process.Adopt(ctx, d.options.Dir, d.options.Log, func(g process.Guest) guest.Guest { return g })
}
