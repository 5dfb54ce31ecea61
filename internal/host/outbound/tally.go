package outbound

import (
	"sync"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A Tally counts the flows whose sockets a daemon has itself. Each guest's supervisor does too, but is the first to forget one.
type Tally struct {
	mu     sync.Mutex
	counts map[pool]int
}

type pool struct {
	guest   string
	lookups bool
}

func (t *Tally) add(q guestnet.Request, change int) int {
	p := pool{q.Guest, q.IsLookup()}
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

// Has reports whether a guest has any but lookups.
func (t *Tally) Has(guest string) bool { return t.add(guestnet.Request{Guest: guest}, 0) > 0 }
