package pace

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Places make a crowd finish what it has begun before it begins more. Those who wait cost nothing, and go in the order that they came.
// Work that outlasts the patience gives its place up, since it most likely waits for something of its own.
type Places struct {
	room     *semaphore.Weighted
	patience time.Duration

	// keeps, unless it is nil, may give such work the same time again.
	keeps func(held time.Duration) bool
}

// NewPlaces returns so many places, all free.
func NewPlaces(count int64, patience time.Duration) *Places {
	return &Places{room: semaphore.NewWeighted(count), patience: patience}
}

// Take waits for some of the places. It fails only if ctx ends.
func (p *Places) Take(ctx context.Context, count int64) (leave func(), _ error) {
	if err := p.room.Acquire(ctx, count); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { p.room.Release(count) })
	var mu sync.Mutex // guards overdue
	mu.Lock()
	defer mu.Unlock()
	var overdue *time.Timer
	taken := time.Now()
	overdue = time.AfterFunc(p.patience, func() {
		mu.Lock()
		defer mu.Unlock()
		if p.keeps != nil && p.keeps(time.Since(taken)) {
			overdue.Reset(p.patience)
		} else {
			release()
		}
	})
	return func() {
		overdue.Stop()
		release()
	}, nil
}
