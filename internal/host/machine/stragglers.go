package machine

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

const askNeededEvery = 250 * time.Millisecond

// Stragglers returns the desktop of each guest that was alive, and did not answer Adopt.
func (p *Pool) Stragglers() (desktops []string) {
	for _, s := range p.stragglers {
		desktops = append(desktops, s.Desktop)
	}
	return desktops
}

// AwaitStragglers calls settled with each of them that answers, and with nil for each that ends. It ends those that are no longer needed.
func (p *Pool) AwaitStragglers(ctx context.Context, needed func(desktop string) bool, settled func(desktop string, _ guest.Control)) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for _, s := range p.stragglers {
		asking, stop := context.WithCancel(ctx)
		waiting.Go(func() {
			defer stop()
			for asking.Err() == nil && needed(s.Desktop) {
				_ = clock.Sleep(asking, askNeededEvery) // which fails only as the loop ends
			}
		})
		waiting.Go(func() {
			defer stop()
			var late guest.Control
			if g := s.Await(ctx, asking.Done()); g != nil {
				late = p.add(g)
			}
			settled(s.Desktop, late)
		})
	}
}
