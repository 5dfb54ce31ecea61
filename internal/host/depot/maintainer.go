package depot

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// scrubRate is how many bytes a second the background scrub reads.
const scrubRate = 16 << 20

// Care says how a Maintainer looks after a depot.
type Care struct {
	// Read calls f with the site's ledger and reports true, unless this node's copy may be out of date.
	Read func(f func(*ledger.State)) bool

	// Aside, unless it is nil, returns the layers of the node's snapshots and of the copies that it has set aside, and whether some copy may need any. It is called inside Read.
	Aside func() (layers []page.Hash, unknown bool)

	ScrubEvery   time.Duration // on average, from the end of one pass to the start of the next
	CollectAfter time.Duration // for which a layer must have been neither needed nor held
	Log          *slog.Logger
}

// A Maintainer does a depot's background work: rollouts, scrubbing and collection.
type Maintainer struct {
	Care
	depot *Depot

	mu       sync.Mutex
	held     map[page.Hash]bool
	failures map[page.Hash]failure // to bring in layers that the site still lacks
}

// NewMaintainer tells other nodes which layers this one lacks. It does nothing else until it is run.
func NewMaintainer(d *Depot, care Care) *Maintainer {
	c := &Maintainer{Care: care, depot: d, failures: map[page.Hash]failure{}}
	c.takeStock()
	d.OnRepair(func(damage *image.CorruptError) { c.Log.Warn("a layer had rotted, and was repaired", "damage", damage) })
	d.transport.Handle(lackService, c.tellLacks)
	d.transport.Handle(crampService, c.tellCramps)
	return c
}

// Run works until ctx ends.
func (c *Maintainer) Run(ctx context.Context) error {
	ctx = image.Unhurried(ctx)
	var jobs sync.WaitGroup
	jobs.Go(func() { c.spread(ctx) })
	jobs.Go(func() { c.rollOut(ctx) })
	jobs.Go(func() { c.collect(ctx) })
	jobs.Go(func() { c.eraseRestored(ctx) })
	jobs.Go(func() {
		for clock.Sleep(ctx, c.ScrubEvery/2+rand.N(c.ScrubEvery)) == nil { // so that nodes which started together scrub apart
			c.scrub(ctx)
		}
	})
	jobs.Wait()
	return nil
}

func (c *Maintainer) scrub(ctx context.Context) {
	held, err := c.depot.List()
	if err != nil {
		c.Log.Error("cannot list the layers to scrub", "error", err)
	}
	for _, layer := range held {
		if c.depot.Patrol(ctx, layer, scrubRate) == nil {
			continue
		}
		switch _, err := c.depot.Mend(ctx, layer); {
		case ctx.Err() != nil:
			return
		case err != nil && c.depot.Has(layer):
			c.Log.Error("a layer is bad, and cannot be repaired", "layer", layer.String(), "error", err)
		}
	}
}
