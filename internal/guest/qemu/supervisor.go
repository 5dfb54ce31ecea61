package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// A spec is what a driver tells a supervisor. Its Dir is the guest's own folder.
type spec struct {
	Options
	Config   guest.Config
	Settings Settings
	Trial    bool // it will never have a disk

}

// A supervisor's loop owns its state and the reserve. Its other goroutines only tell the loop, and end with the process.
type supervisor struct {
	spec    spec
	control process.Control
	reserve *reserve
	flash   []slot
	qemu    *emulator
	uefi    *uefi // nil with a BIOS
	fence   fence
	disk    *disk
	users   *users
	wake    nudger
	time    timekeeper
	catchUp catchUp
	warmUp  warmUp
	vitals  vitals
	pollAt  clock.Time // of warmUp
	lookAt  clock.Time // at the keyboard, not before
	said    uint64     // by the console, when the guest arrived
	warmed  func()     // ends the favour that it has had since

	awaited bool // QEMU is waiting for its devices
	running bool
	unsaved error // why the reserve lacks the devices of a machine that has been halted
}

// Main is the supervisor's process. It returns when the desktop has been retired, or cannot go on.
func Main() error {
	if qemu := os.Getenv(backstopVariable); qemu != "" {
		return backstop(qemu)
	} else if command := os.Getenv(confineVariable); command != "" {
		return confine(command)
	}
	var s spec
	listener, err := process.Inherit(Command, &s)
	if err != nil {
		return err
	}
	self, err := process.Self()
	if err != nil {
		return err
	}
	shell, err := process.NewShell(s.Config, self)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	v, err := newSupervisor(ctx, s, shell)
	if err != nil {
		return err
	}
	if v.fence.backstop, err = startBackstop(v.qemu.cmd.Process); err != nil {
		return fmt.Errorf("start the fence's backstop: %w", err)
	}
	go v.fence.hold(ctx, v.qemu.cmd.Process)
	go v.control.Watch(context.Background(), func() { v.fence.changed.nudge(); v.wake.nudge() })
	go correct(v.qemu.setter, time.Now)
	go v.users.inbox.Fill(shell.Port, v.wake.nudge)
	go func() { fail(shell.HandOver(listener)) }()
	go func() {
		<-v.qemu.ended
		fail(v.qemu.outcome())
	}()
	if v.uefi != nil {
		go func() { fail(<-v.uefi.failed) }()
	}
	if err = v.loop(ctx); errors.Is(err, errPoweredOff) {
		v.uefi.halt()
		v.users.lastWords()
		// It waits to be killed, so that a daemon which is away just now does not take it for a guest that has crashed.
		v.control.PowerOff()
		select {}
	}
	return err
}

func newSupervisor(ctx context.Context, s spec, shell *process.Shell) (v *supervisor, err error) {
	v = &supervisor{spec: s, control: shell.Control, reserve: reserveIn(shell.Mapping.Bytes), wake: newNudger(), awaited: s.Config.Arriving}
	v.fence.control, v.fence.changed, v.warmUp = shell.Control, newNudger(), warmUp{control: shell.Control, kvm: s.underKVM()}
	if v.users, err = newUsers(s, v.reserve, shell, v.wake.nudge); err != nil {
		return nil, err
	}
	ours, theirs, err := socket.Pair()
	if err != nil {
		return nil, err
	}
	v.disk = newDisk(context.WithoutCancel(ctx), s, shell.Control)
	go nbd.Serve(ctx, ours, func(string) (nbd.Device, error) { return v.disk, nil }) //nolint:errcheck // QEMU hangs up only as it ends

	runtime.LockOSThread() // for good, since its children die with it
	if v.flash = flashSlotsIn(shell.Mapping.Bytes, s.Settings.Board); s.Settings.IsUEFI() {
		if v.uefi, err = startUEFI(ctx, s, v.disk, v.wake.nudge); err != nil {
			return nil, err
		}
		v.users.outbox = &firmware.Outbox{Store: &v.uefi.store}
	}
	v.qemu, err = startEmulator(s, shell.Region.File(), theirs, v.users.lan.Card.Theirs, v.users.agent, v.users.console, v.uefi, func(pid int) error {
		return shell.Track(s.Tracker, func() ([]memory.View, error) {
			ram, err := shell.Region.ProtectIn(pid)
			if err != nil {
				return nil, err
			}
			ram.Nested = s.underKVM()
			own, err := shell.Mapping.Protect()
			return []memory.View{ram, own.From(page.Number(ram.Pages))}, cmp.Or(err, shell.Mapping.Disarm(page.Number(ram.Pages)))
		})
	})
	if err == nil {
		v.catchUp = newCatchUp(s, v.qemu.cmd.Process.Pid)
		if v.qemu.starting == nil {
			err = v.pinScreen()
		}
	}
	return v, err
}

