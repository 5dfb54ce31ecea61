package session

import (
	"sync"
	"time"
)

// echoes times the answers to an unbroken run of sprints. It is safe for concurrent use.
type echoes struct {
	mu      sync.Mutex
	awaited []echo // oldest first
	last    time.Duration
	heard   bool
	waiter  chan struct{} // closed once heard is set; nil if nobody waits for that
}

type echo struct {
	seq    uint64
	due    time.Time // of its answer, if the path had no length and no queue
	resend func()    // nil if it cannot be lost
}

func (e *echoes) expect(next echo) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.awaited = append(e.awaited, next)
}

// resender returns the function that sends an unanswered step again, at most once, and otherwise nil.
func (e *echoes) resender(seq uint64) (resend func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i := range e.awaited {
		if a := &e.awaited[i]; a.seq == seq {
			resend, a.resend = a.resend, nil
		}
	}
	return resend
}

// hear takes the news that all steps up to seq have been applied.
func (e *echoes) hear(seq uint64, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; len(e.awaited) > 0 && e.awaited[0].seq <= seq; e.awaited = e.awaited[1:] {
		e.last, e.heard = now.Sub(e.awaited[0].due), true
	}
	e.wake()
}

// first returns a channel that is closed once any sprint of the run has been answered.
func (e *echoes) first() <-chan struct{} {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waiter == nil {
		e.waiter = make(chan struct{})
	}
	defer e.wake()
	return e.waiter
}

func (e *echoes) wake() {
	if e.heard && e.waiter != nil {
		close(e.waiter)
		e.waiter = nil
	}
}

// trip returns the latest round trip, or the wait for an answer that is later still. It also reports
// whether any sprint has been answered, which shows that all that went before the run has been applied.
func (e *echoes) trip(now time.Time) (_ time.Duration, heard bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.awaited) == 0 {
		return e.last, e.heard
	}
	return max(e.last, now.Sub(e.awaited[0].due)), e.heard
}

// forget ends the run.
func (e *echoes) forget() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.awaited, e.last, e.heard = nil, 0, false
}
