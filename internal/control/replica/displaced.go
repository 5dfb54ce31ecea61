package replica

import (
	"fmt"
	"path"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A peer that is sent a block as rotten may hold the only sound version of it that is left (D5).
// So it first saves its own beside the store, as a Fetched in CBOR, and offers that to whoever asks for the block.

func (r *Replica) displacedPath(n page.Number) string {
	return path.Join(r.cfg.Dir, fmt.Sprint("displaced-", n))
}

// keepDisplaced comes before a change is stored. It blocks.
func (r *Replica) keepDisplaced(s *store.Store, c change) error {
	if len(c.blocks) != 1 || !c.blocks[0].IsRotten() {
		return nil
	}
	n := c.blocks[0].Number
	if own, err := s.Get([]page.Number{n}); err == nil {
		return vfs.WriteFile(r.cfg.FS, r.displacedPath(n), wire.Append(nil, Fetched{Session{Desktop: r.cfg.Desktop}, own[0], s.Stamp().Position}))
	}
	return nil
}

// displaced returns the version of a block that was saved, if there is one. Whoever takes it checks it against its hash. It blocks.
func (r *Replica) displaced(n page.Number) (old Fetched, found bool) {
	data, err := vfs.ReadFile(r.cfg.FS, r.displacedPath(n))
	found = err == nil && wire.Decode(data, &old) == nil && old.Block.Number == n
	return old, found
}
