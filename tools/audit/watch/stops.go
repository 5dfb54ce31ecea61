package watch

import (
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// A desktop is what the processes with one name were seen to do.
type desktop struct {
	*Watcher
	history.Desktop
	chores chan func()         // done in order, so that the sampler never waits for one
	trails map[*process]*trail // belongs to the goroutine that looks
	looked history.Instant     // likewise

	mu        sync.Mutex // guards the rest
	processes []*process
	last      *process // the latest to run
	epoch     uint64
	seen      history.Instant // running
	stoppedAt history.Instant // zero while it runs
	command   uint32          // last's count of pauses and resumes at stoppedAt
	waiting   []string        // as in a Stop
	doubled   bool            // two are allowed to run
}

func (d *desktop) sample() {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := history.Now()
	var runner *process
	doubled := false
	for _, p := range d.processes {
		allowed := p.mayRun()
		if !allowed || d.isFrozen(p.node) {
			p.idle = before
		}
		if !allowed {
			continue
		}
		// The first could run both before and after the second was read.
		if runner != nil && runner.mayRun() {
			if doubled = true; !d.doubled {
				d.log.Add(history.Double{At: before, Desktop: d.Name, Nodes: [2]string{runner.node, p.node}})
			}
		}
		runner = p
	}
	d.doubled = doubled
	if runner == nil || d.isFrozen(runner.node) {
		d.stopped()
		return
	}
	if epoch := runner.page().epoch.Load(); runner != d.last || epoch != d.epoch || d.stoppedAt != 0 {
		d.ran(runner, epoch)
	}
	d.seen = before
}

// stopped begins a stop, also when the process has been resumed and paused again between two samples.
func (d *desktop) stopped() {
	if d.last == nil {
		return
	}
	if command := d.last.page().command.Load(); d.stoppedAt == 0 || command >= d.command+2 {
		d.stoppedAt, d.command, d.waiting = history.Now(), command, nil
		for _, p := range d.processes {
			if p.arriving && p.page().command.Load() == 0 && p.alive() {
				d.waiting = append(d.waiting, p.node)
			}
		}
	}
}

// ran ends a stop.
func (d *desktop) ran(p *process, epoch uint64) {
	if old := d.last; old != nil {
		s := d.openStop()
		s.To, s.Came, s.Epoch, s.NewProcess, s.Found = max(p.idle, s.From), p.node, epoch, p != old, p.found
		s.Booted = s.NewProcess && !p.arriving
		d.chores <- func() {
			if s.NewProcess {
				d.compare(old, p, &s)
			}
			d.log.Add(s)
		}
	}
	d.last, d.epoch, d.stoppedAt = p, epoch, 0
	d.processes = slices.DeleteFunc(d.processes, func(other *process) bool {
		gone := other != p && !other.alive()
		if gone {
			d.chores <- other.close
		}
		return gone
	})
}

// openStop returns the stop so far. If no sample fell in it, it has no length.
func (d *desktop) openStop() history.Stop {
	s := history.Stop{Span: history.Since(d.stoppedAt), AtMost: history.Since(d.seen), Desktop: d.Name, Left: d.last.node, WasEpoch: d.epoch}
	if d.stoppedAt == 0 {
		s.From = s.To
	} else {
		s.Waiting = d.waiting
	}
	return s
}

// finish logs what is under way as the watching ends.
func (d *desktop) finish() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stoppedAt != 0 {
		s := d.openStop()
		d.chores <- func() { d.log.Add(s) }
	}
	for _, t := range d.trails {
		t.flush(d.log, history.Now())
	}
	for _, p := range d.processes {
		d.chores <- p.close
	}
	d.processes = nil
	close(d.chores)
}
