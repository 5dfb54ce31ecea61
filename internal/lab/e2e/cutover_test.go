//go:build external

package e2e

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// faultLength outlasts a lease, and the time after which the ledgers settle an attempt.
const faultLength = handoff.SettleAfter + 700*time.Millisecond

func (w *world) links() *network.Network {
	links, err := w.Network()
	require.NoError(w.t, err)
	return links
}

// parties are the nodes of one attempt.
type parties struct{ source, destination, peer cluster.Node }

// A cutoverFault is what is done, to whom.
type cutoverFault struct {
	name   string
	begin  func(*world, parties) heal
	lethal bool // the desktop may lose its memory
}

func nodeFaults() (faults []cutoverFault) {
	victims := map[string]func(parties) cluster.Node{
		"source":      func(p parties) cluster.Node { return p.source },
		"destination": func(p parties) cluster.Node { return p.destination },
		"peer":        func(p parties) cluster.Node { return p.peer },
	}
	kinds := map[string]func(*world) nodeFault{
		"kill":        func(w *world) nodeFault { return w.Kill },
		"kill-daemon": func(w *world) nodeFault { return w.KillDaemon },
		"pause":       func(w *world) nodeFault { return w.Pause },
		"cut":         func(w *world) nodeFault { return w.links().IsolateNode },
	}
	for role, victim := range victims {
		for name, kind := range kinds {
			begin := func(w *world, p parties) heal { return w.hit(kind(w), victim(p)) }
			faults = append(faults, cutoverFault{name + " " + role, begin, name == "kill" && role != "peer"})
		}
	}
	return faults
}

// A detour makes a desktop's first attempt fail, so that it comes to steps that success has not.
type detour struct {
	steps []string
	hook  func() func(step) order
	fault bool // with another, the freeze is not bounded
}

var detours = []detour{
	{steps: arrivalSteps, hook: func() func(step) order { return func(step) order { return order{} } }},
	{steps: stepsOf("Decline", "Inquiry", "Poll", "Vote"), hook: func() func(step) order { return spoiler(1) }},
	{steps: stepsOf("No"), fault: true, hook: lateOpen},
}

func TestAFaultAtEveryStepOfACutover(t *testing.T) {
	t.Parallel()
	// A node that is cut off again and again has its alarm held for longer each time, in the end for nearly as long as a test waits.
	const stepsPerCluster = 8
	for _, fault := range nodeFaults() {
		for _, way := range detours {
			for names := range slices.Chunk(way.steps, stepsPerCluster) {
				t.Run(fault.name+" from "+names[0], func(t *testing.T) {
					w := newWorld(t, shaped(100))
					for _, name := range names {
						w.each(name, func(w *world) { w.cutOver(name, way, fault) })
					}
				})
			}
		}
	}
}

// cutOver moves a new desktop through a fault that begins at the named step.
func (w *world) cutOver(name string, way detour, fault cutoverFault) {
	d := w.boot(newName(), blank())
	source, hook := d.host(), way.hook()
	var destination atomic.Value
	var end heal
	var striking sync.WaitGroup
	trap := d.trap(name, func(s step) order {
		if s.Name == "check" {
			destination.Store(s.Node)
		}
		return hook(s)
	}, func(s step) {
		p := parties{source: source, destination: destination.Load().(cluster.Node), peer: s.Node}
		if peers := w.others(p.destination); !slices.Contains(peers, p.peer) {
			p.peer = peers[0]
		}
		// A fault takes hold at once, but clearing up after it takes longer, and to hold the step for that would be a second fault.
		struck := make(chan struct{})
		striking.Go(func() {
			defer close(struck)
			end = fault.begin(w, p)
		})
		select {
		case <-struck:
		case <-time.After(20 * time.Millisecond):
		}
	})
	id := request(d, south)
	w.sprung(trap)
	striking.Wait()
	d.getPast()
	end()

	d.ends(id, arrived)
	d.writes()
	verdict := d.verdict()
	require.Empty(w.t, slices.DeleteFunc(verdict.Violations, func(v report.Violation) bool { return way.fault && v.Promise == check.Freeze }))
	require.Equal(w.t, south, d.host().Site())
	if !fault.lethal {
		require.Zero(w.t, d.reboots(), "reboots")
	}
	for _, outage := range verdict.Outages {
		w.eventually(func(c *assert.CollectT) {
			assert.NotEmpty(c, d.show().GetStalls(), "no operator can see the outage %+v", outage)
		})
	}
}

// getPast waits until the desktop is writing at south in spite of a fault, or until faultLength has passed.
func (d *desktop) getPast() {
	began, enough := time.Now(), 0
	d.await("outlast the fault", func() bool {
		if enough == 0 && d.starts[len(d.starts)-1].node.Site() == south {
			enough = d.acked + 10
		}
		return enough != 0 && d.acked >= enough || time.Since(began) > faultLength
	})
}

