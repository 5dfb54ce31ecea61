package vfs

import "sync"

// A Bound limits the calls of one kind that are in the kernel at once. Each takes a thread, which Go never ends.
// Calls have a key, and those of one key have only a share, so that one file or folder which hangs holds up no other.
type Bound struct {
	all  chan struct{}
	each int

	mu     sync.Mutex
	shares map[string]*share // of the keys that have calls
}

type share struct {
	places chan struct{}
	calls  int // under way or waiting
}

// NewBound returns a bound on all calls, and on those of each key.
func NewBound(all, each int) *Bound {
	return &Bound{all: make(chan struct{}, all), each: each, shares: map[string]*share{}}
}

// Enter waits for a call's turn. Until it leaves, the caller must wait for nothing but the kernel.
func (b *Bound) Enter(key string) (leave func()) {
	b.mu.Lock()
	s := b.shares[key]
	if s == nil {
		s = &share{places: make(chan struct{}, b.each)}
		b.shares[key] = s
	}
	s.calls++
	b.mu.Unlock()
	s.places <- struct{}{}
	b.all <- struct{}{}
	return func() {
		<-b.all
		<-s.places
		b.mu.Lock()
		defer b.mu.Unlock()
		if s.calls--; s.calls == 0 {
			delete(b.shares, key)
		}
	}
}
