package rescue

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// This file is 'site recover --not-restored', which with --not-lost ends every wait that follows a power cut in one step.

// A word is the restart that such an order is about, so that one which comes late says nothing of the next.
type word struct {
	vouch  ledger.Vouch
	assure ledger.Assure
}

func wordOn(state *ledger.State) word {
	return word{ledger.Vouch{Round: state.Directory.Review.Round}, state.Assurance()}
}

// takeWord carries the order out. With nothing accepted it only says what it would do.
func (s *Rescuer) takeWord(ctx context.Context, accepted *acceptance, q *apiv1.RecoverSiteRequest) (*apiv1.RecoverSiteResponse, error) {
	var p recovery.Plan
	expires := time.Now().Add(acceptedFor)
	restart, err := s.surveySite(ctx, func(r *recovery.Survey) error {
		if err := r.ErrIfBeyondWord(heardIn(q)); err != nil {
			return err
		}
		if p = recovery.PlanRestartOnWord(r, heardIn(q)); accepted == nil {
			return nil
		} else if time.Now().After(expires) {
			return fault.Unavailable("node %s stood still for too long to act on the order", s.Self)
		}
		return s.forceOnWord(ctx, r, &p, accepted, q)
	})
	switch {
	case err != nil:
	case restart == nil && accepted == nil:
		p, err = s.endWaits(ctx, nil, q)
	case restart == nil:
		p, err = s.endWaits(ctx, accepted, q)
	case accepted != nil:
		err = s.endWaitsAfter(ctx, restart, accepted.bound, q)
	}
	return &apiv1.RecoverSiteResponse{Consequences: p.Consequences, Risks: p.Risks.Shown()}, err
}

// forceOnWord restarts the ledger, if that was without the same nodes when the order was bound. It is called on the loop.
func (s *Rescuer) forceOnWord(ctx context.Context, r *recovery.Survey, p *recovery.Plan, accepted *acceptance, q consent) error {
	if err := cmp.Or(errIfUnaccepted(p, q, p.Risks), errIfWorse(p, accepted.restartOnWord.Risks)); err != nil {
		return err
	}
	s.Log.Warn("an operator is forcing the ledger", "operator", auth.CallerOf(ctx).Name, "silent", r.Silent)
	s.Site.Agent.Recover(r)
	return nil
}

func (s *Rescuer) endWaitsAfter(ctx context.Context, restart *recovery.Survey, bound clock.Time, q *apiv1.RecoverSiteRequest) error {
	s.Ledger.Note(ctx, "site.recover", string(s.Self.Site()), "forced the ledger to go on without its silent nodes")
	accepted := &acceptance{bound: bound}
	if err := s.awaitRestart(ctx, restart); err != nil {
		return err
	}
	err := s.Ledger.Read(func(state *ledger.State) { accepted.word = wordOn(state) })
	if err == nil {
		_, err = s.endWaits(ctx, accepted, &apiv1.RecoverSiteRequest{AnyPlan: true, NotLost: q.GetNotLost(), OthersWait: q.GetOthersWait()})
	}
	if err != nil {
		return fault.Errorf(connect.CodeAborted, "the ledger goes on, but its desktops still wait: %s", client.Message(err))
	}
	return nil
}

// endWaits ends those for other sites (N5, R10) and for silent replicas and listeners (Q3). With nothing accepted it only returns the plan.
func (s *Rescuer) endWaits(ctx context.Context, accepted *acceptance, q *apiv1.RecoverSiteRequest) (p recovery.Plan, err error) {
	var held, stuck bool
	var refusal error
	err = s.Ledger.Read(func(state *ledger.State) {
		p, held, refusal = recovery.PlanVouch(state)
		if stuck = p.Assure(state); held || auth.CallerOf(ctx).Role.Allows(pki.Admin) { // a lease that has run out is no matter of a restart
			refusal = cmp.Or(refusal, s.planWaiver(&p, state, heardIn(q)))
		}
	})
	if err = cmp.Or(err, refusal); err != nil || accepted == nil {
		return p, err
	}
	if err = errIfUnaccepted(&p, q, p.Risks); err == nil && held { // the order names all that it does
		err = s.Ledger.ApplyNow(ctx, accepted.word.vouch, string(s.Self.Site()))
	}
	if err == nil && stuck {
		err = s.Ledger.ApplyNow(ctx, accepted.word.assure, string(s.Self.Site()))
	}
	if err == nil {
		err = s.waive(ctx, p.Risks, accepted.bound)
	}
	return p, err
}
