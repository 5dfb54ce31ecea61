package send

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// keepNeedTrue adds what the desktop changes to the flow's need while a round waits for the link, until stop is called.
// The shortest move goes first. One that showed only the rest of its round would take the link from one that is nearer its end,
// and then lose it again with its next round, so that neither converged.
func (t *transfer) keepNeedTrue(ctx context.Context, planned protocol.Trees, scan func(bool) (protocol.Trees, error)) (stop func()) {
	prices := t.plan.perPage
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		if t.sender.yields(ctx, t.goal.since, t.flow.Status) {
			t.session.Fail(context.Canceled) // so the sender begins anew
		}
	})
	looking.Go(func() {
		var added int64
		for began := time.Now(); clock.Sleep(ctx, policy.GaugeWindow+time.Since(began)/4) == nil; {
			if granted(t.flow.Status()) {
				began = time.Now()
				continue
			}
			now, err := scan(true)
			if err != nil { // which the round meets too
				return
			}
			var changed float64
			for v, was := range planned {
				if was != nil && now[v] != nil && t.sender.mirror.Covers(protocol.Volume(v)) {
					for range hashtree.Diff(was, now[v]) {
						changed += prices[v]
					}
				}
			}
			t.flow.Revise(int64(changed) - added)
			added = int64(changed)
		}
	})
	return func() {
		cancel()
		looking.Wait()
	}
}
