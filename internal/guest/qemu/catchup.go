package qemu

import (
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// A guest must never see its clocks leap by more than longestStep. The fence's signal would let them run on, so an emulated machine
// is stopped just before that. What its clocks have lost, in that way or any other, is then made up in steps while it runs.
const (
	restAhead = stopAhead + 100*time.Millisecond

	// A loss of less than leastLoss is left until it has grown, or until the next move.
	leastLoss = 500 * time.Millisecond

	// No step is made for settleFor after a halt, since a cutover may follow, nor for keysFor after a key or a click, which it would repeat.
	settleFor = 2 * time.Second
	keysFor   = time.Second

	// The guest has read its clock once it is idle again, or has computed for stepWork.
	stepGap  = 5 * time.Millisecond
	stepWork = 25 * time.Millisecond

	// diskPatience is how long a step waits for the disk to be idle. Otherwise the guest's processors wait for that.
	diskPatience = 100 * time.Millisecond
)

// A catchUp is used by the loop while the monitor is not busy, and under the emulator's asking.
type catchUp struct {
	dial    func() *dial // nil if the clocks cannot be set, and must run on
	stepAt  clock.Time
	threads map[int]thread // at the last step
	seen    clock.Time     // when keepTime was last called
	leapt   bool           // the clocks may have, since the guest was last reminded
}

func newCatchUp(s spec, pid int) catchUp {
	if s.underKVM() { // under KVM the kernel keeps the cycle counter, and the other clocks must agree with that
		return catchUp{dial: func() *dial { return nil }}
	}
	open := sync.OnceValue(func() *dial { return openDial(pid) })
	go open() // so that no turn need wait for it
	return catchUp{dial: open}
}

// keepTime does what is due for a machine that may run, and returns how long to wait before the next call.
func (v *supervisor) keepTime(p process.Permit) time.Duration {
	c, left := &v.catchUp, p.Until.Sub(p.Now)-restAhead
	if v.qemu.busy() {
		return stepGap
	}
	v.remind(p.Now)
	idle := v.disk.traffic.inFlight.Load() == 0 || p.Now >= c.stepAt.Add(diskPatience)
	switch {
	case left > 0 && v.time.lost < leastLoss || c.dial() == nil:
		return pollAlone
	case left <= 0:
		v.whileStopped(v.rest)
	case p.Now >= c.stepAt && idle && !v.users.screen.UsedWithin(keysFor) && c.guestHasRun(v.qemu.cmd.Process.Pid):
		v.whileStopped(v.step)
	}
	return stepGap
}

func (c *catchUp) guestHasRun(pid int) bool {
	for id, t := range threadsOf(pid) {
		if t.runnable && t.worked-c.threads[id].worked < stepWork {
			return false
		}
	}
	return true
}

// whileStopped does not wait, since QEMU may be waiting for its disk. The screen's input does, which a stopped machine would drop.
func (v *supervisor) whileStopped(do func()) {
	v.users.screen.Settle()
	v.users.deaf.Store(true)
	v.qemu.aside(func() {
		began := clock.Now()
		if v.qemu.monitor.Execute("stop", nil, nil) == nil { // it fails only as QEMU ends
			v.time.stop(began)
			v.vitals.missed.Store(0)
			do()
			_ = v.qemu.resume() // or the next check of its vitals finds why not
			v.time.start(clock.Now())
		}
		v.catchUp.stepAt = clock.Now().Add(min(max(stepGap, 3*clock.Now().Sub(began)), diskPatience))
		v.users.deaf.Store(false)
	})
}

// rest returns once the lease has been renewed.
func (v *supervisor) rest() {
	for p := v.control.Permit(); p.Until.Sub(p.Now) <= restAhead; p = v.control.Permit() {
		time.Sleep(fenceEvery)
	}
}

// step puts the clocks forward. After a failure, only moves do.
func (v *supervisor) step() {
	c, d := &v.catchUp, v.catchUp.dial()
	var err error
	if !v.qemu.paused() {
		v.time.lost = 0 // until its next loss
		return
	}
	if !d.found() {
		if err = v.qemu.save(&v.reserve.devices, v.flash); err == nil {
			saved, _ := clocksIn(v.reserve.devices.skeleton[:v.reserve.devices.length])
			err = d.find(saved)
		}
	}
	if err == nil {
		err = d.turn(func(now clocks) clocks { return v.time.forward(now, clock.Now()) })
	}
	if c.threads = threadsOf(v.qemu.cmd.Process.Pid); err != nil {
		c.dial = func() *dial { return nil }
	}
}

// paused reports whether a stop has stopped the machine's clocks. It succeeds too on one that has suspended itself, whose clocks may run on.
func (e *emulator) paused() bool {
	var machine struct{ Status string }
	return e.monitor.Execute("query-status", nil, &machine) == nil && machine.Status == "paused"
}