func (v *supervisor) pinScreen() (err error) {
	v.users.display, err = socket.NewPin(filepath.Join(v.spec.Dir, screenSocket))
	return err
}

func (v *supervisor) loop(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := v.control.Attend(process.Restore, func() error { return v.restore(ctx, v.time.advance) }); err != nil {
			return err
		}
		if err := v.control.Attend(process.Wake, func() error { v.catchUp.leapt = true; return v.restore(ctx, v.time.wake) }); err != nil {
			return err
		}
		if err := v.control.Attend(process.Checkpoint, v.checkpoint); err != nil { // and the turn resumes it
			return v.qemu.explain(err)
		}
		p := v.control.Permit()
		if p.Retired {
			return nil
		}
		v.control.Beat(p)
		wait, err := v.turn(p)
		if err != nil {
			return v.qemu.explain(err)
		}
		v.wake.wait(ctx, wait)
	}
	return context.Cause(ctx)
}

// turn does what p allows, and returns how long to wait for the next turn. A lease that has ended is left to the fence.
func (v *supervisor) turn(p process.Permit) (time.Duration, error) {
	switch {
	case v.control.OwesStill(p):
		err := v.checkpoint()
		if err != nil && !errors.Is(err, guest.ErrDiskBusy) {
			return 0, err
		}
		if err = cmp.Or(err, v.unsaved); err != nil {
			v.control.Unsaved(p, err)
		} else {
			v.control.Still(p)
		}
	case p.MayRun() && !v.running:
		return 0, v.run(p)
	case p.MayRun():
		err := v.attendPowerButton()
		wait := min(v.keepTime(p), v.users.serve(p.Now), v.followWarmUp(p.Now))
		v.control.SetTrouble(v.checkVitals(p.Now))
		v.watchKeyboard(p.Now) // last, so that it keeps no check from the monitor
		return wait, err
	}
	return time.Hour, nil
}

// attendPowerButton leaves the request standing while the monitor is in use.
func (v *supervisor) attendPowerButton() error {
	if v.qemu.busy() {
		return nil
	}
	return v.control.Attend(process.PressPowerButton, v.qemu.pressPowerButton)
}

// followWarmUp returns how long to wait before the next call.
func (v *supervisor) followWarmUp(now clock.Time) time.Duration {
	if !v.spec.Config.Arriving {
		return time.Hour
	}
	if v.control.WarmedAt() != 0 {
		v.warmed()
		return time.Hour
	}
	if v.reserve.console.said != v.said {
		v.control.Warmed(clock.Now())
	} else if now >= v.pollAt {
		v.pollAt = now.Add(warmUpPoll)
		v.qemu.aside(func() { v.warmUp.poll(v.qemu) })
	}
	return max(v.pollAt.Sub(now), 0)
}

func (v *supervisor) run(p process.Permit) error {
	if v.awaited {
		return errors.New("an arriving guest was resumed before it was restored")
	}
	if v.reserve.booted == 0 {
		v.reserve.booted, v.reserve.model = p.Epoch, latestModel
		v.vitals.unstarted = true
	}
	v.reserve.ranOn = platformOf(v.spec.Config.Accelerator.Name())
	if v.spec.Config.Arriving && v.control.WarmedAt() == 0 {
		time.AfterFunc(favourFor, v.warmed)
		if !v.spec.underKVM() {
			v.users.screen.GuestIsCold(time.Now())
		}
	}
	v.time.start(clock.Now())
	v.catchUp.stepAt = p.Now.Add(settleFor)
	v.vitals.checkAt = p.Now.Add(checkEvery) // it has just answered, and a move's next stop should not wait for a check
	v.users.resume(p)
	v.fence.arm(true)
	v.running = true
	v.uefi.resume()
	if starting := v.qemu.starting; starting != nil {
		v.qemu.starting = nil
		if err := cmp.Or(v.await(starting), v.pinScreen()); err != nil {
			return err
		}
	}
	err := v.qemu.resume()
	if v.reserve.storedAt != v.reserve.clock {
		v.uefi.inherit()
	}
	return err
}

