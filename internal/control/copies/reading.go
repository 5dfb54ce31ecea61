package copies

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Reading is a checkpoint that may be read off the loop. Once it is open it outlives its folder.
type Reading struct {
	Open      func() (*store.Store, error) // blocks
	DiskBytes int64
}

// Read returns this node's checkpoint of a desktop, if that has the root.
func (f *Folders) Read(name, id string, root page.Hash) (Reading, error) {
	if c, ok := f.Checkpoint(name, id); !ok || c.Root != root {
		return Reading{}, fmt.Errorf("node %s %w of desktop %s", f.node.Self.Node, ErrNoCheckpoint, name)
	}
	h := f.holdings[name]
	return Reading{h.snapshotOpener(), int64(h.pagesFor(h.checkpoints.kept)) * page.Size}, nil
}
