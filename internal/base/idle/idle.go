// Package idle keeps large values between uses.
package idle

import (
	"sync"
	"weak"
)

// A Pool keeps idle values until the collector has run twice. It never holds more than were once in use
// at the same time. A sync.Pool alone hides one on each processor, and an encoder takes up to 90 MB.
type Pool[T any] struct {
	mu    sync.Mutex
	idle  []weak.Pointer[T]
	alive sync.Pool // never read
}

// Get returns the value that was used last, or nil.
func (p *Pool[T]) Get() (value *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for value == nil && len(p.idle) > 0 {
		value, p.idle = p.idle[len(p.idle)-1].Value(), p.idle[:len(p.idle)-1]
	}
	return value
}

// Put takes a value that nothing else refers to.
func (p *Pool[T]) Put(value *T) {
	p.alive.Put(value)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, weak.Make(value))
}
