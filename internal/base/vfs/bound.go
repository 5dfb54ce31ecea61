package vfs

import "sync"

// A Bound limits the calls of one kind that are in the kernel at once. Each takes a thread, which Go never ends.
// Calls have a key, and those of one key have only a share, so that one file or folder which hangs holds up no other.
type Bound struct {
	all   chan struct{}
	spare chan struct{} // for one call of each key, while all is full
	each  int

	mu     sync.Mutex
	shares map[string]*share // of the keys that have calls
}

type share struct {
	places chan struct{}
	spare  chan struct{} // held by the call that has a spare place, or waits for one
	calls  int           // under way or waiting
}

// NewBound returns a bound on all calls, and on those of each key.
func NewBound(all, each int) *Bound {
	return &Bound{all: make(chan struct{}, all), each: each, shares: map[string]*share{}}
}

// spareReads is more than the desktops that a node hosts.
const spareReads = 256

// NewReadBound is NewBound with room for one call of each key beyond all, since the page cache serves reads while others hang.
func NewReadBound(all, each int) *Bound {
	b := NewBound(all, each)
	b.spare = make(chan struct{}, spareReads)
	return b
}

// Enter waits for a call's turn. Until it leaves, the caller must wait for nothing but the kernel.
func (b *Bound) Enter(key string) (leave func()) {
	b.mu.Lock()
	s := b.shares[key]
	if s == nil {
		s = &share{places: make(chan struct{}, b.each), spare: make(chan struct{}, min(cap(b.spare), 1))}
		b.shares[key] = s
	}
	s.calls++
	b.mu.Unlock()
	s.places <- struct{}{}
	free := b.place(s)
	return func() {
		free()
		<-s.places
		b.mu.Lock()
		defer b.mu.Unlock()
		if s.calls--; s.calls == 0 {
			delete(b.shares, key)
		}
	}
}

func (b *Bound) place(s *share) (free func()) {
	select {
	case b.all <- struct{}{}:
		return func() { <-b.all }
	default:
	}
	select {
	case b.all <- struct{}{}:
		return func() { <-b.all }
	case s.spare <- struct{}{}:
		b.spare <- struct{}{}
		return func() { <-b.spare; <-s.spare }
	}
}
