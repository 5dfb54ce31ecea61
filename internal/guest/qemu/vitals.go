package qemu

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
)

const (
	checkEvery = time.Second

	// deafAfter is how many checks may pass before QEMU answers one.
	deafAfter = 5

	// A guest whose network has not answered a user is woken after wakeAfter, and is reported after deadAfter, which outlasts a restart.
	wakeAfter = time.Second
	deadAfter = 30 * time.Second

	// One that takes no input from its console is woken too, but never reported, since it may just have no reader there.
	consoleWakeAfter = 2 * time.Second

	// Firmware and a boot loader that find nothing to start read less than leastSystem of the disk, and write nothing.
	leastSystem = mib
	startWithin = 30 * time.Second

	// Emulated UEFI needs 7 s of a core before it reads any, so time in which QEMU waited for one does not count towards this.
	firmwareTakes = 15 * time.Second
)

// vitals follow a machine that should be running.
type vitals struct {
	checkAt clock.Time
	missed  atomic.Int32 // checks since QEMU last answered
	halted  atomic.Bool  // as of that answer

	// When the guest last restarted itself, by QEMU's clock: as of that answer, and as the relay has been told.
	restarted atomic.Int64
	told      int64
	restarts  restarts

	unstarted bool // no operating system had started when this supervisor got the machine
	checks    int
	overdue   bool // it has had the time to
}

func (v *supervisor) unstarted() bool { return v.vitals.unstarted && v.disk.used.Load() < leastSystem }

func hadTimeToStart(ran time.Duration, threads map[int]thread) bool {
	var waited time.Duration
	for _, t := range threads {
		waited = max(waited, t.waited)
	}
	return ran > startWithin && ran-waited > firmwareTakes
}

// checkVitals does what is due, and says why the guest does not really run, if it does not.
func (v *supervisor) checkVitals(now clock.Time) (trouble string) {
	w, ignored := &v.vitals, v.users.lan.Ignored()
	if now >= w.checkAt {
		if w.checkAt = now.Add(checkEvery); v.disk.traffic.inFlight.Load() == 0 { // a wait for the disk is the disk's to report
			w.missed.Add(1)
			w.checks++
		}
		if v.users.screen.Unheeded() && v.users.screen.UsedWithin(deadAfter) {
			v.users.lan.Knock()
		}
		v.control.SetWorked(v.qemu.worked())
		if v.unstarted() && !w.overdue && !v.uefi.working() { // it takes minutes to rewrite a full store
			w.overdue = hadTimeToStart(time.Duration(w.checks)*checkEvery, threadsOf(v.qemu.cmd.Process.Pid))
		}
		// The taps end, or a guest with no network would never lock its screen.
		unheeded := time.Duration(v.users.console.check()) * checkEvery
		asleep := wakeAfter <= ignored && ignored < deadAfter || consoleWakeAfter <= unheeded && unheeded < deadAfter
		v.qemu.aside(func() {
			w.halted.Store(v.qemu.revive())
			w.noteRestart(v.qemu)
			if v.qemu.replug() {
				_ = v.qemu.reset() // it fails only as QEMU ends
			}
			if w.missed.Store(0); asleep {
				v.qemu.wake()
			}
		})
	}
	v.tellRestart()
	switch {
	case w.missed.Load() > deafAfter:
		return guest.EmulatorHung
	case w.halted.Load():
		return "its QEMU keeps halting it"
	case w.restarts.loop(now):
		return "its guest keeps restarting itself, as when it has too little memory or a broken kernel"
	case v.unstarted() && w.overdue && v.spec.Settings.Firmware == SecureBoot:
		return "its guest has started no operating system: its disk may have no boot loader, or one that Secure Boot refuses"
	case v.unstarted() && w.overdue:
		return "its guest has started no operating system: its disk may have no boot loader, or one for another firmware"
	case ignored >= deadAfter && v.users.lan.HasSpoken():
		return "its guest has stopped answering on its network, and does not wake"
	}
	return ""
}

// worked returns QEMU's processor time, which includes that of the guest's processors.
func (e *emulator) worked() time.Duration {
	const perProcess = 2 // the kind of clock, as clock_getcpuclockid has it
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^e.cmd.Process.Pid<<3|perProcess), &used) // it fails only once QEMU has ended
	return time.Duration(used.Nano())
}

// noteRestart is for whoever has just had an answer from the monitor.
func (w *vitals) noteRestart(e *emulator) {
	if at := e.monitor.Last("RESET").At; !at.IsZero() {
		w.restarted.Store(at.UnixMicro())
	}
}

// tellRestart tells the relay of one that has been noted since the last call.
func (v *supervisor) tellRestart() {
	if at := v.vitals.restarted.Load(); at != v.vitals.told {
		v.vitals.told = at
		v.vitals.restarts.add(clock.Now())
		v.users.screen.Restarted()
		v.uefi.restarted()
	}
}

// revive reports whether the machine had halted, and if so has it go on. If it cannot, as after an internal error of KVM,
// QEMU is ended, so that the desktop boots again.
func (e *emulator) revive() (halted bool) {
	var machine struct {
		Running bool
		Status  string
	}
	if e.monitor.Execute("query-status", nil, &machine) != nil || machine.Running { // it fails only as QEMU ends
		return false
	}
	if e.resume() != nil {
		e.haltedIn.Store(&machine.Status)
		_ = e.cmd.Process.Kill() // or it has ended already
	}
	return true
}

// wake taps the keyboard's wake key, which ends a suspend to idle and means nothing to a guest that is awake.
func (e *emulator) wake() {
	var events []qmp.Args
	for _, down := range []bool{true, false} {
		events = append(events, qmp.Args{"type": "key", "data": qmp.Args{"down": down, "key": qmp.Args{"type": "qcode", "data": "wake"}}})
	}
	_ = e.monitor.Execute("input-send-event", qmp.Args{"events": events}, nil) // it is refused while the machine is halted
}
