package send

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// This file moves idle desktops ahead of their users. Its Mover methods are called on the agent's loop, unless they say otherwise.

// notesApart spaces the entries that a host makes by itself for one desktop, however often a client comes and goes.
const notesApart = 250 * time.Millisecond

var (
	errUnsure     = errors.New("its host cannot yet tell whether anybody is connected")
	errUnexpected = errors.New("its user is no longer expected there")
	errBurdens    = errors.New("the way back has less room than it would need, now or in the hours to come")
)

// ErrIfStays says why a desktop that this node hosts may not go ahead of its user now. It is called on the agent's loop.
func (m *Mover) ErrIfStays(record *ledger.Desktop) error {
	switch present := m.cfg.Presence.Of(time.Now(), record); {
	case present.Connected:
		return ledger.ErrInUse
	case present.Unsure:
		return errUnsure
	}
	return m.cfg.Site.Agent.State().ErrIfStays(record)
}

// prospects returns where a desktop that this node hosts may go next, and when it would go ahead.
func (m *Mover) prospects(record *ledger.Desktop) []policy.Prospect {
	now, link := time.Now(), m.cfg.Link.Settings()
	s := situationOf(record, now, link.Scale)
	s.Free, s.Connected = m.cfg.Site.Agent.State().ErrIfBound(record) == nil, m.cfg.Presence.Of(now, record).Connected || s.Connected
	routine := (*policy.Routine)(record.Travels())
	if record.User != "" && record.Pin == nil && routine.Newcomer(now, link.Scale) {
		s.Neighbours = m.neighbours.of(m.cfg.Site.Agent.State(), now, link.Scale)
	}
	return routine.Plan(now, link.Scale, link.OnTime, s)
}

// situationOf returns the part of a desktop's situation that its own record has.
func situationOf(record *ledger.Desktop, now time.Time, scale policy.Scale) policy.Situation {
	return policy.Situation{
		Connected: record.Seat.Use.Site != "", Asleep: record.Asleep(),
		Declined: record.Declined(now.Add(-scale.Clock(policy.AheadDeclinedFor))), Booted: record.BootedAt,
	}
}

// Advance returns the prospect to which a desktop will move ahead, if any, or why it may not now. Both are zero unless this node hosts it, and it has somewhere to go.
// It is called off the loop.
func (m *Mover) Advance(name string) (next policy.Prospect, stays error) {
	m.cfg.Site.At(loop.Low).Do(func() {
		if record := m.cfg.Site.Agent.State().Desktop(name); m.hosts(record) {
			for i, p := range m.prospects(record) {
				if i == 0 || !p.Goes.IsZero() {
					next, stays = p, m.ErrIfStays(record)
				}
			}
		}
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.desktops[name]; d != nil && !next.Goes.IsZero() {
		if s := d.senders[target{site: next.Site}]; s != nil && s.heldBack.Load() {
			stays = cmp.Or(stays, errBurdens)
		}
	}
	return next, stays
}

// review returns a hosted desktop's goals, and what the ledger should be told of its user or its move ahead, if anything.
func (m *Mover) review(record *ledger.Desktop) (goals map[target]goal, note ledger.Command) {
	state := m.cfg.Site.Agent.State()
	var prospects []policy.Prospect
	if record.Pending() == nil || record.GoingAhead() {
		prospects = m.prospects(record)
	}
	var calledOff error
	if move := record.Pending(); record.GoingAhead() {
		if !slices.ContainsFunc(prospects, func(p policy.Prospect) bool { return p.Site == move.To && !p.Goes.IsZero() }) {
			calledOff = errUnexpected
		}
		if calledOff = cmp.Or(m.ErrIfStays(record), calledOff); calledOff != nil {
			note = ledger.EndMove{Name: record.Name, ID: move.ID, Outcome: ledger.Cancelled, Reason: calledOff.Error()}
		}
	}
	if use := m.cfg.Presence.Of(time.Now(), record).Note; use != nil {
		note = *use
	}
	if record.Attempt != nil || state.Version < ledger.Version6 {
		note = nil
	}
	var unwitnessed error
	if record.Unwitnessed != 0 {
		unwitnessed = m.cfg.Site.Agent.Directory().ErrIfUnwitnessed()
	}
	return goalsOf(state, record, prospects, cmp.Or(calledOff, unwitnessed)), note
}

// propose makes an entry unless one is under way for the desktop, and then reviews the desktop again. The caller holds mu.
func (m *Mover) propose(name string, c ledger.Command) {
	if m.noting[name] || m.ctx.Err() != nil {
		return
	}
	m.noting[name] = true
	m.running.Go(func() {
		if err := m.cfg.Site.Apply(m.ctx, c); err != nil {
			m.cfg.Log.Debug("the ledger did not take a host's word", "desktop", name, "error", err)
		}
		if clock.Sleep(m.ctx, notesApart) == nil {
			m.mu.Lock()
			delete(m.noting, name)
			m.mu.Unlock()
			m.revisit(name)
		}
	})
}

// revisit is Changed for a record that has not. It is called off the loop.
func (m *Mover) revisit(name string) {
	m.cfg.Site.At(loop.Low).Do(func() { m.Changed(m.cfg.Site.Agent.State().Desktop(name)) })
}

// goAhead begins a move ahead if the policy says so, given what the standby lacks after encoding. The sender then hears of it as of any move.
func (t *transfer) goAhead(lacking int64) {
	s, cfg := t.sender, t.sender.mover.cfg
	record := s.source.Record
	s.refresh.Heard(t.flow.Status())
	s.heldBack.Store(s.refresh.HeldBack(time.Now(), s.aimed().prospect))
	if g := s.aimed(); g.move != "" || !s.refresh.GoesAhead(time.Now(), g.prospect, lacking) {
		return
	}
	err := cfg.Site.Wait(s.ctx, func(done func(error)) {
		if err := s.mover.ErrIfStays(cfg.Site.Agent.State().Desktop(record.Name)); err != nil {
			done(err)
		} else {
			cfg.Site.Agent.Propose(ledger.MoveAhead{Name: record.Name, Epoch: record.Epoch, ID: "ahead-" + strings.ToLower(rand.Text()[:8]), To: s.to.site}, done)
		}
	})
	if err != nil {
		s.log.Debug("the desktop does not go ahead yet", "reason", err)
	}
}
