package queue

import (
	"context"
	"sync"
	"time"
)

// A Queue is a Line for goroutines. Those who wait take no thread.
type Queue struct {
	mu   sync.Mutex
	line Line[chan struct{}]
}

// New returns a queue with so many places, and so many more that are reserved for Awaited work.
func New(places, reserved int64) *Queue {
	return &Queue{line: Line[chan struct{}]{Places: places, Reserved: reserved}}
}

// NewShared is New for a queue that Awaited work could keep full. Bulk work may have least places even then.
func NewShared(places, reserved, least int64) *Queue {
	return &Queue{line: Line[chan struct{}]{Places: places, Reserved: reserved, Least: least}}
}

// A Request says how some work waits. Its zero value is Awaited, takes one place, and waits and stays for as long as it needs.
type Request struct {
	Class Class
	Size  int64

	// Stay is how long it keeps its places at most. Work that takes longer most likely waits for something of its own.
	Stay time.Duration

	// Longer, unless it is nil, may give it the same time again.
	Longer func(stayed time.Duration) bool
}

// Enter waits for a turn, which lasts until leave is first called. It fails only if ctx ends first.
func (q *Queue) Enter(ctx context.Context, r Request) (leave func(), _ error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r.Size = max(r.Size, 1)
	q.mu.Lock()
	if q.line.Try(r.Class, r.Size) {
		q.mu.Unlock()
		return q.stay(r), nil
	}
	turn := make(chan struct{})
	q.line.Join(turn, r.Class, r.Size)
	q.mu.Unlock()

	select {
	case <-turn:
		return q.stay(r), nil
	case <-ctx.Done():
	}
	q.change(func() {
		if !q.line.Quit(turn) {
			q.line.Leave(r.Class, r.Size)
		}
	})
	return nil, context.Cause(ctx)
}

// Try is Enter for work that would not have to wait.
func (q *Queue) Try(r Request) (leave func(), ok bool) {
	r.Size = max(r.Size, 1)
	q.mu.Lock()
	ok = q.line.Try(r.Class, r.Size)
	if q.mu.Unlock(); !ok {
		return nil, false
	}
	return q.stay(r), true
}

func (q *Queue) change(edit func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	edit()
	for q.line.Due() {
		close(q.line.Next())
	}
}

func (q *Queue) stay(r Request) (leave func()) {
	size := r.Size // zero once it has left; mu guards it
	leave = func() {
		q.change(func() {
			q.line.Leave(r.Class, size)
			size = 0
		})
	}
	if r.Stay == 0 {
		return leave
	}
	return limitStay(r, leave)
}

func limitStay(r Request, leave func()) func() {
	var mu sync.Mutex // guards overdue
	mu.Lock()
	defer mu.Unlock()
	var overdue *time.Timer
	began := time.Now()
	overdue = time.AfterFunc(r.Stay, func() {
		mu.Lock()
		defer mu.Unlock()
		if r.Longer != nil && r.Longer(time.Since(began)) {
			overdue.Reset(r.Stay)
		} else {
			leave()
		}
	})
	return func() {
		overdue.Stop()
		leave()
	}
}
