package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// The files of Debian's ovmf. A running guest takes its firmware along, so nodes may have different versions.
const firmwareCode = "/usr/share/OVMF/OVMF_CODE_4M.secboot.fd"

var firstVariables = map[Firmware]string{UEFI: "/usr/share/OVMF/OVMF_VARS_4M.fd", SecureBoot: "/usr/share/OVMF/OVMF_VARS_4M.ms.fd"}

const (
	tpmProgram = "swtpm"

	// It works in a folder inside the guest's, so that its file is not one that QEMU may write.
	tpmFolder, tpmFile = "tpm", "state"

	// slowCommand is when the TPM counts as making a key, which can take a second. QEMU cannot be saved meanwhile.
	slowCommand = 20 * time.Millisecond
)

// UEFIInstalled says what this node lacks for a UEFI guest, if anything.
func UEFIInstalled() error {
	_, noFirmware := os.Stat(firmwareCode)
	if _, noTPM := exec.LookPath(tpmProgram); noFirmware != nil || noTPM != nil {
		return fmt.Errorf("a UEFI guest needs the packages ovmf and swtpm on every node: %w", cmp.Or(noFirmware, noTPM))
	}
	return nil
}

// A uefi is a machine's flash and TPM. It is the nbd.Device that holds the variables.
//
// QEMU reads those as it starts, and a desktop's disk may be read only under a lease. So a QEMU that is to boot
// waits in that read until the guest first runs. One that arrives is given the template, and loads the real ones with its devices.
type uefi struct {
	store     firmware.Store
	variables func() ([]byte, error)
	asked     chan struct{} // closed once a QEMU that is to boot waits for them
	theirs    []*os.File    // as flashFD and tpmFD
	failed    chan error

	tpm  firmware.TPMFile
	busy sync.Mutex // held from the start of a command until its outcome is noted

	halted  atomic.Bool  // so the disk may not change
	written atomic.Bool  // the flash, since vitals last looked
	command atomic.Int64 // when the TPM's present one began, as a clock.Time, or zero
}

// startUEFI starts swtpm, which dies with the calling thread. It calls synced, from any goroutine, when an Outbox may have something to release.
func startUEFI(ctx context.Context, s spec, d *disk, synced func()) (*uefi, error) {
	u := &uefi{asked: make(chan struct{}), failed: make(chan error, 2)}
	u.halted.Store(true)
	template, err := os.ReadFile(firstVariables[s.Settings.Firmware])
	if err != nil {
		return nil, err
	}
	folder := filepath.Join(s.Dir, tpmFolder)
	if err := os.Mkdir(folder, 0o700); err != nil {
		return nil, err
	}
	if u.tpm, err = firmware.NewTPMFile(filepath.Join(folder, tpmFile)); err != nil {
		return nil, err
	}
	id := identityOf(s.Config)
	u.store = firmware.Store{
		Disk: wholeDisk{d, s.Config.DiskBytes, &u.halted}, Past: firmware.Past{Grown: s.Config.Grown, Ends: s.Settings.FormerDiskBytes},
		Owner: firmware.Owner(id[:]), FreshTPM: s.Settings.FreshTPM,
		Template: template, Changed: make(chan struct{}, 1),
	}
	u.variables = sync.OnceValues(func() ([]byte, error) {
		if s.Config.Arriving || s.Trial {
			return template, nil
		}
		for close(u.asked); u.halted.Load(); {
			time.Sleep(time.Millisecond)
		}
		variables, tpm, err := u.store.Boot(ctx)
		if err == nil {
			err = u.tpm.Put(tpm)
		}
		if err != nil {
			u.fail(fmt.Errorf("read the firmware's state: %w", err))
		}
		return variables, err
	})
	flash, theirFlash, flashErr := socket.Pair()
	qemu, theirTPM, qemuErr := socket.Pair()
	swtpm, itsEnd, swtpmErr := socket.Pair()
	if err := errors.Join(flashErr, qemuErr, swtpmErr); err != nil {
		return nil, err
	}
	u.theirs = []*os.File{theirFlash, theirTPM}
	var complaint lastBytes
	cmd := confined(tpmProgram, "socket", "--tpm2", "--tpmstate", "backend-uri=file://"+tpmFile, "--ctrl", "type=unixio,clientfd=3")
	cmd.Dir, cmd.Stderr, cmd.ExtraFiles, cmd.SysProcAttr = folder, &complaint, []*os.File{itsEnd}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(cmd.Start(), itsEnd.Close()); err != nil {
		return nil, err
	}
	go func() {
		if err := cmd.Wait(); err != nil { // it ends without one when QEMU says goodbye
			u.fail(fmt.Errorf("%s ended with %w: %s", tpmProgram, err, complaint))
		}
	}()
	go func() {
		if err := firmware.RelayTPM(qemu, swtpm, u.execute); err != nil && !hungUp(err) {
			u.fail(fmt.Errorf("serve the TPM: %w", err))
		}
	}()
	go nbd.Serve(ctx, flash, func(string) (nbd.Device, error) { return u, nil }) //nolint:errcheck // QEMU hangs up only as it ends
	go func() {
		for range u.store.Changed {
			if err := u.sync(); err != nil && !errors.Is(err, errLater) {
				u.fail(fmt.Errorf("save the firmware's state: %w", err))
			}
			synced()
		}
	}()
	d.before = u.sync
	return u, nil
}

