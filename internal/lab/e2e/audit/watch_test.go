//go:build external

package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A process is a stand-in, with its control page mapped for reading.
type process struct {
	pidfd   int
	node    cluster.Node
	control []byte
	memory  *os.File // not mapped, since that would fill its holes
	found   time.Time
	idle    time.Time // it was last known not to run
}

// controlPage is the start of the page that a stand-in obeys.
type controlPage struct {
	until            atomic.Int64
	epoch            atomic.Uint64
	command, retired atomic.Uint32
}

func (p *process) page() *controlPage { return (*controlPage)(unsafe.Pointer(&p.control[0])) }

func (p *process) alive() bool {
	fds := []unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(fds, 0); err == nil {
			return fds[0].Revents == 0
		}
	}
}

func (p *process) mayRun() bool {
	c := p.page()
	return c.command.Load()%2 == 1 && c.retired.Load() == 0 && c.epoch.Load() != 0 && int64(clock.Now()) < c.until.Load() && p.alive()
}

func (p *process) close() {
	unix.Close(p.pidfd)
	_, _ = unix.Munmap(p.control), p.memory.Close() // either may be nil
}

// attach returns nil unless pid is a stand-in that has made both its regions.
func attach(pid int) (p *process, desktop string) {
	environment, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/environ")) // empty once it has ended
	var spec struct{ Config struct{ Desktop string } }
	var node string
	for entry := range strings.SplitSeq(string(environment), "\x00") {
		switch key, value, _ := strings.Cut(entry, "="); key {
		case "DRIFTDESK_NODE":
			node = value
		case "DRIFTDESK_STANDIN":
			_ = json.Unmarshal([]byte(value), &spec) // it then names no desktop
		}
	}
	if spec.Config.Desktop == "" {
		return nil, ""
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, ""
	}
	p = &process{pidfd: pidfd, node: cluster.Node(node), found: time.Now()}
	descriptors, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/fd/*"))
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:") {
			p.openRegion(path)
		}
	}
	if p.control == nil || p.memory == nil {
		p.close()
		return nil, ""
	}
	return p, spec.Config.Desktop
}

func (p *process) openRegion(path string) {
	f, err := os.Open(path)
	if err != nil {
		return
	}
	switch info, err := f.Stat(); {
	case err != nil:
	case info.Size() > block && p.memory == nil:
		p.memory = f
		return
	case info.Size() == block && p.control == nil:
		p.control, _ = unix.Mmap(int(f.Fd()), 0, block, unix.PROT_READ, unix.MAP_SHARED)
	}
	f.Close()
}

// descendants leaves out the known ones, which have no children.
func descendants(pid int, known map[int]bool) (all []int) {
	threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
	for _, thread := range threads {
		text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/task/", thread.Name(), "/children"))
		for field := range strings.FieldsSeq(string(text)) {
			if child, _ := strconv.Atoi(field); !known[child] {
				all = append(append(all, child), descendants(child, known)...)
			}
		}
	}
	return all
}

// A stop lasted at least from began to ended: it was seen at both.
type stop struct {
	began, ended time.Time
	after        time.Time     // the last sighting of the run before
	atMost       time.Duration // from then to the first of the next
	from, to     cluster.Node
	epoch        uint64    // in which it ran again
	found        time.Time // the process that ran next
	rebooted     bool      // set by a chore
}

func (s stop) length() time.Duration { return s.ended.Sub(s.began) }

func (s stop) String() string {
	return fmt.Sprintf("%v to %v from %s, %s to %s in epoch %d, rebooted=%t",
		s.length().Round(time.Millisecond), s.atMost.Round(time.Millisecond), stamp(s.began), s.from, s.to, s.epoch, s.rebooted)
}

// A life is what the processes of one desktop were seen to do.
type life struct {
	mu        sync.Mutex // guards the rest
	processes []*process
	first     cluster.Node // to run it
	last      *process     // the latest to run
	epoch     uint64
	seen      time.Time // running
	open      stop      // zero while it runs
	command   uint32    // last's count of pauses and resumes when open began
	doubled   bool      // it has had two runners
	stops     []*stop
}

// where returns the node that last ran the desktop, and whether it still does.
func (l *life) where() (cluster.Node, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.last == nil {
		return "", false
	}
	return l.last.node, l.open.began.IsZero()
}

// discover finds the stand-ins among this process's descendants.
func (a *audit) discover(ctx context.Context) {
	known := map[int]bool{}
	var previous, began time.Time
	for rest(ctx, 20*time.Millisecond) {
		previous, began = began, time.Now()
		maps.DeleteFunc(known, func(pid int, _ bool) bool { return unix.Kill(pid, 0) != nil }) // its ID may be used again
		for _, pid := range descendants(os.Getpid(), known) {
			if p, name := attach(pid); p != nil {
				known[pid], p.idle = true, previous // one that is found late may be running already
				d := a.desktops[name]
				d.mu.Lock()
				d.processes = append(d.processes, p)
				d.mu.Unlock()
			}
		}
	}
}

func (a *audit) watch(ctx context.Context) {
	for rest(ctx, 2*time.Millisecond) {
		for _, d := range a.desktops {
			d.sample()
		}
	}
	for _, d := range a.desktops {
		close(d.chores)
	}
}

func (d *desktop) sample() {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := time.Now()
	var runner *process
	for _, p := range d.processes {
		if !p.mayRun() || d.frozen.Load() == p.node {
			p.idle = before
		}
		if !p.mayRun() {
			continue
		}
		// The first could run both before and after the second was read.
		if runner != nil && runner.mayRun() && !d.doubled {
			d.doubled = true
			d.broken("one runner", "%s may run on %s and on %s", d.name, runner.node, p.node)
		}
		runner = p
	}
	if runner == nil || d.frozen.Load() == runner.node {
		d.stopped()
		return
	}
	if epoch := runner.page().epoch.Load(); runner != d.last || epoch != d.epoch || !d.open.began.IsZero() {
		d.ran(runner, epoch)
	}
	d.seen = before
}

// stopped begins a stop, also when the process has been resumed and paused again between two samples.
func (d *desktop) stopped() {
	if d.last == nil {
		return
	}
	command := d.last.page().command.Load()
	if !d.open.began.IsZero() && command >= d.command+2 {
		d.note("run between two samples", "%s", d.name)
		d.open = stop{}
	}
	if d.open.began.IsZero() {
		d.open.began, d.command = time.Now(), command
	}
}

// ran ends a stop.
func (d *desktop) ran(p *process, epoch uint64) {
	if d.last == nil {
		d.first = p.node
	} else {
		s, old := new(d.open), d.last
		if s.began.IsZero() {
			s.began = time.Now()
		}
		if s.ended, s.atMost = p.idle, time.Since(d.seen); s.ended.Before(s.began) {
			d.note("stop not timed", "%s", d.name)
			s.ended = s.began
		}
		s.from, s.to, s.epoch, s.after, s.found = old.node, p.node, epoch, d.seen, p.found
		if epoch < d.epoch || epoch == d.epoch && p != d.last {
			d.broken("epochs rise", "%s ran in epoch %d, and then after %v", d.name, d.epoch, s)
		}
		d.chores <- func() {
			if p != old {
				d.compare(old, p, s)
			}
			d.note("stop", "%s: %v", d.name, s)
		}
		d.stops = append(d.stops, s)
	}
	d.last, d.epoch, d.open = p, epoch, stop{}
	d.processes = slices.DeleteFunc(d.processes, func(other *process) bool {
		gone := other != p && !other.alive()
		if gone {
			d.chores <- other.close
		}
		return gone
	})
}
