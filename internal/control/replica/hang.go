package replica

import (
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// hungAfter is how long a request waits for this node's disk alone before the disk counts as hung.
const hungAfter = time.Second

// Hung reports whether a request has long waited for this node's disk alone: a read, the repair of a block, or a write that both peers have and that cannot be spilled.
// It must be called often for it to notice a read.
func (r *Replica) Hung() bool {
	w := r.writer
	held := w != nil && !w.role.Standby && w.Waiting() >= hungAfter && w.peersSuffice(w.writes[0].position)
	for _, p := range r.repairs {
		held = held || p.mending && r.Waiting() >= hungAfter
	}
	return r.reads.hung(r.cfg.Loop.Now()) || held
}

// Waiting returns how long the oldest write that has yet to be acknowledged has waited.
func (w *Writer) Waiting() time.Duration {
	if len(w.writes) == 0 {
		return 0
	}
	return w.r.cfg.Loop.Now().Sub(w.writes[0].began)
}

// Reading tells the replica that a read of this node's disk for its desktop has begun. Any goroutine may call it.
func (r *Replica) Reading() (ended func()) {
	s := &r.reads
	s.mu.Lock()
	defer s.mu.Unlock()
	round := s.round
	s.open[round%2]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open[round%2]--
	}
}

// reads counts those under way, by the round in which they began. A round ends only once the one before it has none left.
type reads struct {
	mu    sync.Mutex
	round int
	open  [2]int
	began clock.Time // of the round
}

func (s *reads) hung(now clock.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[(s.round+1)%2] == 0 {
		s.round, s.began = s.round+1, now
	}
	return now.Sub(s.began) >= hungAfter
}
