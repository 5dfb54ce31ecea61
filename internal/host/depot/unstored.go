package depot

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// unstoredFor outlasts the next try. If none comes, the node has no use for the layer, and may be offered one again.
const unstoredFor = 2 * retryAfter

// fetch is Ensure, and remembers if this node's own disk was at fault.
func (d *Depot) fetch(ctx context.Context, layer page.Hash, sources iter.Seq[cluster.Node], service string, repays bool) error {
	err := d.Ensure(ctx, layer, sources, d.dialer(service, repays))
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, own := errors.AsType[*image.StoreError](err); own {
		d.unstored[layer] = time.Now()
	} else if err == nil {
		delete(d.unstored, layer)
	}
	return err
}

// Unstored returns, in order, the layers that this node's disk has lately had no room for, or failed to write. It does not touch the disk.
func (d *Depot) Unstored() []page.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.unstored, func(_ page.Hash, at time.Time) bool { return time.Since(at) > unstoredFor })
	return slices.SortedFunc(maps.Keys(d.unstored), func(a, b page.Hash) int { return bytes.Compare(a[:], b[:]) })
}
