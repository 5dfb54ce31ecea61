package rescue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	restartWithin = 15 * time.Second

	// acceptedFor is how soon after its revision was read an order to recover the site must take effect.
	acceptedFor = time.Minute
)

// An acceptance is the plan that an order to recover the site is bound to.
type acceptance struct {
	recovery.Plan
	known recovery.Sightings // of the desktops of a ledger that is to be restarted
	bound clock.Time         // when, and so the date of the order's word that the site is not lost; zero for an order that came too late

	// These are for an order that says the site was not restored.
	word          word
	restartOnWord recovery.Plan
}

// RecoverSite first gives the ledger a quorum again, if it has none, and then frees the failovers that are stuck, and the disks that wait for a rotten block.
// It gives up nothing but what the plan that it is bound to did (X5).
func (s *Rescuer) RecoverSite(ctx context.Context, q *apiv1.RecoverSiteRequest) (*apiv1.RecoverSiteResponse, error) {
	if !q.GetNotRestored() && !auth.CallerOf(ctx).Role.Allows(pki.Admin) {
		return nil, fault.Errorf(connect.CodePermissionDenied, "without --not-restored this may give up data, and needs the role %s", pki.Admin)
	}
	if !s.recovering.TryLock() {
		return nil, s.errRecovering()
	}
	defer s.recovering.Unlock()
	if q.GetNotRestored() && !q.GetConfirm() {
		return s.takeWord(ctx, nil, q)
	} else if !q.GetConfirm() {
		p, err := s.planRecovery(ctx, heardIn(q))
		if err != nil {
			return nil, err
		}
		return &apiv1.RecoverSiteResponse{Consequences: p.Consequences, Risks: p.Risks.Shown()}, nil
	}
	seen, err := revision.Parse(q.GetSeen())
	if seen == nil && err == nil {
		seen, err = s.acceptRecovery(ctx)
	}
	if err != nil {
		return nil, err
	}
	ticket := seen.Counts[string(s.Self)]
	accepted, ok := s.accepted.Get(ticket)
	if !ok {
		accepted = new(acceptance)
	}
	if q.GetNotRestored() {
		return s.takeWord(ctx, accepted, q)
	}
	if err := errIfUnaccepted(&accepted.Plan, q, nil); err != nil {
		return nil, err
	}
	consequences, err := s.recoverSite(ctx, accepted, heardIn(q))
	if err == nil {
		s.accepted.Forget(ticket)
	}
	return &apiv1.RecoverSiteResponse{Consequences: consequences}, err
}

func (s *Rescuer) errRecovering() error {
	return fault.Unavailable("another call is recovering site %s", s.Self.Site())
}

// Revision binds an order to recover the site to the plan as it is now.
func (s *Rescuer) Revision(ctx context.Context) (*apiv1.GetRevisionResponse, error) {
	if !s.recovering.TryLock() {
		return nil, s.errRecovering()
	}
	defer s.recovering.Unlock()
	r, err := s.acceptRecovery(ctx)
	if err != nil {
		return nil, err
	}
	return r.Answer(), nil
}

// acceptRecovery returns a revision that stands for the present plan, for a while and at this daemon alone.
func (s *Rescuer) acceptRecovery(ctx context.Context) (*revision.Revision, error) {
	now := clock.Now()
	p, err := s.planRecovery(ctx, recovery.NoWord) // an order that waives the lease names that itself
	if err != nil {
		return nil, err
	}
	p.bound = now
	ticket := rand.Uint64N(1<<63-1) + 1
	s.accepted.Put(ticket, p, acceptedFor)
	return &revision.Revision{Counts: map[string]uint64{string(s.Self): ticket}, At: time.Now()}, nil
}

// surveySite returns a plan to restart the ledger, or nil if that has a quorum. It calls act, on the loop, while the plan holds.
func (s *Rescuer) surveySite(ctx context.Context, act func(*recovery.Survey) error) (*recovery.Survey, error) {
	if s.Ledger.Current() == nil {
		return nil, nil //nolint:nilnil // as documented
	}
	restart, err := loop.Await(ctx, s.Site.Real, func(done func(*recovery.Survey, error)) {
		s.Site.Agent.Survey(func(r *recovery.Survey, err error) {
			if err = cmp.Or(err, context.Cause(ctx)); r != nil && err == nil {
				err = act(r)
			}
			done(r, err)
		})
	})
	if errors.Is(err, site.ErrNoNeed) {
		err = fault.Unavailable("%v; if %s stays without a quorum, see 'driftdesk status'", err, s.Self)
	}
	return restart, err
}

// planRecovery changes nothing.
func (s *Rescuer) planRecovery(ctx context.Context, heard recovery.Word) (*acceptance, error) {
	restart, err := s.surveySite(ctx, func(*recovery.Survey) error { return nil })
	if err != nil {
		return nil, err
	} else if restart == nil {
		p, w, err := s.planRepairs(heard)
		if err != nil {
			return nil, err
		}
		thin := p.Thin()
		p.SayCheckpoints(s.sightingsOf(ctx, thin, func(*ledger.Desktop) bool { return true }), slices.Collect(maps.Values(thin.Desktops)))
		return &acceptance{Plan: p.Plan, word: w}, nil
	}
	if err := s.errIfListening(ctx, restart); err != nil {
		return nil, err
	}
	known := s.sightingsOf(ctx, restart.State, func(d *ledger.Desktop) bool { return d.Presence == ledger.Resident })
	return &acceptance{Plan: recovery.PlanRestart(restart, known, s.Roster.Removed), known: known, restartOnWord: recovery.PlanRestartOnWord(restart, heard)}, nil
}

