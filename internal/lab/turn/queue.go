// Package turn lets tests that judge time share a machine. Each waits in one queue, which admits it once the cores that it
// needs are not promised to others, and the machine really has idle cores. So a starved machine makes tests later, and does not fail them.
package turn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// step is the time between readings, and the least between admissions: a cluster's start is its busiest moment.
	step = 200 * time.Millisecond

	// A crowd is mostly our own, and goes as a test ends. A host that has stolen is likely to steal again.
	crowdMemory, theftMemory = time.Second, 5 * time.Second

	// An idle core shows no theft. So a host that has starved us must then deliver work for twice as long, up to longestTrial.
	// The work is that of the tests that still run, or else the queue's own.
	longestTrial = time.Minute
)

// A Need is what a test asks for.
type Need struct {
	Cores  float64       // kept for it while it runs. One that needs more than there are runs alone
	Length time.Duration // about. The longest go first, so that none is left to run by itself at the end
}

// Waits are the times for which the next test had its cores, and was held back all the same.
type Waits struct {
	Crowded, Starved time.Duration // for want of idle cores, and because the host withheld them
	GaveUp           bool          // they came to the queue's patience, and tests have since run whatever the cores did
}

// A Queue admits tests while Run runs. It is safe for concurrent use.
type Queue struct {
	cores    float64
	patience time.Duration

	mu       sync.Mutex // guards what follows
	waiting  []*ticket  // in order of admission. None overtakes the first, or one that needs many cores would never run
	running  []*ticket
	readings []Reading
	waits    Waits
	trial    time.Duration // for how much longer the host must keep trialShare of the cores busy
}

type ticket struct {
	Need
	admitted chan struct{}
}

// NewQueue returns a queue for so many cores, whose Waits add up to patience at most.
func NewQueue(cores int, patience time.Duration) *Queue {
	return &Queue{cores: float64(cores), patience: patience}
}

// Take waits for a turn, which lasts until end is called. It fails only if ctx ends first.
func (q *Queue) Take(ctx context.Context, need Need) (end func(), err error) {
	need.Cores = min(need.Cores, q.cores)
	t := &ticket{need, make(chan struct{})}
	q.mu.Lock()
	q.waiting = append(q.waiting, t)
	slices.SortStableFunc(q.waiting, func(a, b *ticket) int { return cmp.Compare(b.Length, a.Length) })
	q.mu.Unlock()

	end = func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		same := func(other *ticket) bool { return other == t }
		q.waiting, q.running = slices.DeleteFunc(q.waiting, same), slices.DeleteFunc(q.running, same)
	}
	select {
	case <-t.admitted:
		return end, nil
	case <-ctx.Done():
		end()
		return nil, context.Cause(ctx)
	}
}

// Run watches the cores, and admits tests. Outside tests, read is Read and work is Work. It returns when ctx ends or read fails.
func (q *Queue) Run(ctx context.Context, read func() (Reading, error), work func(time.Duration)) error {
	for {
		now, err := read()
		if err != nil {
			return err
		}
		next := time.After(step)
		if q.advance(now); q.needsWork() {
			work(step)
		}
		select {
		case <-next:
		case <-ctx.Done():
			return nil
		}
	}
}

func (q *Queue) advance(now Reading) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.readings = append(q.readings, now)
	if now.At.Sub(q.readings[0].At) < crowdMemory {
		return
	}
	if last := q.readings[len(q.readings)-2]; q.lately(theftMemory).starved() {
		q.trial = min(q.trial+2*now.At.Sub(last.At), longestTrial)
	} else {
		q.trial -= min(q.trial, time.Duration((now.Busy-last.Busy)/(trialShare*q.cores)*float64(time.Second)))
	}
	if len(q.waiting) == 0 {
		return
	}
	next, free := q.waiting[0], q.cores
	for _, t := range q.running {
		free -= t.Cores
	}
	if next.Cores <= free && !q.holdsBack(now) {
		q.waiting, q.running = q.waiting[1:], append(q.running, next)
		close(next.admitted)
	}
}

// needsWork reports whether the host is on trial with nothing to deliver. The queue's own work would slow a test, so it runs beside none.
func (q *Queue) needsWork() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.trial > 0 && len(q.waiting) > 0 && len(q.running) == 0
}

// lately returns the cores' use up to the last reading. The caller holds mu.
func (q *Queue) lately(memory time.Duration) Use {
	now := q.readings[len(q.readings)-1]
	return between(q.readings[q.first(now.At.Add(-memory))], now)
}

// holdsBack reports whether the next test must wait for the machine, and counts the wait.
func (q *Queue) holdsBack(now Reading) bool {
	var wait *time.Duration
	switch {
	case q.trial > 0:
		wait = &q.waits.Starved
	case q.lately(crowdMemory).crowded():
		wait = &q.waits.Crowded
	default:
		return false
	}
	if q.waits.Starved+q.waits.Crowded >= q.patience {
		q.waits.GaveUp = true
		return false
	}
	*wait += now.At.Sub(q.readings[len(q.readings)-2].At)
	return true
}

// first returns the index of the last reading that is no later than at, or 0. The caller holds mu.
func (q *Queue) first(at time.Time) int {
	i, exact := slices.BinarySearchFunc(q.readings, at, func(r Reading, at time.Time) int { return r.At.Compare(at) })
	if exact {
		return i
	}
	return max(i-1, 0)
}

// Waits returns those so far.
func (q *Queue) Waits() Waits {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waits
}

// Weather returns what the cores went through between two times.
func (q *Queue) Weather(from, to time.Time) Weather {
	q.mu.Lock()
	defer q.mu.Unlock()
	return weatherOf(q.readings[q.first(from):min(q.first(to)+2, len(q.readings))])
}