// await waits for a QEMU that waits for its firmware's state. The search for that can take a while, and is no hang.
func (v *supervisor) await(starting <-chan error) error {
	for {
		select {
		case err := <-starting:
			return err
		case <-time.After(checkEvery):
			if t := &v.disk.traffic; t.inFlight.Load() > 0 || t.moving() {
				v.control.Beat(v.control.Permit())
			}
		}
	}
}

// checkpoint halts the machine, unless that would take too long.
func (v *supervisor) checkpoint() error {
	if err := v.stoppable(); err != nil {
		return err
	}
	began := clock.Now()
	defer func() { v.control.Stopped(clock.Now().Sub(began)) }()
	return v.halt()
}

// halt leaves all the guest's state in its memory and on its disk, or else notes why not. A machine that was not saved can still run on.
func (v *supervisor) halt() error {
	if !v.running {
		return nil
	}
	v.users.screen.MayFreeze(time.Now())
	v.users.screen.Settle()
	v.users.lan.Settle()
	if err := v.disk.drain(func() error { defer v.uefi.halt(); return v.qemu.stop() }); err != nil {
		return err
	}
	v.fence.arm(false)
	v.running = false
	v.time.stop(clock.Now())
	v.vitals.noteRestart(v.qemu) // of which the next QEMU would know nothing
	v.tellRestart()
	v.reserve.clock = v.time.read(clock.Now(), time.Now())
	v.users.outbox.Release()
	v.users.lan.Drain()
	v.users.outbox.Drop()
	v.users.agent.TakeBack()
	defer v.users.agent.Save()
	v.reserve.heldAt, v.reserve.unstarted = v.reserve.clock, v.unstarted()
	v.users.console.takeBack()
	v.users.console.listen() // so that the serial port can finish what it was sending
	defer v.users.console.listen()
	if v.unsaved = v.qemu.save(&v.reserve.devices, v.flash); !v.users.outbox.Holds() { // the save has waited for the TPM's last answer
		v.reserve.storedAt = v.reserve.clock
	}
	return nil
}

func (v *supervisor) restore(ctx context.Context, setClocks func([]byte, reading, clock.Time, time.Time)) error {
	if !v.awaited {
		return errors.New("only an arriving guest can be restored, and only once")
	}
	v.awaited, v.said = false, v.reserve.console.said
	v.vitals.unstarted = v.reserve.unstarted && v.reserve.heldAt == v.reserve.clock
	v.warmed = pace.Favour()
	if v.reserve.model > latestModel {
		return fmt.Errorf("%w: it has devices of a later release", guest.ErrUnfit)
	}
	if err := platformOf(v.spec.Config.Accelerator.Name()).errIfOther(v.reserve.ranOn); err != nil {
		return err
	}
	before := threadsOf(v.qemu.cmd.Process.Pid)
	err := v.qemu.load(ctx, v.spec.late(v.reserve.model), &v.reserve.devices, v.flash, func(plain []byte) {
		setClocks(plain, v.reserve.clock, clock.Now(), time.Now())
	})
	if err == nil {
		v.control.Expect(forecastWarmUp(before, threadsOf(v.qemu.cmd.Process.Pid)))
		return nil
	}
	err = v.qemu.explain(err)
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.Exited() || errors.Is(err, errNoDevice) { // rather than killed
		return fmt.Errorf("%w: %w", guest.ErrUnfit, err)
	}
	return err
}

// A nudger wakes one goroutine, and remembers that it should.
type nudger chan struct{}

func newNudger() nudger { return make(nudger, 1) }

func (n nudger) nudge() {
	select {
	case n <- struct{}{}:
	default:
	}
}

func (n nudger) wait(ctx context.Context, most time.Duration) {
	select {
	case <-n:
	case <-time.After(most):
	case <-ctx.Done():
	}
}
