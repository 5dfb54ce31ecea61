package pace

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	intakePlaces = 8

	// Starts are this far apart, so that a signal can show the first few before the rest have begun.
	intakeEvery = 100 * time.Millisecond

	// A job that takes longer in a calm process most likely waits for something of its own, such as a silent site.
	intakeWithin = 5 * time.Second

	// LongestIntake is how long a job's turn can last while the process stays strained. Were this not far longer
	// than a job takes on a crowded disk, it would let work in faster than the disk ends it.
	LongestIntake = 6 * intakeWithin
)

// An Intake admits jobs that each make many syncs on several nodes, such as creates: a few at a time,
// and one at a time while the process is strained.
type Intake struct {
	pacer  *pacer
	turn   *semaphore.Weighted
	starts *rate.Limiter
	places *Places
}

// NewIntake returns one with no job under way.
func NewIntake() *Intake {
	in := &Intake{
		pacer: &process, turn: semaphore.NewWeighted(1),
		starts: rate.NewLimiter(rate.Every(intakeEvery), 1), places: NewPlaces(intakePlaces, intakeWithin),
	}
	in.places.keeps = func(held time.Duration) bool { return held < LongestIntake && in.pacer.cutWithin(intakeWithin/2) }
	return in
}

func (p *pacer) cutWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.cut) < d
}

// Admit waits for a job's turn, which lasts until it calls end. It fails only if ctx ends.
func (in *Intake) Admit(ctx context.Context) (end func(), _ error) {
	if err := in.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer in.turn.Release(1)
	// Timers that are due at once, in several goroutines of a synctest bubble, can crash the race detector.
	if delay := in.starts.Reserve().Delay(); delay > 0 && clock.Sleep(ctx, delay) != nil {
		return nil, context.Cause(ctx)
	}
	if in.pacer.allowed() < calmShare {
		return in.places.Take(ctx, intakePlaces)
	}
	return in.places.Take(ctx, 1)
}