func (s *Rescuer) planRepairs(heard recovery.Word) (p *recovery.Repairs, w word, err error) {
	var refusal error
	err = s.Ledger.Read(func(state *ledger.State) {
		p, w = recovery.PlanRepairs(state, s.Site.Agent.Look(), s.Site.Agent.Unsettled), wordOn(state)
		if s.Site.Agent.Directory().ErrIfUnwitnessed() != nil {
			p.Dismiss(state)
		}
		refusal = s.planWaiver(&p.Plan, state, heard)
	})
	return p, w, cmp.Or(err, refusal)
}

// errIfListening refuses to lock out a node whose daemon is there, and only slow.
func (s *Rescuer) errIfListening(ctx context.Context, r *recovery.Survey) error {
	if !r.LockOut {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(r.Silent), s.Roster.Removed)
	if slow := s.Listening(ctx, members); len(slow) > 0 {
		return fault.Unavailable("a daemon takes connections on %s, but has not answered, and a node that is up is never locked out: "+
			"wait for it, check the network with 'driftdesk doctor', or switch it off", prose.Enumerate(slow))
	}
	return nil
}

func (s *Rescuer) recoverSite(ctx context.Context, accepted *acceptance, heard recovery.Word) (consequences []string, err error) {
	expires := time.Now().Add(acceptedFor)
	restart, err := s.surveySite(ctx, func(r *recovery.Survey) error {
		p := recovery.PlanRestart(r, accepted.known, s.Roster.Removed)
		if err := errIfWorse(&p, accepted.Risks); err != nil {
			return err
		} else if time.Now().After(expires) {
			return fault.Unavailable("node %s stood still for too long to act on the order", s.Self)
		}
		s.Log.Warn("an operator is forcing the ledger", "operator", auth.CallerOf(ctx).Name, "silent", r.Silent, "locked_out", r.LockOut)
		consequences = p.Consequences
		s.Site.Agent.Recover(r)
		return nil
	})
	if err == nil && restart != nil {
		s.Ledger.Note(ctx, "site.recover", string(s.Self.Site()), "forced the ledger to go on without its silent nodes")
		err = s.awaitRestart(ctx, restart)
	}
	if err != nil {
		return nil, err
	}
	var outdated error
	if s.Site.Do(func() { outdated = s.Site.Agent.ErrIfOutdated(s.Self.Site()) }); outdated != nil && restart != nil {
		return append(consequences, outdated.Error()), nil
	}
	if restart != nil { // the plan that was read had no waiver
		heard = recovery.NoWord
	}
	p, _, err := s.planRepairs(heard)
	if err != nil {
		return nil, err
	}
	if restart == nil {
		if err := errIfWorse(&p.Plan, accepted.Risks.AndWaiver()); err != nil {
			return nil, err
		}
	}
	repaired, err := s.repair(ctx, p, accepted.Risks)
	if restart == nil {
		return p.Consequences, cmp.Or(err, s.waive(ctx, p.Risks, accepted.bound))
	} else if err != nil {
		return nil, fault.Errorf(connect.CodeAborted, "the ledger goes on, but its failovers were not freed, so run the command again: %s", client.Message(err))
	}
	return append(consequences, repaired...), nil
}

// awaitRestart returns once the survivors have joined the forced ledger, and the failovers that this starts have had time to end.
func (s *Rescuer) awaitRestart(ctx context.Context, r *recovery.Survey) error {
	for began := time.Now(); ; {
		joined := true
		err := s.Ledger.ReadEvenIfOutdated(func(state *ledger.State) {
			for m := range r.Present {
				joined = joined && (state.Live(m) || state.LockedOut(m.Node) || !slices.Contains(r.Survivors, m.Node))
			}
		})
		late := time.Since(began) > restartWithin
		switch {
		case err == nil && (joined || late):
			return clock.Sleep(ctx, recovery.StuckAfter+time.Second)
		case late:
			return fault.Errorf(connect.CodeAborted, "the ledger was forced, but has no quorum after %v; see 'driftdesk status'", restartWithin)
		}
		if err := clock.Sleep(ctx, local.LookEvery); err != nil {
			return err
		}
	}
}

// repair carries out those of the repairs whose risks have been accepted, and says what it did and what it left.
func (s *Rescuer) repair(ctx context.Context, p *recovery.Repairs, accepted recovery.Risks) (_ []string, err error) {
	steps, said := p.Steps(accepted)
	for _, step := range steps {
		if step.Desktop != nil {
			err = s.Ledger.ApplyTo(ctx, step.Desktop, step.Command)
		} else {
			err = s.Ledger.ApplyNow(ctx, step.Command, string(s.Self.Site()))
		}
		if err != nil {
			return nil, err
		}
	}
	return said, nil
}
