package outbound

import (
	"sync"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A tally counts the flows whose sockets a daemon has itself. Each guest's supervisor does too, but is the first to forget one.
type tally struct {
	mu     sync.Mutex
	counts map[pool]int
}

type pool struct {
	guest string
	kind  guestnet.Pool
}

func (t *tally) add(q guestnet.Request, change int) int {
	p := pool{q.Guest, q.Pool()}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[pool]int{}
	}
	if t.counts[p] += change; t.counts[p] == 0 {
		delete(t.counts, p)
	}
	return t.counts[p]
}
