package e2e

import (
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// A heal ends a fault. Calling it again does nothing, and the end of the test calls it.
type heal func()

// A nodeFault is one of a cluster's, such as w.Kill.
type nodeFault func(cluster.Node) (testbed.Undo, error)

// hit begins a fault on each of the nodes. It may be called from any goroutine.
func (w *world) hit(begin nodeFault, nodes ...cluster.Node) heal {
	heals := make([]heal, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() {
			heals[i] = w.strike(check.Fault{Node: node}, func() (testbed.Undo, error) { return begin(node) })
		})
	}
	all.Wait()
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// strike begins a fault, and tells the checker what it may excuse.
func (w *world) strike(fault check.Fault, begin func() (testbed.Undo, error)) heal {
	fault.Start, fault.End = clock.Now(), math.MaxInt64/2
	w.mu.Lock()
	i := len(w.faults)
	w.faults = append(w.faults, fault)
	w.mu.Unlock()
	undo, err := begin()
	if !assert.NoError(w.t, err) {
		return func() {}
	}
	end := sync.OnceFunc(func() {
		if w.t.Context().Err() != nil {
			w.mu.Lock()
			w.leftDown = append(w.leftDown, fault.Node)
			w.mu.Unlock()
		}
		assert.NoError(w.t, undo())
		w.mu.Lock()
		defer w.mu.Unlock()
		w.faults[i].End = clock.Now()
	})
	w.t.Cleanup(end)
	return end
}

// after lets a fault last. How long it does is part of the test, not a wait for something to happen.
func (end heal) after(length time.Duration) {
	<-time.After(length)
	end()
}

// others returns the rest of a node's site.
func (w *world) others(node cluster.Node) []cluster.Node {
	return slices.DeleteFunc(w.Nodes(node.Site()), func(n cluster.Node) bool { return n == node })
}

// retire removes a node, and waits for its daemon to exit.
func (w *world) retire(node cluster.Node) {
	require.Contains(w.t, w.must("node", "remove", string(node), "--yes"), "has been removed")
	w.eventually(func(c *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.Error(c, w.exits[node])
		delete(w.exits, node)
	})
}

// alarm waits until "driftdesk status" shows one.
func (w *world) alarm(site cluster.Site, pattern string) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "ALARM .*"+pattern, w.on(desk).run("status", "--site", string(site)).stdout)
	})
}

// stall waits until "driftdesk desktop show" lists one.
func (d *desktop) stall(pattern string) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		_, stalls, _ := strings.Cut(d.on(desk).run("desktop", "show", d.name).stdout, "STALL")
		assert.Regexp(c, pattern, stalls)
	})
}

// trap calls spring, once, at the desktop's first step of that name, and the channel is closed when it has returned.
// The last messages of an earlier attempt do not spring it. Every step also goes to the given hook, unless that is nil.
func (d *desktop) trap(name string, hook func(step) order, spring func(step)) <-chan struct{} {
	sprung, first := make(chan struct{}), make(chan struct{}, 1)
	first <- struct{}{}
	d.mu.Lock()
	earlier := d.attempt
	d.mu.Unlock()
	d.onStep(func(s step) (o order) {
		if hook != nil {
			o = hook(s)
		}
		if s.Name == name && (s.Epoch == 0 || s.Epoch > earlier) {
			select {
			case <-first:
				defer close(sprung)
				spring(s)
			default:
			}
		}
		return o
	})
	d.t.Cleanup(func() { d.onStep(nil) })
	return sprung
}

func (w *world) sprung(trap <-chan struct{}) {
	w.t.Helper()
	select {
	case <-trap:
	case <-w.soon().Done():
		w.t.Fatal("the cutover never came to the step")
	}
}

// newName is for a desktop on a cluster that tests share.
func newName() string { return "d" + strings.ToLower(rand.Text()[:8]) }

// arrivalSteps are those of a cutover that succeeds, in order.
var arrivalSteps = append([]string{"check"}, stepsOf("Prepare", "Prepared", "Seal", "Sealed", "Ready", "Release", "Open", "Opened", "Verdict", "Closed")...)

func stepsOf(messages ...string) (steps []string) {
	for _, m := range messages {
		steps = append(steps, "send "+m, "received "+m)
	}
	return steps
}
