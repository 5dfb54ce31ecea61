package lab

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A stretch is a phase or a calendar that is being played, as its events see it.
type stretch struct {
	*run
	name  string
	start clock.Time
	holds nodeHolds
}

// playEvents plays a phase's events. Those that are still in force end when over is closed.
func (r *run) playEvents(ctx context.Context, phase *scenario.Phase, repeat int, start clock.Time, over <-chan struct{}) error {
	s := &stretch{run: r, name: phase.Name, start: start}
	var all errgroup.Group
	for i, f := range phase.Events {
		e := &calendar.Event{Event: &scenario.Event{Fault: *f}, From: f.At, Until: f.At + f.For}
		e.Hit(r.plan.Scenario, f.Nodes[r.plan.Rand("event", slices.Index(r.plan.Phases, phase), repeat, i).IntN(len(f.Nodes))])
		all.Go(func() error { return s.playFailure(ctx, e, over) })
	}
	return all.Wait()
}

// playFailure has an event in force for its time, or until over is closed.
func (s *stretch) playFailure(ctx context.Context, e *calendar.Event, over <-chan struct{}) error {
	await := func(at time.Duration) bool {
		select {
		case <-time.After(s.start.Add(at).Sub(s.now())):
			return true
		case <-over:
		case <-ctx.Done():
		}
		return false
	}
	if !await(e.From) {
		return nil
	}
	fault := e.Fault
	if fault.Kind == scenario.PowerCut {
		fault.Kind = scenario.PowerLoss
	}
	fault.For = e.Until - e.From
	if len(e.HitNodes) == 0 {
		end, err := s.strike(strike{Fault: &fault, sites: e.HitSites}, s.name, s.start)
		if err != nil {
			return err
		}
		await(e.Until)
		return end(true)
	}
	var nodes errgroup.Group
	for _, node := range e.HitNodes {
		nodes.Go(func() error {
			target := strike{&fault, node, []cluster.Site{node.Site()}}
			if err := s.holds.change(s, node, func(all []strike) []strike { return append(all, target) }); err != nil {
				return err
			}
			await(e.Until)
			return s.holds.change(s, node, func(all []strike) []strike {
				return slices.DeleteFunc(all, func(other strike) bool { return other.Fault == &fault })
			})
		})
	}
	return nodes.Wait()
}

// nodeHolds settles events that overlap on a node. It can have one fault at a time, and has the gravest.
type nodeHolds struct{ byNode sync.Map }

type hold struct {
	mu      sync.Mutex
	all     []strike
	applied strike
	end     func(undo bool) error // of the one applied, if any
}

var byGravity = []scenario.Kind{
	scenario.SlowDisk, scenario.DiskFull, scenario.PauseDaemon, scenario.KillDaemon, scenario.IsolateNode, scenario.Pause,
	scenario.Kill, scenario.PowerLoss, scenario.Rollback, scenario.Wipe,
}

func (n *nodeHolds) change(s *stretch, node cluster.Node, edit func([]strike) []strike) (err error) {
	held, _ := n.byNode.LoadOrStore(node, new(hold))
	h := held.(*hold)
	h.mu.Lock()
	defer h.mu.Unlock()
	var gravest strike
	if h.all = edit(h.all); len(h.all) > 0 {
		gravest = slices.MaxFunc(h.all, func(a, b strike) int {
			return cmp.Compare(slices.Index(byGravity, a.Kind), slices.Index(byGravity, b.Kind))
		})
	}
	if gravest.Fault == h.applied.Fault {
		return nil
	}
	if h.end != nil {
		err = h.end(true)
	}
	if h.applied, h.end = gravest, nil; err == nil && gravest.Fault != nil {
		h.end, err = s.strike(gravest, s.name, s.start)
	}
	return err
}

// snapshotForEvents keeps the old disks that the calendar's rollbacks need.
func (s *stage) snapshotForEvents() error {
	var nodes []cluster.Node
	for _, e := range s.timeline.Events {
		if e.Kind == scenario.Rollback {
			nodes = append(nodes, e.HitNodes...)
		}
	}
	return s.snapshotNodes(nodes)
}
