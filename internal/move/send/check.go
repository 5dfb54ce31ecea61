package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A checker rehearses the check of a large memory while its pause is near. The move then knows
// whether the pause has room for that, and rounds carry what the tracker has missed so far.
type checker struct {
	cancel  context.CancelFunc // nil while it rests
	running sync.WaitGroup
	took    atomic.Int64 // policy.Checks.Took
	late    int

	first chan struct{} // closed once a rehearsal has ended
	once  sync.Once

	narrow func() // ends pace.Wide, from the first rehearsal on

	reason string // why the move waits for cores, if it does
}

// rehearses reports whether the move needs a checker.
func (m *migration) rehearses() bool {
	guest := m.transfer.sender.source.Guest()
	return guest != nil && !guest.Small()
}

// startChecks has the checker run, once the move is near its end.
func (m *migration) startChecks() {
	t, c := m.transfer, m.checker
	if !m.rehearses() || !t.loading || c.cancel != nil {
		return
	}
	if c.narrow == nil {
		c.narrow = pace.Wide()
	}
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(t.session.Context())
	session, guest := t.session, t.sender.source.Guest()
	c.running.Go(func() {
		for ctx.Err() == nil {
			took, err := guest.Rehearse(ctx)
			if err == nil {
				t.sender.log.Debug("rehearsed the check of the memory", "took", took, "workers", parallel.Workers())
				c.took.Store(int64(took))
				c.once.Do(func() { close(c.first) })
			} else if ctx.Err() == nil {
				session.Fail(err)
			}
			_ = clock.Sleep(ctx, policy.RestAfterRehearsal(took))
		}
	})
}

// rest does not wait for the rehearsal under way.
func (c *checker) rest() {
	if c.cancel != nil {
		c.cancel()
	}
	c.cancel = nil
}

// close ends a checker that rests, once the move has no more pauses to come.
func (c *checker) close() {
	if c.running.Wait(); c.narrow != nil {
		c.narrow()
	}
}

// checks returns what the policy needs to know of them.
func (m *migration) checks() policy.Checks {
	c := policy.Checks{Took: time.Duration(m.checker.took.Load()), Late: m.checker.late}
	if c == (policy.Checks{}) {
		return c
	}
	return m.transfer.sender.source.Allowances(c)
}

// explainWait puts a wait for cores into the move's progress. It keeps the first figures, since a watcher prints each new reason.
func (c *checker) explainWait(p *Progress, short error) {
	if short != nil {
		c.reason = cmp.Or(c.reason, "it waits for cores: "+short.Error())
		p.Reason = c.reason
	} else if c.reason != "" {
		c.reason, p.Reason = "", ""
	}
}

// awaited returns a channel that must be closed before an attempt may be opened, or nil if none is left.
func (m *migration) awaited() <-chan struct{} {
	switch t := m.transfer; {
	case t.sender.source.Guest() == nil && !t.bringsSave:
	case !chans.Closed(t.session.Loaded()):
		return t.session.Loaded()
	case m.rehearses() && !chans.Closed(m.checker.first):
		return m.checker.first
	}
	return nil
}

// turn reports whether a pause now would have the cores for its check. They are kept for it until end is called.
func (m *migration) turn() (end func(), ok bool) {
	if !m.rehearses() || m.policy.Waives() {
		return func() {}, true
	}
	return m.transfer.sender.source.Guest().Turn()
}

// vouch reads all of the paused memory while the last delta travels, and then lets the desktop be released (M5), or has it resumed.
func (m *migration) vouch(paused time.Time) {
	s, a := m.transfer.sender, m.attempt
	var err error
	if m.checked {
		s.mover.cfg.Verifying(s.source.Guest())
		err = s.source.Guest().Verify(a.live, m.sealed.Memory)
		if time.Since(paused) > policy.LongestCheck && a.live.Err() != nil { // it was cut short
			m.checker.noteLate(m.rehearses())
		}
	}
	switch {
	case err == nil:
		s.mover.cfg.Site.Do(a.departure.Vouch)
	case a.live.Err() == nil: // or else the desktop has run meanwhile
		if errors.Is(err, machine.ErrMissed) {
			s.log.Warn(MissedWrite+", which the next attempt will carry", "epoch", a.epoch)
		}
		s.mover.cfg.Site.Do(func() { a.departure.Abandon(fmt.Sprint("check the paused memory: ", err)) })
	}
}

// noteLate counts a check that its pause had no room for. Where there are rehearsals, no pause follows until one has fitted.
func (c *checker) noteLate(rehearses bool) {
	if c.late++; rehearses {
		c.took.Store(int64(policy.ReadyDeadline))
	}
}
