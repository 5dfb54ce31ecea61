package vfs

import (
	"context"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/queue"
)

// A Bound limits the calls of one kind that are in the kernel at once. Each takes a thread, which Go never ends.
// Calls have a key, and those of one key have only a share, so that one file or folder which hangs holds up no other.
type Bound struct {
	all  *queue.Queue
	each int64

	// spares lets one call of each key count as awaited, while there is no other room.
	spares bool

	mu     sync.Mutex
	shares map[string]*share // of the keys that have calls
}

type share struct {
	places *queue.Queue
	calls  int             // under way or waiting
	spare  context.Context // ends with the call that has the key's spare place; nil if none has
}

// reserved is how many calls that somebody waits for may come on top of all.
const reserved = 16

// NewBound returns a bound on all calls, and on those of each key. Calls that are not awaited together have at least one key's share.
func NewBound(all, each int64) *Bound {
	return &Bound{all: queue.NewShared(all, reserved, each), each: each, shares: map[string]*share{}}
}

// spareReads is more than the desktops that a node hosts.
const spareReads = 256

// NewReadBound is NewBound with room for one call of each key beyond all, since the page cache serves reads while others hang.
func NewReadBound(all, each int64) *Bound {
	return &Bound{all: queue.New(all, spareReads), each: each, spares: true, shares: map[string]*share{}}
}

// Enter waits for a call's turn. Until it leaves, the caller must wait for nothing but the kernel.
func (b *Bound) Enter(key string) (leave func()) { return b.enter(key, queue.Bulk) }

func (b *Bound) enter(key string, class queue.Class) (leave func()) {
	b.mu.Lock()
	s := b.shares[key]
	if s == nil {
		s = &share{places: queue.New(b.each, 0)}
		b.shares[key] = s
	}
	s.calls++
	b.mu.Unlock()
	unshare, _ := s.places.Enter(context.Background(), queue.Request{Class: class})
	free := b.place(s, class)
	return func() {
		free()
		unshare()
		b.mu.Lock()
		defer b.mu.Unlock()
		if s.calls--; s.calls == 0 {
			delete(b.shares, key)
		}
	}
}

func (b *Bound) place(s *share, class queue.Class) (free func()) {
	if !b.spares {
		free, _ = b.all.Enter(context.Background(), queue.Request{Class: class})
		return free
	}
	for free, _ = b.all.Try(queue.Request{Class: class}); free == nil; {
		spare, giveBack := b.takeSpare(s)
		if giveBack != nil {
			leave, _ := b.all.Enter(context.Background(), queue.Request{Class: queue.Awaited})
			return func() { leave(); giveBack() }
		}
		free, _ = b.all.Enter(spare, queue.Request{Class: class})
	}
	return free
}

// takeSpare returns the context of a key's spare place, and how to give that back unless another call has it.
func (b *Bound) takeSpare(s *share) (_ context.Context, giveBack func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.spare == nil || s.spare.Err() != nil {
		s.spare, giveBack = context.WithCancel(context.Background())
	}
	return s.spare, giveBack
}
