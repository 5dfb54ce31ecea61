package rescue

import (
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
)

const (
	// A call waits for a lost site's lease only if that has so little left. A declaration waits for less.
	recoveryWaits = 70 * time.Second
	leaseWithin   = 20 * time.Second
)

// errIfLostMayRun waits for the lost sites to be fenced, if that can take no longer than patience. Otherwise it says what the operator can do (R12).
func (s *Rescuer) errIfLostMayRun(ctx context.Context, patience time.Duration) (err error) {
	for deadline := time.Now().Add(fleet.SettleWithin); ; {
		var left time.Duration
		var hopeless bool
		s.Site.Do(func() {
			state := s.Site.Agent.State()
			left, hopeless = s.Site.Agent.LeaseLeft(), state.SiteLeases.Unfenced
			err = recovery.ErrIfLostMayRun(state, left)
		})
		if left > 0 {
			deadline = time.Now().Add(fleet.SettleWithin) // for the other sites' answers
		}
		if err == nil || hopeless || left > patience || time.Now().After(deadline) {
			return err
		}
		if err := clock.Sleep(ctx, port.Repeat); err != nil {
			return err
		}
	}
}

// fence follows the declaration of a site's loss, and says what recoveries still wait for.
func (s *Rescuer) fence(ctx context.Context, answer *apiv1.DeclareLostResponse) {
	var err error
	if len(answer.GetUnreachableSites()) == 0 {
		err = s.errIfLostMayRun(ctx, leaseWithin)
	}
	if err != nil {
		answer.Consequences = append(answer.Consequences, err.Error())
	}
	s.Site.Do(func() { answer.Consequences = append(answer.Consequences, recovery.Unheard(s.Site.Agent.State())...) })
}

// FenceRefusal says why a recovery would be refused at once, if it would. It is called on the loop.
func FenceRefusal(agent *site.Agent) string {
	state, left := agent.State(), agent.LeaseLeft()
	if left <= recoveryWaits && !state.SiteLeases.Unfenced {
		return ""
	}
	return recovery.ErrIfLostMayRun(state, left).Error()
}

func heardIn(q *apiv1.RecoverSiteRequest) recovery.Word {
	switch {
	case q.GetOthersWait():
		return recovery.OthersWait
	case q.GetNotLost():
		return recovery.NotLost
	}
	return recovery.NoWord
}

// planWaiver is called on the loop.
func (s *Rescuer) planWaiver(p *recovery.Plan, state *ledger.State, heard recovery.Word) error {
	agent := s.Site.Agent
	return p.Waive(state, heard, time.Duration(agent.Settings().SiteLease), agent.CutOff, agent.ShutsOut)
}

// waive lets the site go on without its lease, if a plan that says so has been accepted. The waiver counts from when the order was bound (R14).
func (s *Rescuer) waive(ctx context.Context, accepted recovery.Risks, bound clock.Time) error {
	if !accepted.Has(recovery.RiskUnleased) {
		return nil
	} else if bound == 0 {
		return fmt.Errorf("the word that the site has not been declared lost %w: ask again before you repeat the order", ledger.ErrOvertaken)
	}
	var waiver ledger.Command
	s.Site.Do(func() { waiver = s.Site.Agent.Waive(bound) })
	if err := s.Ledger.ApplyNow(ctx, waiver, string(s.Self.Site())); err != nil {
		return err
	}
	return clock.Sleep(ctx, sitelease.SharedWithin)
}
