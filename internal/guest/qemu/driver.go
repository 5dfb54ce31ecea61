// Package qemu runs desktops that are virtual machines.
//
// A guest is two processes. QEMU has the front of the guest's memory as its RAM. Its parent, the supervisor, obeys the
// control page on its behalf, stands between it and its disk and users, and keeps in the rest of that memory all else that
// must move: the state of the devices, the console and the users' sessions. So to a transfer, the guest is only memory and disk.
package qemu

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// Command names this kind of guest. It is the single argument with which a driver starts the running executable, which must then call Main.
const Command = guest.Emulated

const (
	mib = 1 << 20

	// MinMemory is the least that a guest can have.
	MinMemory = 64*mib + Reserve

	minUEFIMemory = 256 * mib
)

// Options set up a Driver.
type Options struct {
	Node          cluster.Node
	Dir           string       // for the driver alone, and gone after a reboot
	DiskSocket    string       // the node's NBD server, where a guest's export is its ID
	OutwardSocket string       // where the node takes guests' outward connections
	Program       string       // QEMU for x86-64, as a path or a name on the PATH
	Accelerator   string       // AutoKVM, OnlyKVM or guest.Emulation
	Tracker       string       // empty for process.TrackAuto
	Log           *slog.Logger `json:"-"`
}

// A Driver makes virtual machines, which are guest.Emulators. It implements guest.Accelerated.
type Driver struct {
	options Options
	trials  trials
	kvm     kvmCheck
}

// NewDriver returns a driver. It touches nothing until it is used.
func NewDriver(o Options) *Driver {
	try := func() (guest.Accelerator, error) { return TryKVM(context.Background(), o.Program) }
	return &Driver{options: o, kvm: kvmCheck{try: try, log: o.Log}}
}

// Check implements guest.Driver.
func (d *Driver) Check(c guest.Config) error {
	if err := d.validate(c); err != nil {
		return err
	}
	return d.try(c)
}

// CheckHardware says why no node could run a guest of this memory and these Args, if none could.
func CheckHardware(memoryBytes int64, args string) error {
	if memoryBytes < MinMemory || memoryBytes%mib != 0 {
		return fmt.Errorf("a QEMU guest's memory is a whole number of MiB, at least %d", MinMemory/mib)
	}
	settings, err := ParseSettings(args)
	if err == nil && settings.IsUEFI() && memoryBytes < minUEFIMemory {
		return fmt.Errorf("a UEFI guest's memory is at least %d MiB", minUEFIMemory/mib)
	}
	return err
}

// RoundMemory rounds a size up to what a guest can have, which is whole MiB.
func RoundMemory(bytes int64) int64 { return max(bytes, (bytes+mib-1)/mib*mib) }

// CPUs returns how many processors a guest has, by Args that have passed a check.
func CPUs(args string) int {
	s, _ := ParseSettings(args)
	return s.CPUs
}

func (d *Driver) validate(c guest.Config) error {
	if err := CheckHardware(c.MemoryBytes, c.Args); err != nil {
		return err
	}
	if err := process.Check(c, d.options.Tracker); err != nil {
		return err
	}
	if settings, _ := ParseSettings(c.Args); settings.IsUEFI() {
		if err := UEFIInstalled(); err != nil {
			return cmp.Or(d.installed(), fmt.Errorf("%w at %s: %w", guest.ErrNoEmulator, d.options.Node, err))
		}
	}
	return d.installed()
}

func (d *Driver) installed() error {
	if _, err := exec.LookPath(d.options.Program); err != nil {
		return fmt.Errorf("%w: this node has no QEMU: install it, or name it with qemu in the node's settings: %w", guest.ErrNoEmulator, err)
	}
	if d.options.Accelerator == OnlyKVM {
		_, err := d.forBoot()
		return err
	}
	return nil
}

// Unable implements guest.Driver. It tries QEMU only once a start has failed, and then until one succeeds.
func (d *Driver) Unable() error {
	if err := d.installed(); err != nil || !d.trials.failed.Load() {
		return err
	}
	return d.try(guest.Config{})
}

// Lacks implements guest.Lacker. Only a UEFI guest's Args name a firmware.
func (*Driver) Lacks() map[string]error {
	if err := UEFIInstalled(); err != nil {
		return map[string]error{"firmware": err}
	}
	return nil
}

// UsesDisk implements guest.Driver.
func (*Driver) UsesDisk(guest.Config) bool { return true }

// Create implements guest.Driver. It does not wait for the disk.
func (d *Driver) Create(ctx context.Context, c guest.Config) (guest.Guest, error) {
	if err := d.validate(c); err != nil {
		return nil, err
	}
	g, err := d.start(ctx, c)
	if err != nil {
		return nil, err
	}
	process.WarnOfFallback(g, d.options.Tracker, d.options.Log)
	return machine{g}, nil
}

func (d *Driver) start(ctx context.Context, c guest.Config) (process.Guest, error) {
	settings, err := ParseSettings(c.Args)
	if err != nil {
		return nil, err
	}
	s := spec{Options: d.options, Config: c, Settings: settings, Trial: strings.HasPrefix(c.ID, trialPrefix)}
	if s.Config.Accelerator, err = d.choose(c); err != nil {
		return nil, err
	}
	g, err := process.Create(d.options.Dir, c.ID, func(dir string) (process.Guest, error) {
		s.Dir = dir
		return process.Start(ctx, dir, Command, s, supervisorTimeout, d.options.Log)
	})
	err = retype(err, guest.ErrNoEmulator)
	d.trials.note(c, err)
	return g, err
}

// retype makes an error that has come as a supervisor's last words match the one that it quotes.
func retype(err, quoted error) error {
	if err != nil {
		if _, why, found := strings.Cut(err.Error(), quoted.Error()); found {
			return fmt.Errorf("%w%s", quoted, why)
		}
	}
	return err
}

// Adopt implements guest.Driver.
func (d *Driver) Adopt(ctx context.Context) ([]guest.Guest, error) {
	return process.Adopt(ctx, d.options.Dir, d.options.Log, func(g process.Guest) guest.Guest { return machine{g} })
}

// A machine is a daemon's hold on a supervisor. It implements guest.Emulator.
type machine struct{ process.Guest }

func (m machine) Checkpoint(ctx context.Context) error { return m.Ask(ctx, process.Checkpoint) }

func (m machine) Fragile() bool { return !m.Takes(process.PressPowerButton) }

func (m machine) Restore(ctx context.Context) error {
	return retype(m.Ask(ctx, process.Restore), guest.ErrUnfit)
}

func (m machine) Wake(ctx context.Context) error {
	return retype(m.Ask(ctx, process.Wake), guest.ErrUnfit)
}

func (m machine) PressPowerButton(ctx context.Context) error {
	return m.Ask(ctx, process.PressPowerButton)
}
