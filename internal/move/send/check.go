package send

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A checker reads all of a running desktop's memory while its pause is near. Rounds then carry what
// the tracker has missed so far, and the move knows whether the pause has room to do the same.
type checker struct {
	cancel  context.CancelFunc // nil while it rests
	running sync.WaitGroup
	took    atomic.Int64 // the last check, as a time.Duration

	first chan struct{} // closed once a check has ended
	once  sync.Once
}

// startChecks has the checker run, once the move is near its end.
func (m *migration) startChecks() {
	t, c, guest := m.transfer, m.checker, m.transfer.sender.source.Guest()
	if guest == nil || !t.loading || c.cancel != nil {
		return
	}
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(t.session.Context())
	session := t.session
	c.running.Go(func() {
		for ctx.Err() == nil {
			took, err := guest.Check(ctx, false)
			if err == nil {
				c.took.Store(int64(took))
				c.once.Do(func() { close(c.first) })
			} else if ctx.Err() == nil {
				session.Fail(err)
			}
			_ = clock.Sleep(ctx, policy.RestAfterCheck(took))
		}
	})
}

// rest does not wait for the check under way.
func (c *checker) rest() {
	if c.cancel != nil {
		c.cancel()
	}
	c.cancel = nil
}

// awaited returns a channel that must be closed before an attempt may be opened, or nil if none is left.
func (m *migration) awaited() <-chan struct{} {
	switch t := m.transfer; {
	case t.sender.source.Guest() == nil:
	case !chans.Closed(t.session.Loaded()):
		return t.session.Loaded()
	case policy.ChecksFirst(t.sender.source.Record.Spec.MemoryBytes) && !chans.Closed(m.checker.first):
		return m.checker.first
	}
	return nil
}

// checkStill checks the memory of the paused desktop if there is room, and reports whether it has read all of it.
// It fails if the desktop may not leave without that.
func (m *migration) checkStill() (bool, error) {
	source, within := m.transfer.sender.source, m.policy.CheckWithin()
	if source.Guest() == nil || within == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(m.attempt.live, within)
	defer cancel()
	_, err := source.Guest().Check(ctx, true)
	if err != nil && !policy.ChecksFirst(source.Record.Spec.MemoryBytes) {
		return false, fmt.Errorf("check the paused memory: %w", err)
	}
	return err == nil, nil
}
