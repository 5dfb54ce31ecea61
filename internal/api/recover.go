package api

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
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	restartWithin = 15 * time.Second

	// acceptedFor is how soon after its revision was read an order to recover the site must take effect.
	acceptedFor = time.Minute

	siteRecovery = "site recover"
	siteVouching = "site recover --not-restored"
)

// RecoverSite first gives the ledger a quorum again, if it has none, and then frees the failovers that are stuck, and the disks that wait for a rotten block.
// It gives up nothing but what the plan that it is bound to did (X5).
func (s *server) RecoverSite(ctx context.Context, q *apiv1.RecoverSiteRequest) (*apiv1.RecoverSiteResponse, error) {
	if !s.recovering.TryLock() {
		return nil, s.errRecovering()
	}
	defer s.recovering.Unlock()
	if q.GetNotRestored() && !q.GetConfirm() {
		return s.vouch(ctx, nil, nil)
	} else if !q.GetConfirm() {
		p, err := s.planRecovery(ctx)
		if err != nil {
			return nil, err
		}
		s.shown(ctx, siteRecovery, &p.plan)
		return &apiv1.RecoverSiteResponse{Consequences: p.consequences, Risks: p.risks.shown()}, nil
	}
	seen, err := parseRevision(q.GetSeen())
	if seen == nil && err == nil {
		seen, err = s.acceptRecovery(ctx)
	}
	if err != nil {
		return nil, err
	}
	ticket := seen.counts[string(s.self)]
	accepted, ok := s.accepted.get(ticket)
	if !ok {
		accepted = new(recovery)
	}
	if q.GetNotRestored() {
		return s.vouch(ctx, accepted, q.GetAcceptedRisks())
	}
	if err := s.errIfUnread(ctx, siteRecovery, &accepted.plan, q.GetAcceptedRisks()); err != nil {
		return nil, err
	}
	consequences, err := s.recoverSite(ctx, accepted)
	if err == nil {
		s.accepted.forget(ticket)
		s.carriedOut(ctx, siteRecovery)
	}
	return &apiv1.RecoverSiteResponse{Consequences: consequences}, err
}

// vouch ends the wait for a review's answers (N5), if that is the review which was under way when the order was bound. With no plan it only says what it would do.
func (s *server) vouch(ctx context.Context, accepted *recovery, read []string) (*apiv1.RecoverSiteResponse, error) {
	p := &plan{risks: risks{}}
	var waits bool
	var review ledger.Review
	err := s.read(func(state *ledger.State) {
		if waits, review = state.Unconfirmed(), state.Directory.Review; !waits {
			p.say("none: the site waits for no other to confirm its ledger")
			return
		}
		p.risks.add("review", review.Round)
		silent := enumerate(state.Directory.Awaited)
		p.say("desktops may leave the site, and names are granted, though %s has not answered since the site restarted", silent)
		p.say("if the site's disks were restored from a backup after all, a desktop that had since moved to %s may come to run twice for good", silent)
	})
	switch {
	case err != nil:
	case waits && review.Old:
		err = errorf(connect.CodeFailedPrecondition, "the ledger of site %s is known to have lost changes, so every other site must answer it or be declared lost", s.self.Site())
	case waits && review.Copied:
		err = errorf(connect.CodeFailedPrecondition, "site %s has restarted on copies of its disks' files, as after a restore, so every other site must answer it or be declared lost", s.self.Site())
	case accepted == nil:
		s.shown(ctx, siteVouching, p)
	default:
		if err = s.errIfUnread(ctx, siteVouching, p, read); err == nil && waits {
			err = s.applyNow(ctx, ledger.Vouch{Round: accepted.review}, string(s.self.Site()))
		}
		if err == nil {
			s.carriedOut(ctx, siteVouching)
		}
	}
	return &apiv1.RecoverSiteResponse{Consequences: p.consequences, Risks: p.risks.shown()}, err
}

func (s *server) errRecovering() error {
	return unavailable("another call is recovering site %s", s.self.Site())
}

func (s *server) recoveryRevision(ctx context.Context) (*apiv1.GetRevisionResponse, error) {
	if !callerOf(ctx).Role.Allows(pki.Admin) {
		return nil, errorf(connect.CodePermissionDenied, "this revision needs the role %s", pki.Admin)
	}
	if !s.recovering.TryLock() {
		return nil, s.errRecovering()
	}
	defer s.recovering.Unlock()
	r, err := s.acceptRecovery(ctx)
	if err != nil {
		return nil, err
	}
	return r.answer(), nil
}

// acceptRecovery returns a revision that stands for the present plan, for a while and at this daemon alone.
func (s *server) acceptRecovery(ctx context.Context) (*revision, error) {
	p, err := s.planRecovery(ctx)
	if err != nil {
		return nil, err
	}
	ticket := rand.Uint64N(1<<63-1) + 1
	s.accepted.put(ticket, p, acceptedFor)
	return &revision{map[string]uint64{string(s.self): ticket}, time.Now()}, nil
}

// surveySite returns a plan to restart the ledger, or nil if that has a quorum. It calls act, on the loop, while the plan holds.
func (s *server) surveySite(ctx context.Context, act func(*site.Recovery) error) (*site.Recovery, error) {
	if s.current() == nil {
		return nil, nil //nolint:nilnil // as documented
	}
	restart, err := loop.Await(ctx, s.Site.Real, func(done func(*site.Recovery, error)) {
		s.Site.Agent.Survey(func(r *site.Recovery, err error) {
			if err = cmp.Or(err, context.Cause(ctx)); r != nil && err == nil {
				err = act(r)
			}
			done(r, err)
		})
	})
	if errors.Is(err, site.ErrNoNeed) {
		err = unavailable("%v; if %s stays without a quorum, see 'driftdesk status'", err, s.self)
	}
	return restart, err
}

