// Package watch finds out from /proc what the processes of a cluster on this machine do. It believes no node.
//
// It reads each desktop's control page every 2 ms, to see which process is allowed to run. Apart from that, it
// looks every 25 ms at which processes really work. It sees only descendants of the calling process.
package watch

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const (
	discoverEvery = 20 * time.Millisecond
	sampleEvery   = 2 * time.Millisecond
	lookEvery     = 25 * time.Millisecond
)

// A Watcher follows some desktops, and every daemon. It is safe for concurrent use.
type Watcher struct {
	log      *history.Log
	desktops map[string]*desktop
	frozen   sync.Map // has the nodes that are paused
	daemons  sync.Map // from node to process ID
}

// New returns a watcher of the given desktops, which need not exist yet.
func New(log *history.Log, desktops []history.Desktop) *Watcher {
	w := &Watcher{log: log, desktops: map[string]*desktop{}}
	for _, d := range desktops {
		w.desktops[d.Name] = &desktop{Watcher: w, Desktop: d, chores: make(chan func(), 1000), trails: map[*process]*trail{}}
	}
	return w
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var loops, chores sync.WaitGroup
	every := func(interval time.Duration, step func(*desktop)) {
		for clock.Sleep(ctx, interval) == nil {
			for _, d := range w.desktops {
				step(d)
			}
		}
	}
	window := make([]byte, windowSize)
	loops.Go(func() { discover(ctx, processIDs, w.classify) })
	loops.Go(func() { w.sampleDaemons(ctx) })
	loops.Go(func() { every(sampleEvery, (*desktop).sample) })
	loops.Go(func() { every(lookEvery, func(d *desktop) { d.look(window) }) })
	for _, d := range w.desktops {
		chores.Go(func() {
			for chore := range d.chores {
				chore()
			}
		})
	}
	loops.Wait()
	for _, d := range w.desktops {
		d.finish()
	}
	chores.Wait()
}

// discover gives each new process of the machine a goroutine, since a read of one's files may wait long for its memory map.
func discover(ctx context.Context, list func() []int, classify func(pid int, idle history.Instant, left int) int) {
	var looks sync.WaitGroup
	defer looks.Wait()
	known := map[int]context.CancelFunc{}
	var previous, began history.Instant
	for clock.Sleep(ctx, discoverEvery) == nil {
		previous, began = began, history.Now()
		present := map[int]context.CancelFunc{}
		for _, pid := range list() {
			if present[pid] = known[pid]; present[pid] == nil {
				exists, gone := context.WithCancel(ctx)
				present[pid] = gone
				idle := previous
				looks.Go(func() { identify(exists, pid, idle, classify) })
			}
			delete(known, pid)
		}
		for _, gone := range known {
			gone()
		}
		known = present
	}
}

// identify looks at a process until it knows what that is, since it may have yet to exec or to make its regions.
func identify(ctx context.Context, pid int, idle history.Instant, classify func(int, history.Instant, int) int) {
	const execWithin = 10 // looks
	for left := execWithin; ; {
		began := history.Now()
		if left = classify(pid, idle, left); left == 0 || clock.Sleep(ctx, discoverEvery) != nil {
			return
		}
		idle = began
	}
}

// classify takes a daemon or a desktop's process, and returns how many more looks the process needs.
func (w *Watcher) classify(pid int, idle history.Instant, left int) int {
	switch command(pid) {
	case "standin", "qemu":
		if !isDescendant(pid) || command(parent(pid)) == "qemu" || w.adopt(pid, idle) { // QEMU looks like its supervisor until it has exec'd
			return 0
		}
		return left
	case "node":
		if isDescendant(pid) && command(parent(pid)) != "node" { // a daemon's child looks like it until it has exec'd
			w.daemons.Store(variable(pid, nodeName), pid)
			return 0
		}
	}
	return left - 1
}

// adopt reports whether a desktop's process needs no other look. It did not exist at idle, but may be running by now.
func (w *Watcher) adopt(pid int, idle history.Instant) bool {
	name := variable(pid, desktopName)
	d := w.desktops[name]
	if d == nil {
		return name != ""
	}
	p := attach(pid)
	if p == nil {
		return false
	}
	p.idle = idle
	d.mu.Lock()
	defer d.mu.Unlock()
	d.processes = append(d.processes, p)
	return true
}

// Freeze says that all of a node's processes are stopped by a signal, which their control pages do not show.
func (w *Watcher) Freeze(node string) (thaw func()) {
	w.frozen.Store(node, true)
	return func() { w.frozen.Delete(node) }
}

func (w *Watcher) isFrozen(node string) bool {
	_, frozen := w.frozen.Load(node)
	return frozen
}

// Where returns the node that last ran a desktop, and whether it still does.
func (w *Watcher) Where(name string) (node string, runs bool) {
	d := w.desktops[name]
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last == nil {
		return "", false
	}
	return d.last.node, d.stoppedAt == 0
}

// Nodes returns the nodes that have a process of a desktop, such as both ends of its move.
func (w *Watcher) Nodes(name string) (nodes []string) {
	d := w.desktops[name]
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.processes {
		nodes = append(nodes, p.node)
	}
	return nodes
}

// KillDesktops ends the processes of the watched desktops on a node.
func (w *Watcher) KillDesktops(node string) (err error) {
	for _, d := range w.desktops {
		d.mu.Lock()
		for _, p := range d.processes {
			if p.node != node {
				continue
			}
			if failure := unix.PidfdSendSignal(p.pidfd, unix.SIGKILL, nil, 0); !errors.Is(failure, unix.ESRCH) {
				err = errors.Join(err, failure)
			}
		}
		d.mu.Unlock()
	}
	return err
}
