package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// leaseWithin is how long a declaration of a loss waits for the site's lease. The ledgers hold recoveries back for any that is left.
const leaseWithin = 20 * time.Second

// leaseLeft returns the longest that recoveries may yet wait for a lost site's lease, if every other site answers (R11).
func (s *server) leaseLeft() (longest time.Duration) {
	s.Site.Do(func() {
		if state := s.Site.Agent.State(); state.LostMayRun() && !state.SiteLeases.Unfenced {
			longest = state.SiteLeases.Longest * 11 / 10
		}
	})
	return longest
}

// outwaitLease waits for the lost sites' leases to run out, but no longer than patience.
func (s *server) outwaitLease(ctx context.Context, patience time.Duration) {
	for began := time.Now(); s.leaseLeft() > 0 && time.Since(began) < patience; {
		if pause(ctx, port.Repeat, nil) != nil {
			return
		}
	}
}

// fence follows the declaration of a site's loss. It waits for the site's lease, and says so if that has yet to run out.
func (s *server) fence(ctx context.Context, lost cluster.Site, answer *apiv1.DeclareLostResponse) {
	if len(answer.GetUnreachableSites()) == 0 {
		s.outwaitLease(ctx, leaseWithin)
	}
	if err := s.errIfUnfenced(); err != nil {
		answer.Consequences = append(answer.Consequences, err.Error())
	} else if left := s.leaseLeft(); left > 0 {
		var heedless []cluster.Site
		s.Site.Do(func() { heedless = s.Site.Agent.State().Heedless(s.Site.Agent.State().Directory.Sites...) })
		answer.Consequences = append(answer.Consequences, describeFence(lost, left, heedless))
	}
}

// describeFence says how long recoveries wait. A survivor that records no leases is waited out only after this site's own lease has run out.
func describeFence(lost cluster.Site, lease time.Duration, heedless []cluster.Site) string {
	if len(heedless) > 0 {
		return fmt.Sprintf("upgraded sites recover no desktop of %s until its leases have run out, which takes up to %v, since %s may run an earlier release", lost, 2*lease, prose.Enumerate(heedless))
	}
	return fmt.Sprintf("no desktop of %s runs elsewhere until its lease has run out, which takes up to %v from when it last reached any site", lost, lease)
}

// fenceFor returns once a recovery may be passed on to a site.
func (s *server) fenceFor(ctx context.Context, site cluster.Site) error {
	held := func() (held bool) {
		s.Site.Do(func() { held = s.Site.Agent.State().FencesFor(site) })
		return held
	}
	if held() {
		s.outwaitLease(ctx, s.leaseLeft())
	}
	if !held() {
		return nil
	}
	if err := s.errIfUnfenced(); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return passing(fmt.Errorf("nothing is recovered at %s until every site has heard of the loss, and waited out its lease: see 'driftdesk status'", site))
}

func (s *server) errIfUnfenced() (err error) {
	s.Site.Do(func() { err = s.Site.Agent.State().ErrIfUnfenced() })
	return err
}

// noteSwitchedOff records an operator's word on a lost site. A ledger of an earlier version takes every lost site to be off.
func (s *server) noteSwitchedOff(ctx context.Context, lost cluster.Site) error {
	if err := s.applyNow(ctx, ledger.SwitchedOff{Site: lost}, string(lost)); !errors.Is(err, ledger.ErrTooNew) {
		return err
	}
	return nil
}

// waive lets the site go on without its lease, if a plan that says so has been accepted.
func (s *server) waive(ctx context.Context, accepted recovery.Risks) error {
	if !accepted.Has(recovery.RiskUnleased) {
		return nil
	}
	return s.applyNow(ctx, ledger.WaiveSiteLease{}, string(s.self.Site()))
}
