package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// retireEvery is how often a signer tries again while some site is silent.
const retireEvery = 5 * time.Second

// RetireKeys has a signer take from each revoked admin's key the power to sign new losses (N3). It returns when ctx ends.
func (s *Registry) RetireKeys(ctx context.Context) {
	for ctx.Err() == nil {
		view := s.Members.View()
		if ids := view.Unretired(); len(ids) > 0 {
			if err := s.retire(ctx, ids); err != nil {
				s.Log.Debug("cannot retire the keys of revoked credentials", "error", err)
			}
		}
		_ = clock.Pause(ctx, retireEvery, view.Stale)
	}
}

// retire first sees that every site has heard of the revocations, and then that none knows of a loss which this one does not.
func (s *Registry) retire(ctx context.Context, ids []pki.CredentialID) error {
	signer, err := s.Members.Signer()
	if err != nil {
		return err
	}
	token, err := signer.Viewer()
	if err != nil {
		return err
	}
	ctx = auth.WithBearer(ctx, token)
	if unheard := s.spreadRoster(ctx); len(unheard) > 0 {
		return fmt.Errorf("%s may not have heard", prose.Enumerate(unheard))
	}
	lost := s.Ledger.LostSites()
	sites := field.Without(s.Roster.Sites(), field.Texts(lost))
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, s.StatusOf) {
		if r.Err != nil || !knowsOnly(r.Value, lost) {
			return fmt.Errorf("site %s may know of another loss", sites[i])
		}
	}
	if err := signer.Retire(ids, lost); err != nil {
		return err
	}
	for _, id := range ids {
		s.Ledger.Note(ctx, "operator.retired", s.Members.View().Credentials[id].Operator, "credential "+string(id)+" can no longer sign the loss of a site")
	}
	return nil
}

func knowsOnly(site *apiv1.Site, lost []cluster.Site) bool {
	return site.GetLeader() != "" && site.GetProtocol() >= ledger.OldestServed &&
		!slices.ContainsFunc(site.GetLostSites(), func(other string) bool { return !slices.Contains(lost, cluster.Site(other)) })
}
