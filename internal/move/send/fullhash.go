package send

import (
	"context"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// fullHashes holds, for each desktop, the full hash of the memory that its latest move from this node left behind.
type fullHashes struct {
	mu     sync.Mutex
	latest map[string]*fullHash
}

type fullHash struct {
	moveID string
	done   chan struct{}
	root   *page.Hash // set before done is closed, unless there is none
	once   sync.Once
}

// settle ends the wait for the hash. The first call counts.
func (h *fullHash) settle(root *page.Hash) {
	h.once.Do(func() {
		h.root = root
		close(h.done)
	})
}

// expect is called before the move can arrive, since its destination may say so before this node knows.
func (f *fullHashes) expect(name, moveID string) *fullHash {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest == nil {
		f.latest = map[string]*fullHash{}
	}
	f.latest[name] = &fullHash{moveID: moveID, done: make(chan struct{})}
	return f.latest[name]
}

// FullHash returns the root of the memory that a move left here, by a hash that trusts no tracker, or nil if that is not known.
// It waits for one that is under way, and reports it as pending if ctx ends first.
func (m *Mover) FullHash(ctx context.Context, name, moveID string) (root *page.Hash, pending bool) {
	m.hashes.mu.Lock()
	h := m.hashes.latest[name]
	m.hashes.mu.Unlock()
	if h == nil || h.moveID != moveID {
		return nil, false
	}
	select {
	case <-h.done:
		return h.root, false
	case <-ctx.Done():
		return nil, true
	}
}