func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

func (u *uefi) fail(err error) {
	select {
	case u.failed <- err:
	default:
	}
}

func (u *uefi) sync() error { return u.store.Sync(context.Background()) }

// execute answers without storing only if the machine has stopped. What it changed then moves with the devices, and is stored when that next runs,
// before anything that the guest sends may leave.
func (u *uefi) execute(command func() error) error {
	u.busy.Lock()
	u.command.Store(int64(clock.Now()))
	err := command()
	if u.command.Store(0); err == nil {
		err = u.noteTPM()
	}
	if u.busy.Unlock(); err != nil {
		return err
	}
	if !u.halted.Load() {
		if err := u.sync(); !errors.Is(err, errLater) {
			return err
		}
	}
	u.store.Confirm()
	return nil
}

func (u *uefi) noteTPM() error {
	state, err := u.tpm.Get()
	if err != nil {
		return fmt.Errorf("read the TPM's state: %w", err)
	}
	u.store.NoteTPM(state)
	return nil
}

// The methods below do nothing for a machine with a BIOS, whose uefi is nil.

func (u *uefi) resume() {
	if u == nil {
		return
	}
	if u.busy.TryLock() { // for a state that has arrived with the devices
		if err := u.noteTPM(); err != nil {
			u.fail(err)
		}
		u.busy.Unlock()
	}
	u.halted.Store(false)
	chans.Signal(u.store.Changed)
}

// inherit is for a machine that has just been resumed with the devices of another, whose state may not all have been stored.
func (u *uefi) inherit() {
	if u != nil {
		u.store.Confirm()
	}
}

// restarted ends a machine whose new loader needs keys that only a boot can give it, so that it gets one.
func (u *uefi) restarted() {
	if u == nil {
		return
	}
	go func() {
		if outdated, _ := u.store.Outdated(context.Background()); outdated { // after an error, the guest is reported as starting no system
			u.fail(errors.New("the guest's new boot loader needs Microsoft's keys of 2023, which the next boot enrols"))
		}
	}()
}

// halt is for a machine that has stopped. The disk's term bounds its wait.
func (u *uefi) halt() {
	if u != nil {
		_ = u.sync() // what is left is stored when the machine next runs
		u.halted.Store(true)
		_ = u.sync() // which only waits for any other
	}
}

// working reports whether the firmware has written its flash since the last call.
func (u *uefi) working() bool { return u != nil && u.written.Swap(false) }

func (u *uefi) stoppable() error {
	if u == nil {
		return nil
	}
	if began := clock.Time(u.command.Load()); began != 0 && clock.Now().Sub(began) > slowCommand {
		return fmt.Errorf("%w: its TPM is making a key", guest.ErrDiskBusy)
	}
	return nil
}

func (u *uefi) Size() int64 { return int64(len(u.store.Template)) }

func (u *uefi) ReadAt(_ context.Context, p []byte, off int64) error {
	variables, err := u.variables()
	if err == nil {
		copy(p, variables[off:])
	}
	return err
}

// WriteAt is given the whole flash only by a QEMU that has arrived, and that is no news to its guest.
func (u *uefi) WriteAt(_ context.Context, p []byte, off int64) error {
	if u.store.Write(p, off); int64(len(p)) < u.Size() {
		u.store.Confirm()
		u.written.Store(true)
	}
	return nil
}

func (u *uefi) Zero(ctx context.Context, off, length int64) error {
	return u.WriteAt(ctx, make([]byte, length), off)
}

// A wholeDisk is the desktop's disk with the firmware's area. It puts requests off while the machine is halted.
type wholeDisk struct {
	disk   *disk
	size   int64
	halted *atomic.Bool
}

func (w wholeDisk) Size() int64 { return w.size }

func (w wholeDisk) do(request func(context.Context, *nbd.Client) error) error {
	if w.halted.Load() {
		return errLater
	}
	return w.disk.do(0, func(ctx context.Context) error { return request(ctx, w.disk.client) })
}

func (w wholeDisk) ReadAt(_ context.Context, p []byte, off int64) error {
	return w.do(func(ctx context.Context, c *nbd.Client) error { return c.ReadAt(ctx, p, off) })
}

func (w wholeDisk) WriteAt(_ context.Context, p []byte, off int64) error {
	return w.do(func(ctx context.Context, c *nbd.Client) error { return c.WriteAt(ctx, p, off) })
}

func (w wholeDisk) Zero(_ context.Context, off, length int64) error {
	return w.do(func(ctx context.Context, c *nbd.Client) error { return c.Zero(ctx, off, length) })
}
