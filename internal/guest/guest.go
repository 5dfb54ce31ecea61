// Package guest is the interface between a node and the processes that are its desktops.
package guest

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/port"
)

var (
	// ErrUnfit means that this node cannot continue a guest from the state that another has saved.
	ErrUnfit = errors.New("the state of the guest's devices does not load")

	// ErrNoEmulator means that the program which runs such a guest does not start on this node, so that trying again will not help.
	ErrNoEmulator = errors.New("the emulator does not start")

	// ErrDiskBusy means that a guest was not stopped, since its disk's requests would have made that stop too long.
	ErrDiskBusy = errors.New("the virtual machine's disk is too busy for a short stop")

	// ErrPoweredOff is the answer of a guest that has shut itself down.
	ErrPoweredOff = errors.New("the guest has powered off")

	// ErrOldProcess means that the guest's process is of a release that lacks what was asked. A move gives it a new one.
	ErrOldProcess = errors.New("the guest's process was started by an earlier release")
)

// Config describes a guest to create.
type Config struct {
	ID          string // unique for ever, safe as a file name; also the NBD export of the guest's disk
	Desktop     string
	DesktopID   string // tells the desktop from others that have had its name
	MemoryBytes int64
	DiskBytes   int64
	Grown       int64  `json:",omitempty"` // how much of the disk lies beyond its image
	Args        string // read by the guest when it boots, like a kernel's command line
	Arriving    bool   // its memory will be filled from another guest's, so it will not boot

	// Accelerator is what an arriving guest booted with. A guest that has been created reports the one that it has.
	Accelerator Accelerator `json:",omitempty"`
}

// A Driver makes guests of one kind.
type Driver interface {
	// Check says why no guest could be made from c, if none could. It may start a process to find out.
	Check(c Config) error

	// Unable says why no guest at all can be made on this node, if that is known. It costs little while nothing has failed.
	Unable() error

	// UsesDisk reports whether a guest made from c may read or write its disk.
	UsesDisk(c Config) bool

	// Create starts a process that is paused, has no lease and no epoch, and whose
	// memory is all zeros. The process outlives the caller's.
	Create(ctx context.Context, c Config) (Guest, error)

	// Adopt returns the guests that an earlier daemon left, exactly as it left them.
	Adopt(ctx context.Context) ([]Guest, error)
}

// A Lacker is a Driver some of whose guests need more of a node than others.
type Lacker interface {
	// Lacks says why, for each key of Args with which no guest can be made on this node.
	Lacks() map[string]error
}

// Unable says why, for each kind of guest that cannot be made on this node, and as "KIND KEY" for what a Lacker lacks.
func Unable(drivers map[string]Driver) map[string]string {
	reasons := map[string]string{}
	for kind, driver := range drivers {
		if err := driver.Unable(); err != nil {
			reasons[kind] = err.Error()
		} else if some, ok := driver.(Lacker); ok {
			for key, err := range some.Lacks() {
				reasons[kind+" "+key] = err.Error()
			}
		}
	}
	return reasons
}

// Control is the part of a guest that decides whether it runs. It runs only while it
// is not paused and its lease lasts, and it enforces that itself.
//
// No method blocks, and each has taken effect for a later daemon by the time it returns.
type Control interface {
	// Config returns what the guest was created from.
	Config() Config

	// Epoch returns the epoch last set, or zero.
	Epoch() cluster.Epoch

	// SetEpoch binds the guest's memory to the one epoch in which it may run.
	SetEpoch(cluster.Epoch)

	// Lease lets the guest run until the given instant. An earlier one shortens the lease.
	Lease(until clock.Time)

	// LeaseEnd returns the instant last given to Lease.
	LeaseEnd() clock.Time

	// Pause asks the guest to finish its disk requests and stop.
	Pause()

	// Resume lets the guest continue from what its memory holds, or boot from its disk if that is all zeros.
	Resume()

	// Paused reports whether Pause, rather than Resume, was called last.
	Paused() bool

	// Retire asks a paused guest whose desktop has moved away to end. The guest never runs
	// again, but may still read its disk until then.
	Retire()

	// PoweredOff reports whether the guest has shut itself down. Its process then only waits to be killed.
	PoweredOff() bool

	// Trouble says why a guest that may run does not, as a clause such as "its process does not answer". It is empty while all is well.
	// For a moment after a resume it may be wrong.
	Trouble() string

	// Exited reports whether the process has ended.
	Exited() bool

	// Kill ends the process at once.
	Kill()
}

