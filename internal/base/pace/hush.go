package pace

import (
	"context"
	"time"
)

// longestHush spans the freeze of a virtual machine that moves over a LAN.
const longestHush = 100 * time.Millisecond

// Hush has bulk work stand still as its pieces end, until end is called or longestHush has passed. That is for a freeze on a fast link.
// Its many short steps would each wait for a core, and its bytes for the link, behind other moves that can use all of both.
func Hush() (end func()) { return process.hush() }

func (p *pacer) hush() (end func()) {
	ctx, end := context.WithTimeout(context.Background(), longestHush)
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.hushes) > 0 && p.hushes[0].Err() != nil {
		p.hushes = p.hushes[1:]
	}
	p.hushes = append(p.hushes, ctx)
	return end
}

// sitOut waits for the hushes that have begun, and not for later ones, so no run of them stops bulk work for good.
func (p *pacer) sitOut() {
	p.mu.Lock()
	hushes := p.hushes
	p.mu.Unlock()
	for _, hush := range hushes {
		<-hush.Done()
	}
}
