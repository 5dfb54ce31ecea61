package pace

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// The process narrows once Starvation has cut its share this far, which takes several waits, and widens after some 15 s with none.
	narrowAt, widenAt = 0.5, 8

	narrowPart, leastProcessors = 4, 2
)

// Narrow runs the process on fewer processors while the machine is short of cores, until ctx ends. It would get no more time with
// more. Each collection would wake a thread for every processor, and then wait for whichever the kernel had set aside.
func Narrow(ctx context.Context) error {
	screens.narrow(ctx)
	return nil
}

// Wide undoes Narrow until end is called. It is for work that needs every processor to meet a deadline.
// On few that work would itself starve the process, and so keep it narrow.
func Wide() (end func()) {
	width.change(func() { width.holds++ })
	return func() { width.change(func() { width.holds-- }) }
}

var width processors

type processors struct {
	mu      sync.Mutex
	starved bool
	holds   int // of Wide
	all     int // while it is narrow, and otherwise zero
}

func (p *processors) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	switch narrow := p.starved && p.holds == 0; {
	case narrow && p.all == 0:
		p.all = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(min(max(p.all/narrowPart, leastProcessors), p.all))
	case !narrow && p.all != 0:
		runtime.GOMAXPROCS(p.all)
		p.all = 0
	}
}

func (p *pacer) narrow(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilBeat(time.Second)) == nil {
		share := p.allowed()
		width.change(func() { width.starved = share <= narrowAt || width.starved && share < widenAt })
	}
}