// A Guest is one desktop's process on this node. It is safe for concurrent use.
type Guest interface {
	Control

	// Memory returns the guest's memory. It may be written only while the guest has never run.
	// It stays readable after the process has ended, until Close.
	Memory() *memory.Region

	// Tracker reports the guest's own writes to its memory.
	Tracker() memory.Tracker

	// Port carries the packets of the guest's users. It is closed with the guest. The guest takes
	// packets and sends them only while it runs, and keeps the latest few that arrive meanwhile.
	Port() *port.Port

	// Still waits until a paused guest has stopped with no disk request in flight.
	// It fails if the guest is resumed or ends first, or cannot put all its state in its memory. That does the guest no harm.
	Still(ctx context.Context) error

	// Answer waits for a sign that the process is alive, and would act on Resume. An Emulator gives that by Restore instead.
	Answer(ctx context.Context) error

	// Worked returns how much of a core's time the guest has used in this process, as of up to a second ago. It does not block.
	Worked() (time.Duration, error)

	// SetNote has a paused guest keep a few hundred bytes for any daemon, until it is resumed. It does not block.
	SetNote([]byte)

	// Note returns them, or nil.
	Note() []byte

	// Done is closed when the process has ended.
	Done() <-chan struct{}

	// Close frees what this daemon holds for the guest, and once the process has ended, its files.
	// A process that is alive stays so.
	Close() error
}

// An Emulator is a Guest that keeps the state of its devices outside its memory while it runs.
// That state is in its memory whenever it is still, and so is moved and checked with the rest.
type Emulator interface {
	Guest

	// Checkpoint stops a running guest for a moment to bring that part of its memory up to date,
	// so that little of it is left to change at the next pause. Like Still, it may fail with ErrDiskBusy, and the guest has then not stopped.
	Checkpoint(ctx context.Context) error

	// LastStop returns how long the last checkpoint took the guest, or zero if its release does not say.
	LastStop() time.Duration

	// Fragile reports whether the process is of the first release, which ends if it is stopped with many disk requests in flight.
	Fragile() bool

	// Restore takes up the devices' state in the memory of an arriving guest, which may not be written again.
	// If it succeeds, Resume will. After ErrUnfit, the process has ended.
	Restore(ctx context.Context) error

	// Wake is Restore for a guest that has been asleep, however long. Its clocks are told all that time.
	Wake(ctx context.Context) error

	// WarmUp returns how long after its Resume a guest that has been restored is likely to be silent.
	WarmUp() time.Duration

	// AwaitWarmUp returns when an arriving guest had got going, which is some time after its first Resume.
	AwaitWarmUp(ctx context.Context) (clock.Time, error)

	// PressPowerButton asks a running guest to shut down, which it may ignore. If ctx ends first, the press is still to come.
	PressPowerButton(ctx context.Context) error

	// AwaitPowerOff returns nil once PoweredOff is true, and an error if the guest ends or is closed first.
	AwaitPowerOff(ctx context.Context) error
}

// WarmsUpWithin is how long a move's figures wait for Emulator.AwaitWarmUp.
const WarmsUpWithin = 2 * time.Second

// The troubles in which a guest cannot be paused, and so cannot move.
const (
	Hung         = "its process does not answer"
	EmulatorHung = "its QEMU does not answer"
)
