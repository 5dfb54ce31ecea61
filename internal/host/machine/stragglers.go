package machine

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// Stragglers counts the guests that were alive, and did not answer Adopt.
func (p *Pool) Stragglers() int { return len(p.stragglers) }

// AwaitStragglers calls settled with each of them that answers within the patience, and with nil for each that does not.
func (p *Pool) AwaitStragglers(ctx context.Context, patience time.Duration, settled func(guest.Control)) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for _, await := range p.stragglers {
		waiting.Go(func() {
			var late guest.Control
			if g := await(ctx, patience); g != nil {
				late = p.add(g)
			}
			settled(late)
		})
	}
}