// planRecovery changes nothing.
func (s *server) planRecovery(ctx context.Context) (*recovery, error) {
	restart, err := s.surveySite(ctx, func(*site.Recovery) error { return nil })
	if err != nil {
		return nil, err
	} else if restart == nil {
		p, err := s.planRepairs()
		stuck := ledger.NewState(s.self.Site())
		for _, r := range p.repairs {
			if r.desktop.Recovering() && !r.diskless {
				stuck.Desktops[r.desktop.Name] = r.desktop
			}
		}
		p.sayCheckpoints(s.sightingsOf(ctx, stuck, func(*ledger.Desktop) bool { return true }), slices.Collect(maps.Values(stuck.Desktops)))
		return p, err
	}
	if err := s.errIfListening(ctx, restart); err != nil {
		return nil, err
	}
	return planRestart(restart, s.sightingsOf(ctx, restart.State, func(d *ledger.Desktop) bool { return d.Presence == ledger.Resident }), s.Roster.Removed), nil
}

// errIfListening refuses to lock out a node whose daemon is there, and only slow.
func (s *server) errIfListening(ctx context.Context, r *site.Recovery) error {
	if !r.LockOut {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(r.Silent), s.Roster.Removed)
	if slow := s.probe(ctx, members).listening; len(slow) > 0 {
		return unavailable("a daemon takes connections on %s, but has not answered, and a node that is up is never locked out: "+
			"wait for it, check the network with 'driftdesk doctor', or switch it off", enumerate(slow))
	}
	return nil
}

func (s *server) recoverSite(ctx context.Context, accepted *recovery) (consequences []string, err error) {
	expires := time.Now().Add(acceptedFor)
	restart, err := s.surveySite(ctx, func(r *site.Recovery) error {
		p := planRestart(r, accepted.known, s.Roster.Removed)
		if err := p.errIfWorse(accepted.risks); err != nil {
			return err
		} else if time.Now().After(expires) {
			return unavailable("node %s stood still for too long to act on the order", s.self)
		}
		s.Log.Warn("an operator is forcing the ledger", "operator", callerOf(ctx).Name, "silent", r.Silent, "locked_out", r.LockOut)
		consequences, r.Elsewhere = p.consequences, p.left
		s.Site.Agent.Recover(r)
		return nil
	})
	if err == nil && restart != nil {
		s.note(ctx, "site.recover", string(s.self.Site()), "forced the ledger to go on without its silent nodes")
		err = s.awaitRestart(ctx, restart)
	}
	if err != nil {
		return nil, err
	}
	p, err := s.planRepairs()
	if err != nil {
		return nil, err
	}
	if restart == nil {
		if err := p.errIfWorse(accepted.risks); err != nil {
			return nil, err
		}
	}
	repaired, err := s.repair(ctx, p, accepted.risks)
	if restart == nil {
		return p.consequences, err
	} else if err != nil {
		return nil, errorf(connect.CodeAborted, "the ledger goes on, but its failovers were not freed, so run the command again: %s", client.Message(err))
	}
	return append(consequences, repaired...), nil
}

// awaitRestart returns once the survivors have joined the forced ledger, and the failovers that this starts have had time to end.
func (s *server) awaitRestart(ctx context.Context, r *site.Recovery) error {
	for began := time.Now(); ; {
		joined := true
		err := s.read(func(state *ledger.State) {
			for m := range r.Present {
				joined = joined && (state.Live(m) || state.LockedOut(m.Node) || !slices.Contains(r.Survivors, m.Node))
			}
		})
		late := time.Since(began) > restartWithin
		switch {
		case err == nil && (joined || late):
			return pause(ctx, stuckAfter+time.Second, nil)
		case late:
			return errorf(connect.CodeAborted, "the ledger was forced, but has no quorum after %v; see 'driftdesk status'", restartWithin)
		}
		if err := pause(ctx, lookEvery, nil); err != nil {
			return err
		}
	}
}

// repair carries out those of the repairs whose risks have been accepted, and says what it did and what it left.
func (s *server) repair(ctx context.Context, p *recovery, accepted risks) ([]string, error) {
	said, permit := findings{}, ledger.Permit{Leaves: map[string]ledger.Leave{}, Look: p.look}
	for _, r := range p.repairs {
		switch d := r.desktop; {
		case !r.risks.within(accepted):
			said.add("these are stuck for a reason that the plan did not name, so run the command again", d.Name)
			continue
		case r.diskless:
			if err := s.applyTo(ctx, d, ledger.Disown{Name: d.Name, Epoch: d.Epoch}); err != nil {
				return nil, err
			}
		case d.Recovering():
			permit.Leaves[d.Name] = ledger.Leave{Epoch: d.Epoch, Without: r.without}
		default:
			if err := s.applyTo(ctx, d, ledger.Forfeit{Name: d.Name, Rot: d.Rot}); err != nil {
				return nil, err
			}
		}
		said.add(r.statement, r.desktop.Name)
	}
	if len(permit.Leaves) == 0 {
		return said.sentences(), nil
	}
	return said.sentences(), s.applyNow(ctx, permit, string(s.self.Site()))
}