func TestSilentDropsAndOneWayCutsAtEachStage(t *testing.T) {
	t.Parallel()
	cut := func(name string, severed []cluster.Site, begin func(*network.Network) (testbed.Undo, error)) cutoverFault {
		return cutoverFault{name: name, begin: func(w *world, _ parties) heal {
			return w.strike(check.Fault{Severed: severed}, func() (testbed.Undo, error) { return begin(w.links()) })
		}}
	}
	for _, fault := range []cutoverFault{
		cut("both ways", nil, func(n *network.Network) (testbed.Undo, error) { return n.Cut(north, south) }),
		cut("forwards", nil, func(n *network.Network) (testbed.Undo, error) { return n.CutOneWay(north, south) }),
		cut("backwards", nil, func(n *network.Network) (testbed.Undo, error) { return n.CutOneWay(south, north) }),
		cut("every path", []cluster.Site{north, south}, func(n *network.Network) (testbed.Undo, error) { return n.IsolateSite(south) }),
	} {
		t.Run(fault.name, func(t *testing.T) {
			w := newWorld(t, shaped(100))
			for _, name := range []string{"check", "send Prepare", "received Prepared", "send Ready", "send Release", "send Open", "send Verdict"} {
				w.each(name, func(w *world) { w.cutOver(name, detours[0], fault) })
			}
			// NO is relayed too, so the freeze is bounded even though the destination is slow.
			w.each("send No", func(w *world) { w.cutOver("send No", detour{hook: detours[2].hook}, fault) })
		})
	}
}

func TestStopTheSourceThroughACutover(t *testing.T) {
	options := shaped(100)
	options.FailoverAfter = failoverAfter
	w := newWorld(t, options)
	for _, name := range []string{"send Prepare", "received Prepared", "received Ready", "received Release", "received Verdict"} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), light())
			source := d.host()
			var wake heal
			trap := d.trap(name, nil, func(step) { wake = w.hit(w.Pause, source) })
			id := request(d, south)
			w.sprung(trap)
			d.await("reach the destination without its source", func() bool { return d.starts[len(d.starts)-1].node.Site() == south })
			w.alarm(north, string(source)+" is silent, and its desktops and replicas go to other nodes")
			runs := len(d.runs())
			wake()
			w.whole()
			d.ends(id, arrived)
			d.judge()
			require.Len(w.t, d.runs(), runs, "the source ran again")
		})
	}
}

func TestBurstWritesAndCutTheRateJustAfterTheDecisionToPause(t *testing.T) {
	w := newWorld(t, shaped(100))
	calm := noisy(8, 3)
	d := w.boot("alice", calm)
	var restore heal
	trap := d.trap("received Prepared", nil, func(step) {
		restore = w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().SlowLink(north, 1) })
		assert.NoError(t, w.observer.SetProfile(d.name, noisy(8, 100)))
	})
	id := request(d, south)
	w.sprung(trap)
	restore.after(faultLength)
	require.NoError(t, w.observer.SetProfile(d.name, calm))
	d.ends(id, arrived)
	require.Empty(t, d.judge().Outages)
}

func TestPauseWithWritesInFlightAndCutThePowerJustAfterCutover(t *testing.T) {
	options := shaped(100)
	options.OwnDisks = true
	w := newWorld(t, options)
	for _, name := range []string{"received Opened", "send Verdict"} {
		w.each(name, func(w *world) {
			d := w.boot(newName(), writer())
			var restore heal
			trap := d.trap(name, nil, func(step) { restore = w.hit(w.PowerLoss, w.Nodes(south)...) })
			id := request(d, south)
			w.sprung(trap)
			restore()
			d.ends(id, arrived)
			d.writes()
			d.judge()
			require.Equal(w.t, south, d.host().Site())
			require.Equal(w.t, 1, d.reboots())
		})
	}
}

// writer nearly always has a disk write in flight.
func writer() workload.Profile {
	p := light()
	p.DiskWriteKiBS, p.OverlayMix = 2048, workload.Mix{Random: 100}
	return p
}

// lateOpen holds the destination up as it first sends OPEN, for three times as long as its peers wait.
// A peer that was itself late to hear RELEASE would still take that OPEN, so it also waits for a NO while the freeze may last.
func lateOpen() func(step) order {
	var once sync.Once
	refused, refuse := context.WithCancel(context.Background())
	return func(s step) order {
		switch s.Name {
		case "send No":
			refuse()
		case "send Open":
			once.Do(func() {
				freeze, cancel := context.WithTimeout(refused, handoff.MaxFreeze)
				defer cancel()
				<-time.After(3 * handoff.OpenDeadline)
				<-freeze.Done()
			})
		}
		return order{}
	}
}
