package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// takeDense reports whether the round that is planned may go at the Dense effort: it has the time, and both ends
// have a core to spare. If so, the caller must call release once the round has ended.
func (t *transfer) takeDense() (release func(), ok bool) {
	s := t.sender
	// The time of leaving may be a guess, and a standby that has only just been asked for may be wanted at once.
	until := min(time.Until(t.goal.prospect.Leaves), time.Since(s.created))
	if !t.takesDense || !policy.HasTime(t.plan.bytes(), until, s.mover.cfg.Scale) || !parallel.Idle() {
		return nil, false
	}
	select {
	case s.mover.encoder.dense <- struct{}{}:
		return func() { <-s.mover.encoder.dense }, true
	default:
		return nil, false
	}
}
