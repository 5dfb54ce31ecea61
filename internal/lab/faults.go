package lab

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A schedule plays one phase's faults, one at a time.
type schedule struct {
	*run
	phase   *scenario.Phase
	start   clock.Time
	pending []*pendingFault
	moved   chan struct{} // closed when the phase's moves have ended
	over    chan struct{} // closed when its length has passed too
}

type pendingFault struct {
	*scenario.Fault
	due      clock.Time
	rng      *rand.Rand
	fraction float64 // of the way through its stage
	repeated bool
}

func (r *run) newSchedule(phase *scenario.Phase, repeat int, start clock.Time) *schedule {
	s := &schedule{run: r, phase: phase, start: start, moved: make(chan struct{}), over: make(chan struct{})}
	for i, f := range phase.Faults {
		rng := r.plan.Rand("fault", slices.Index(r.plan.Phases, phase), repeat, i)
		s.pending = append(s.pending, &pendingFault{Fault: f, due: start.Add(f.At), rng: rng, fraction: rng.Float64()})
	}
	s.dropCues()
	return s
}

func (s *schedule) dropCues() {
	for len(s.cues) > 0 {
		<-s.cues
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (s *schedule) play(ctx context.Context) error {
	moved, over := s.moved, s.over
	for {
		// Cues are made before their moves end, so any that are queued get their chance first.
		s.pending = slices.DeleteFunc(s.pending, func(f *pendingFault) bool {
			return f.NeedsMove() && closed(s.moved) && len(s.cues) == 0 || f.repeated && closed(s.over)
		})
		if len(s.pending) == 0 {
			return nil
		}
		if s.faults.unrepaired != nil {
			s.awaitRepair(ctx)
			s.dropCues()
			continue
		}
		slices.SortStableFunc(s.pending, func(a, b *pendingFault) int { return cmp.Compare(a.due, b.due) })
		var alarm <-chan time.Time
		timed := slices.IndexFunc(s.pending, func(f *pendingFault) bool { return !f.NeedsMove() })
		if timed >= 0 {
			alarm = time.After(s.pending[timed].due.Sub(s.now()))
		}

		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-moved:
			moved = nil
		case <-over:
			over = nil
		case c := <-s.cues:
			err = s.takeCue(ctx, c)
		case <-alarm:
			f := s.pending[timed]
			target, _ := aim(f.Fault, nil, f.rng)
			err = s.inject(ctx, f, target, s.now())
		}
		if err != nil {
			return err
		}
	}
}

// takeCue injects the first fault that the cue is good for, if there is one.
func (s *schedule) takeCue(ctx context.Context, c cue) error {
	for _, f := range s.pending {
		if at, ok := c.instant(f.Stage, f.fraction, s.now()); ok && f.NeedsMove() && f.due <= s.now() {
			if target, ok := aim(f.Fault, c.move, f.rng); ok {
				return s.inject(ctx, f, target, at)
			}
		}
	}
	return nil
}

// inject starts a fault at an instant, and returns when it has ended.
func (s *schedule) inject(ctx context.Context, f *pendingFault, target strike, at clock.Time) error {
	if err := s.sleepUntil(ctx, at); err != nil {
		return err
	}
	began := s.now()
	end, err := s.strike(target, s.phase.Name, s.start)
	if err != nil {
		return err
	}
	err = clock.Sleep(ctx, f.For)
	err = cmp.Or(err, end(err == nil))
	f.due, f.fraction, f.repeated = began.Add(f.Every), f.rng.Float64(), true
	s.pending = slices.DeleteFunc(s.pending, func(other *pendingFault) bool { return other == f && f.Every == 0 })
	return err
}

// snapshot keeps the old disks that a phase's rollbacks may need.
func (r *run) snapshot(phase *scenario.Phase) error {
	var nodes []cluster.Node
	for _, f := range slices.Concat(phase.Faults, phase.Events) {
		if f.Kind == scenario.Rollback && f.Role != "" {
			nodes = append(nodes, r.bed.Nodes("")...)
		} else if f.Kind == scenario.Rollback {
			nodes = append(nodes, f.Nodes...)
		}
	}
	return r.snapshotNodes(nodes)
}
