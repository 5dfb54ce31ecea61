package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	maxInFlight = 3
	redial      = 50 * time.Millisecond
)

// A process is a guest.Control. It enforces its own lease, and reports all that it sees to its desktop.
type process struct {
	node    *node
	desktop *desktop
	created time.Duration

	// memory is zero until it boots or is given an image, and takes a new value whenever it runs.
	memory uint64

	epoch   cluster.Epoch
	lease   clock.Time
	resumed bool
	retired bool
	exited  bool
	doomed  bool // by a fault that its memory need not survive

	running  bool   // as of the last update
	trouble  string // that a script has it report
	thinking bool
	requests []*request
}

// A request reads the whole disk, or writes one block. It is sent again until it is answered.
type request struct {
	write *write
	began time.Duration
}

func (n *node) spawn(name string, spec ledger.Spec) *process {
	d := n.w.desktop(name, spec.ID)
	p := &process{node: n, desktop: d, created: n.w.now}
	n.guests, d.processes = append(n.guests, p), append(d.processes, p)
	return p
}

func (p *process) String() string {
	return fmt.Sprintf("%s in epoch %d on %s", p.desktop.name, p.epoch, p.node)
}

func (p *process) Config() guest.Config { return guest.Config{Desktop: p.desktop.name} }
func (p *process) Epoch() cluster.Epoch { return p.epoch }
func (p *process) LeaseEnd() clock.Time { return p.lease }
func (p *process) Paused() bool         { return !p.resumed }
func (p *process) Exited() bool         { return p.exited }
func (p *process) PoweredOff() bool     { return false }

// Passed is as for a real machine, where a script gives it.
func (p *process) Passed() int64 {
	if p.node.w.passed == nil {
		return 0
	}
	return p.node.w.passed()
}

func (p *process) Trouble() string        { return p.trouble }
func (p *process) Lease(until clock.Time) { p.change(func() { p.lease = until }) }
func (p *process) Pause()                 { p.change(func() { p.resumed = false }) }
func (p *process) Resume()                { p.change(func() { p.resumed = true }) }

func (p *process) SetEpoch(e cluster.Epoch) {
	if d := p.desktop; d.last == p && e > p.epoch { // no other has run since its pause
		d.epoch = e
	}
	p.epoch = e
}

func (p *process) Retire() {
	p.change(func() { p.retired = true })
	p.node.w.after(p.node.w.between(0, time.Second), p.Kill)
}

func (p *process) Kill() {
	if p.exited {
		return
	}
	p.change(func() { p.exited, p.requests = true, nil })
	n := p.node
	n.w.logf(n, "process ends: %v", p)
	n.guests = slices.DeleteFunc(n.guests, func(other *process) bool { return other == p })
	if d := n.daemon; d != nil {
		d.post(func() { d.agent.Poke(p.desktop.name) })
	}
}

func (p *process) crash() {
	p.doomed = true
	p.Kill()
}

// change notices a lease that has run out before it applies f, and then what f has done.
func (p *process) change(f func()) {
	p.update()
	f()
	p.update()
}

// update starts or stops the process. A lease is found to have ended only here, and the stop is dated back.
func (p *process) update() {
	n := p.node
	leased := n.clock() < p.lease
	run := leased && p.resumed && !p.retired && !p.exited && !n.frozen
	if run == p.running {
		return
	}
	switch p.running = run; {
	case run:
		p.desktop.started(p)
		n.checkMemory()
		p.think()
	case !leased && p.lease != 0:
		p.desktop.lapses++
		p.desktop.stopped(p, n.instant(p.lease))
	default:
		p.desktop.stopped(p, n.w.now)
	}
}

// still reports whether the process is paused with no request in flight.
func (p *process) still() bool { return !p.resumed && len(p.requests) == 0 }

func (p *process) think() {
	w := p.node.w
	if p.thinking || w.think == 0 {
		return
	}
	p.thinking = true
	w.after(w.between(0, w.think), func() {
		p.thinking = false
		if p.update(); p.running {
			p.desktop.touch(p)
			p.use()
			p.think()
		}
	})
}

// use makes a disk request. The first of a process reads, so that nothing lost is overwritten unseen.
func (p *process) use() {
	w, d := p.node.w, p.desktop
	block := w.rand.IntN(len(blocks))
	switch {
	case d.idle || len(p.requests) == maxInFlight || p.writing(block):
	case d.reader == p && w.chance(0.85):
		p.issue(&request{write: d.disk.begin(w, block)})
		d.noteDisk()
	case len(p.requests) == 0:
		p.issue(&request{})
	}
}

func (p *process) writing(block int) bool {
	return slices.ContainsFunc(p.requests, func(r *request) bool { return r.write != nil && r.write.block == block })
}

func (p *process) issue(r *request) {
	r.began, p.requests = p.node.w.now, append(p.requests, r)
	p.submit(p.node.daemon, r)
}

func (p *process) reconnect() {
	for _, r := range p.requests {
		p.submit(p.node.daemon, r)
	}
}

func (p *process) submit(d *daemon, r *request) {
	if d == nil || p.exited {
		return
	}
	done := func(err error) {
		if err != nil {
			d.later(redial, func() { p.submit(d, r) })
			return
		}
		p.requests = slices.DeleteFunc(p.requests, func(other *request) bool { return other == r })
		p.desktop.answered(p, r)
	}
	d.post(func() {
		if r.write != nil {
			d.agent.Write(p.desktop.name, p.epoch, []store.Block{r.write.content}, d.w.chance(0.25), done)
			return
		}
		d.agent.Readable(p.desktop.name, p.epoch, false, func(from *replica.Replica, err error) {
			if err == nil {
				var content []store.Block
				if content, err = read(from); err == nil {
					p.desktop.read(p, content)
				}
			}
			done(err)
		})
	})
}

// blocks are all of a disk that is used. They lie in several branches of its tree.
var blocks = []page.Number{0, 1, 2, 15, 16, 100, 255, 256, diskPages - 1}

// read returns the content of blocks. If one has rotted, it starts a repair and fails.
func read(r *replica.Replica) ([]store.Block, error) {
	content, err := r.Store().Get(blocks)
	if rot, ok := errors.AsType[*store.RotError](err); ok {
		r.Repair(rot, func(error) {})
	}
	return content, err
}
