package standin

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

const (
	// fineInterval gives a heartbeat of 2 ms, with room for the time that it takes to wake.
	fineInterval = 1750 * time.Microsecond

	fineReports   = 20 * time.Millisecond
	coarseReports = time.Second

	// stall is how late a heartbeat must be to count as a gap.
	stall = 20 * time.Millisecond
)

// A pulse times the heartbeats of one run interval. Each turn of a running desktop is one.
type pulse struct {
	last, due clock.Time
	reported  clock.Time
}

// start begins a run interval.
func (d *desktop) start(p process.Permit) {
	before := d.work.Counters()
	d.running, d.epoch = true, p.Epoch
	d.pulse = pulse{last: p.Now, due: p.Now, reported: p.Now}
	d.work.SetEpoch(p.Epoch)
	d.reportProgress(probe.Event{Kind: probe.Started, At: p.Now, Booted: before.Steps == 0, From: before.Epoch})
}

func (d *desktop) beat(now clock.Time) {
	if now.Sub(d.pulse.due) >= stall {
		d.report(probe.Event{Kind: probe.Stalled, At: now, Epoch: d.epoch, Since: d.pulse.due})
	}
	every := coarseReports + d.orders.Hush
	if d.orders.Fine {
		every = fineReports
	}
	// Before Advance, so that work which has only just fallen due does not count as missed.
	if now.Sub(d.pulse.reported) >= every {
		d.pulse.reported = now
		d.reportProgress(probe.Event{Kind: probe.Beat, At: now})
	}
	d.work.Advance(now.Sub(d.pulse.last))
	d.pulse.last = now
}

// planBeat returns the wait until the next heartbeat.
func (d *desktop) planBeat(p process.Permit, busy bool) time.Duration {
	wait := min(untilMultiple(p.Now, d.work.Interval()), p.Until.Sub(p.Now), d.users.wait(p.Now))
	switch {
	case busy:
		wait = 0
	case d.orders.Fine:
		wait = min(wait, fineInterval)
	}
	d.pulse.due = p.Now.Add(wait)
	return wait
}

// untilMultiple makes the desktops that share a process take their turns together, since waking it costs more than a turn.
func untilMultiple(now clock.Time, interval time.Duration) time.Duration {
	return interval - now.Sub(processStart)%interval
}

var processStart = clock.Now()

// stop ends a run interval. The desktop ran until now, unless its lease ended sooner or it overslept.
func (d *desktop) stop(p process.Permit) {
	d.running = false
	at := p.Now
	if at.Sub(d.pulse.due) >= stall {
		at = d.pulse.due
	}
	at = max(min(at, p.Until), d.pulse.last)
	d.reportProgress(probe.Event{Kind: probe.Stopped, At: at, LeaseExpired: !p.Paused() && p.Now >= p.Until})
}

func (d *desktop) reportMilestones() {
	if !d.ready && d.work.Ready() {
		d.ready = true
		d.reportProgress(probe.Event{Kind: probe.Ready, At: d.pulse.last})
	}
	if job := d.work.Finished(); job != 0 {
		d.report(probe.Event{Kind: probe.Finished, At: d.pulse.last, Epoch: d.epoch, Job: job})
	}
}

func (d *desktop) reportProgress(e probe.Event) {
	c := d.work.Counters()
	e.Epoch, e.Progress = d.epoch, probe.Progress{Steps: c.Steps, Scheduled: c.Scheduled, Done: c.Done}
	d.report(e)
}

// report may be called from any goroutine.
func (d *desktop) report(e probe.Event) {
	if d.observer != nil {
		_ = d.observer.Report(e) // a desktop outlives its observer
	}
}
