// Package catalog lets a transfer refer to what the operator has published: the layers of every image
// that both of its sites list. A patch that all desktops install then crosses each link once, as a layer.
//
// A receiver offers the layers that it can read. The sender looks for a page among those that it has too,
// whole by the layer's own hash table, and in part by a sketch of the layer. The receiver stores the rebuilt
// page as any other. So the catalog is only ever a hint: without it, or if it is wrong, more bytes are sent.
package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const (
	lookEvery = time.Second

	// freshWithin is how long a session waits for a look. Opening a large layer takes longer, and is not waited for.
	freshWithin = 100 * time.Millisecond
)

// DefaultBudget has one anchor for every five blocks of 1.2 TB.
const DefaultBudget = 512 << 20

// Config says what a Catalog works with.
type Config struct {
	Library *image.Library
	Dir     string   // for sketches, with no other user
	Shared  []string // folders of layers, which may have sketches from Sketch
	Budget  int64    // of RAM for sketches. It is shared equally, except that a small layer needs less
	Log     *slog.Logger

	// Public is ledger.State.PublicLayers. It returns nil while the node's ledger may be out of date.
	Public func() map[page.Hash]bool
}

// A Catalog is the public layers that a node can read. It is safe for concurrent use.
type Catalog struct {
	cfg      Config
	entries  atomic.Pointer[[]entry] // smallest first
	asks     chan chan struct{}      // for a look
	changed  chan struct{}           // the entries have
	sketches sync.Map                // *sketch, by layer
}

// An entry is one layer, as of one look.
type entry struct {
	name   page.Hash
	source codec.Source
	file   *layer.File
	listed bool // as part of an image. Otherwise only the desktops on it may use it
	share  int  // of the budget, in buckets
}

// New returns a catalog that is empty until it is run.
func New(cfg Config) *Catalog {
	c := &Catalog{cfg: cfg, asks: make(chan chan struct{}), changed: make(chan struct{}, 1)}
	c.entries.Store(new([]entry))
	return c
}

// Run follows the ledger and the library until ctx ends.
func (c *Catalog) Run(ctx context.Context) error {
	var sketching sync.WaitGroup
	defer sketching.Wait()
	sketching.Go(func() { c.keepSketches(ctx) })
	for done := make(chan struct{}); ; {
		c.look(ctx)
		close(done)
		select {
		case done = <-c.asks:
		case <-time.After(lookEvery):
			done = make(chan struct{})
		case <-ctx.Done():
			return nil
		}
	}
}

// Refresh takes in what has just been published or removed, unless that takes long.
func (c *Catalog) Refresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, freshWithin)
	defer cancel()
	done := make(chan struct{})
	select {
	case c.asks <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// look opens the layers, smallest first. While that takes long, it lets transfers use those that it has so far.
func (c *Catalog) look(ctx context.Context) {
	public := c.cfg.Public()
	if public == nil {
		return
	}
	sizes := map[page.Hash]int64{}
	for name := range public {
		sizes[name] = c.cfg.Library.Bytes(name)
	}
	bySize := func(a, b page.Hash) int { return cmp.Or(cmp.Compare(sizes[a], sizes[b]), slices.Compare(a[:], b[:])) }
	var entries []entry
	for _, name := range slices.SortedFunc(maps.Keys(public), bySize) {
		if ctx.Err() != nil {
			return
		}
		e := entry{name: name, source: codec.Layer(name), file: c.cfg.Library.Layer(name), listed: public[name]}
		if e.file == nil || find(entries, e.source) != nil {
			continue
		}
		if entries = append(entries, e); len(entries) > len(*c.entries.Load()) {
			c.publish(slices.Clone(entries))
		}
	}
	c.publish(entries)
}

// publish shares out the budget.
func (c *Catalog) publish(entries []entry) {
	buckets := int(c.cfg.Budget / bucketSize)
	for i := range entries {
		e := &entries[i]
		e.share = min(bucketsOf(e.file.Blocks()), buckets/(len(entries)-i))
		buckets -= e.share
	}
	if old := c.entries.Swap(&entries); !slices.Equal(*old, entries) {
		chans.Signal(c.changed)
	}
}

func find(entries []entry, source codec.Source) *entry {
	if i := slices.IndexFunc(entries, func(e entry) bool { return e.source == source }); i >= 0 {
		return &entries[i]
	}
	return nil
}

// usable returns the layers that a desktop on the given ones may use.
func (c *Catalog) usable(own []page.Hash) (entries []entry) {
	for _, e := range *c.entries.Load() {
		if (e.listed || slices.Contains(own, e.name)) && !e.file.Rotten() {
			entries = append(entries, e)
		}
	}
	return entries
}
