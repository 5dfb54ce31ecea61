// Package preload puts a standby's memory into a held process, for a move that is near its end or is likely to come.
package preload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/move"
)

const (
	// A smaller memory loads within the round trips that a move takes anyway.
	leastPreloaded = 512 << 20

	leastPreloadWorth = 0.4

	// Preloads take at most this part of the memory that no desktop has been promised.
	// The rest is for the page cache, and for desktops that start before a review has made room.
	sparePart = 2

	reviewEvery = time.Second

	// After a load has failed, none is begun for this long.
	retryPreloadAfter = time.Minute
)

// A Cache holds the standbys that a node keeps loaded, so that a return costs by what has changed and not by the memory's size.
// Sessions refresh the standbys without knowing of it.
type Cache struct {
	move.Config
	failed time.Time

	mu      sync.Mutex
	loaders map[string]*Loader
}

// NewCache returns a cache that loads nothing until it is run.
func NewCache(cfg move.Config) *Cache { return &Cache{Config: cfg, loaders: map[string]*Loader{}} }

// Run keeps the likeliest standbys loaded in the node's spare memory, until ctx ends.
func (p *Cache) Run(ctx context.Context) error {
	defer p.keepOnly(nil)
	for clock.Sleep(ctx, clock.UntilBeat(reviewEvery)) == nil {
		var kept []*ledger.Desktop
		var spare int64
		left := p.Machines.Leftovers.Desktops()
		p.Site.Do(func() { kept, spare = keptBy(p.Site.Agent.Self(), p.Site.Agent.State(), len(left) > 0) })
		wanted := worthLoading(kept, spare, time.Now())
		p.keepOnly(wanted)
		unwanted := surplus(left, kept, wanted, spare, len(left) > 0 && scarce(), time.Now())
		p.Machines.Leftovers.KeepOnly(func(name string) bool { return !slices.Contains(unwanted, name) })
		for _, d := range wanted {
			if err := p.refresh(d); err != nil {
				p.fail(d.Name, err)
			}
		}
	}
	return nil
}

// keptBy returns the standbys that a node keeps, and its memory that no desktop has been promised.
func keptBy(self cluster.Member, s *ledger.State, leftovers bool) (kept []*ledger.Desktop, spare int64) {
	load := s.Load(self.Node)
	if load.Expected < leastPreloaded && !leftovers {
		return nil, 0
	}
	for _, d := range s.Desktops {
		if d.KeptBy(self) {
			kept = append(kept, d)
		}
	}
	return kept, s.Nodes[self.Node].Memory - load.Memory
}

// worthLoading returns the standbys that should be loaded. It sorts both lists, the likeliest first.
func worthLoading(kept []*ledger.Desktop, spare int64, now time.Time) (wanted []*ledger.Desktop) {
	slices.SortFunc(kept, func(a, b *ledger.Desktop) int {
		return cmp.Or(cmp.Compare(b.WorthAt(now), a.WorthAt(now)), cmp.Compare(a.Name, b.Name))
	})
	room := spare / sparePart
	for _, d := range kept {
		if size := d.Spec.MemoryBytes; size >= leastPreloaded && size <= room && d.WorthAt(now) >= leastPreloadWorth {
			wanted, room = append(wanted, d), room-size
		}
	}
	return wanted
}

// surplus returns those of the desktops whose leftovers should go. A standby that is to be loaded keeps its own. Smaller ones
// keep theirs, the likeliest first, in the room that the loaded leave. Half of those go at each review while RAM is scarce.
func surplus(left []string, kept, loaded []*ledger.Desktop, spare int64, scarce bool, now time.Time) []string {
	room, stay := spare/sparePart, []string{}
	for _, d := range loaded {
		stay, room = append(stay, d.Name), room-d.Spec.MemoryBytes
	}
	for _, d := range kept {
		if size := d.Spec.MemoryBytes; size < leastPreloaded && size <= room && d.WorthAt(now) >= leastPreloadWorth && slices.Contains(left, d.Name) {
			stay, room = append(stay, d.Name), room-size
		}
	}
	if scarce {
		stay = stay[:(len(loaded)+len(stay))/2]
	}
	return slices.DeleteFunc(left, func(name string) bool { return slices.Contains(stay, name) })
}

func (p *Cache) keepOnly(wanted []*ledger.Desktop) {
	var unwanted []*Loader
	p.mu.Lock()
	for name, l := range p.loaders {
		if l.broken() {
			p.fail(name, cmp.Or(l.err, errors.New("its process has ended")))
		} else if slices.ContainsFunc(wanted, func(d *ledger.Desktop) bool { return d.Name == name && d.Spec.Equal(l.spec) }) {
			continue
		}
		unwanted = append(unwanted, l)
		delete(p.loaders, name)
	}
	p.mu.Unlock()
	for _, l := range unwanted {
		l.Discard()
	}
}

func (p *Cache) fail(name string, err error) {
	p.Log.Warn("cannot keep a standby loaded, so a move here will take longer", "desktop", name, "error", err)
	p.failed = time.Now()
}

// refresh begins to load a standby, or what has changed in it, unless a session has it or another is being loaded.
func (p *Cache) refresh(d *ledger.Desktop) error {
	if time.Since(p.failed) < retryPreloadAfter {
		return nil
	}
	img, err := p.Depot.Open(d.Spec.Layers)
	if err != nil {
		return nil // the next session fetches the image
	}
	likely := p.Machines.Fastest(d.Spec) // only a hello tells
	from, release, err := p.Shelf.TakeIdle(d.Name, d.Spec, img)
	if from == nil {
		return err
	}
	defer release() // only then may an intake look for the loader
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.loaders {
		if !chans.Closed(l.done) {
			return nil
		}
	}
	switch l, root := p.loaders[d.Name], from.Tree().Root(); {
	case l == nil && root != page.Absent:
		p.loaders[d.Name] = NewLoader(p.Config, d.Name, d.Spec, likely, from)
	case l != nil && l.err == nil && l.put.Root() != root:
		l.pass(func() error { return l.catchUp(from) })
	}
	return nil
}

// Take hands over a desktop's loader, whose pass may be under way. It returns nil if there is none of use.
func (p *Cache) Take(name string, spec ledger.Spec, booted guest.Accelerator) *Loader {
	l := p.take(name, spec)
	if l != nil && !l.booted.Continues(booted) {
		l.Discard() // its memory is needed for the right one
		return nil
	}
	return l
}

func (p *Cache) take(name string, spec ledger.Spec) *Loader {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.loaders[name]
	if l == nil || !l.spec.Equal(spec) || l.broken() {
		return nil
	}
	delete(p.loaders, name)
	return l
}
