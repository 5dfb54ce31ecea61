package lab

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	mibPerSlot = 16

	// One desktop takes between these. However small it is, it makes and syncs files on three nodes, which keeps two cores busy.
	leastSlots = 2 * slotsPerCore
	mostSlots  = 16
)

// A desktop is what the lab knows of one, all of it from the desktop's own reports and its user's.
type desktop struct {
	*scenario.Desktop
	base   base
	waking scenario.HourlyChurn // after a long sleep
	user   *user                // nil if it has none

	mu       sync.Mutex    // guards what follows, and the desktop's moves
	changed  chan struct{} // closed and replaced by announce
	history  *check.History
	deaf     bool       // the run has ended, and later events don't count
	later    bool       // it has yet to be made, some time after the world
	removed  clock.Time // when its history ended, if that was before the run did
	ready    bool
	seated   bool         // its user is at a desk
	fine     bool         // its heartbeat
	site     cluster.Site // where it last ran
	previous cluster.Site // where it came there from
	paused   clock.Time   // zero unless it is paused
	latest   probe.Event  // that had Progress
	moves    []*move
	open     []*move // requested, and not yet concluded
	beds     []bedside
}

// newDesktop returns one that is to be made at a site, and that has a user if connected is true and it can serve one.
func newDesktop(planned *scenario.Desktop, b base, site cluster.Site, connected bool) *desktop {
	d := &desktop{
		Desktop: planned, base: b, changed: make(chan struct{}),
		history: check.NewHistory(planned.Name, b.print), site: site, previous: site,
	}
	if connected && planned.Profile.MemoryBytes() >= workload.MinServing {
		d.user = newUser(site)
	}
	return d
}

func (d *desktop) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// announce wakes those who await a condition. The lock is held.
func (d *desktop) announce() {
	close(d.changed)
	d.changed = make(chan struct{})
}

func (d *desktop) stateMiB() float64 { return d.Profile.MemoryMiB + d.Profile.OverlayMiB }

// slots is the share of the machine that the desktop takes to churn or read back.
func (d *desktop) slots() int64 {
	return min(max(1+int64(d.stateMiB()/mibPerSlot), leastSlots), mostSlots)
}

// patience is how long such a job may take.
func (d *desktop) patience() time.Duration {
	const slowestMiBS = 8
	return time.Minute + time.Duration(d.stateMiB()/slowestMiBS)*time.Second
}

func (d *desktop) where() cluster.Site {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.site
}

// await waits for a condition, which it tests with the lock held.
func (d *desktop) await(ctx context.Context, condition func() bool) error {
	for {
		d.mu.Lock()
		met, changed := condition(), d.changed
		d.mu.Unlock()
		if met {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

var loggedEvents = map[probe.Kind]string{
	probe.Started: "started", probe.Stopped: "stopped", probe.Ready: "ready",
	probe.Departed: "hashed what left", probe.Arrived: "hashed what came", probe.Gone: "gone",
}

// hear takes one event from the observer.
func (r *run) hear(p probe.Process, e probe.Event) {
	d := r.byID[p.Desktop]
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.deaf {
		return
	}
	d.history.Add(p, e)
	fine := d.fine
	switch e.Kind {
	case probe.Ready:
		d.ready = true
	case probe.Started, probe.Stopped, probe.Beat:
		if e.At >= d.latest.At {
			r.catchUp(d, e)
			d.advance(p.Node.Site(), e)
			r.tuneHeartbeat(d)
		}
	}
	if what := loggedEvents[e.Kind]; what != "" {
		for _, m := range d.open {
			r.offer(m)
		}
		d.announce()
		r.log.Info(what, "desktop", d.Name, "id", d.ID, "node", p.Node, "epoch", e.Epoch, "at", r.when(e.At),
			"steps", e.Progress.Steps, "booted", e.Booted, "fine", fine, "lease_expired", e.LeaseExpired, "error", e.Digest.Err)
	}
}

// advance takes the newest sign of the desktop's running.
func (d *desktop) advance(site cluster.Site, e probe.Event) {
	was := d.latest
	d.latest, d.paused = e, 0
	if e.Kind == probe.Stopped && !e.LeaseExpired {
		d.paused = e.At
	}
	for _, m := range d.open {
		if m.landed != 0 {
			continue
		}
		if was.At >= m.due && e.Kind != probe.Started && e.Epoch == was.Epoch {
			m.scheduled += e.Progress.Scheduled - was.Progress.Scheduled
			m.done += e.Progress.Done - was.Progress.Done
		}
		if (site != d.site || d.asleepFor(was, e) > 0) && site == m.to && e.At >= m.due {
			m.landed, m.asleep = e.At, d.history.JustWoke()
		}
		m.noteOutput(e.At)
	}
	if site != d.site {
		d.previous, d.site = d.site, site
	}
}

// stopListening closes every desktop's history, so that taking the cluster down is no part of it.
func (r *run) stopListening() clock.Time {
	end := r.now()
	for _, d := range r.desktops {
		d.mu.Lock()
		d.deaf = true
		d.mu.Unlock()
	}
	return end
}
