package node

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
)

// finishCutovers is what a daemon that is told to stop does first. A desktop would otherwise stay paused until the next one has started.
func (n *node) finishCutovers(running context.Context) {
	site := n.serving.Load()
	if site == nil {
		return
	}
	ctx, cancel := context.WithTimeout(running, 2*handoff.SettleAfter)
	defer cancel()
	_ = site.Wait(ctx, func(done func(error)) {
		site.Agent.FinishCutovers(func() { site.Agent.TakeLeave(func() { done(nil) }) })
	}) // it stops either way
}
