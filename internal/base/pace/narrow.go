package pace

import (
	"context"
	"runtime"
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

func (p *pacer) narrow(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	few, narrow := min(max(all/narrowPart, leastProcessors), all), false
	for clock.Sleep(ctx, clock.UntilBeat(time.Second)) == nil {
		switch share := p.allowed(); {
		case !narrow && share <= narrowAt:
			narrow = true
			runtime.GOMAXPROCS(few)
		case narrow && share >= widenAt:
			narrow = false
			runtime.GOMAXPROCS(all)
		}
	}
}
