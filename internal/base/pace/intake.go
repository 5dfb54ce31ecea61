package pace

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/queue"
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
	turn   *queue.Queue
	starts *rate.Limiter
	places *queue.Queue
}

// NewIntake returns one with no job under way.
func NewIntake() *Intake {
	return &Intake{pacer: &process, turn: queue.New(1, 0), starts: rate.NewLimiter(rate.Every(intakeEvery), 1), places: queue.New(intakePlaces, 0)}
}

func (p *pacer) cutWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.cut) < d
}

// Admit waits for a job's turn, which lasts until it calls end. It fails only if ctx ends.
func (in *Intake) Admit(ctx context.Context) (end func(), _ error) {
	next, err := in.turn.Enter(ctx, queue.Request{})
	if err != nil {
		return nil, err
	}
	defer next()
	// Timers that are due at once, in several goroutines of a synctest bubble, can crash the race detector.
	if delay := in.starts.Reserve().Delay(); delay > 0 && clock.Sleep(ctx, delay) != nil {
		return nil, context.Cause(ctx)
	}
	job := queue.Request{Stay: intakeWithin, Longer: func(stayed time.Duration) bool { return stayed < LongestIntake && in.pacer.cutWithin(intakeWithin/2) }}
	if in.pacer.allowed() < calmShare {
		job.Size = intakePlaces
	}
	return in.places.Enter(ctx, job)
}
