package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// yields watches a move's standing until ctx ends, or it should close its session. A keeper allows a desktop one, and a move that
// has been overtaken may wait for hours. Once the off-site copy there is overdue, the move does without until it has the link again.
func (s *sender) yields(ctx context.Context, requested time.Time, standing func() policy.Status) bool {
	for starved := false; clock.Sleep(ctx, s.cover.plan().RetryWithin()) == nil; {
		was, status := starved, standing()
		if starved = status.Known && !granted(status); was && starved && s.cover.overdueBeside(s.to, requested, time.Now()) {
			s.yielded.Store(true)
			return true
		}
	}
	return false
}

// overdueBeside reports whether the copy is at the site of a move, and would by now bid for more than idle time.
func (c *cover) overdueBeside(to target, requested, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.site != to.site || now.Before(c.schedule.BesideMove(requested)) {
		return false
	}
	need, due := c.schedule.Need(now, policy.InquiryBytes)
	return due && !need.Spare
}
