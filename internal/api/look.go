package api

import (
	"cmp"
	"context"
	"maps"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// lookWithin is how long a silent site may hold up an order for every site, such as a pause or a revocation.
const lookWithin = time.Second

func (s *server) GetRevision(ctx context.Context, q *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	answer, err := look(ctx, s, q)
	if err != nil {
		return nil, err
	}
	return revision.Label(answer, q)
}

func look(ctx context.Context, s *server, q *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	switch subject := q.GetSubject().(type) {
	case *apiv1.GetRevisionRequest_Site:
		site, err := s.fleet.ChooseSite(subject.Site)
		if err = cmp.Or(s.fleet.Forming(cmp.Or(site, s.self.Site())), err); err != nil {
			return nil, err
		}
		return s.countAt(ctx, site, q, string(site), func(state *ledger.State) (uint64, error) { return state.Index, nil })
	case *apiv1.GetRevisionRequest_EverySite:
		return s.everySiteRevision(ctx), nil
	case *apiv1.GetRevisionRequest_DesktopName:
		return s.nameRevision(ctx, q)
	case *apiv1.GetRevisionRequest_User:
		return s.tokensRevision(ctx, s.fleet.Sites(), subject.User)
	case *apiv1.GetRevisionRequest_Settings:
		return s.settingsRevision(ctx), nil
	case *apiv1.GetRevisionRequest_Choice:
		return s.rescue.ChoiceRevision(ctx, q)
	case *apiv1.GetRevisionRequest_Recovery:
		return s.rescue.Revision(ctx)
	case *apiv1.GetRevisionRequest_Roster:
		return fleet.AtSigner(ctx, s.fleet, "", fleet.Peer.GetRevision, q, func(signer roster.Signer) (*apiv1.GetRevisionResponse, error) {
			return revision.Revision{At: signer.Now()}.Answer(), nil
		})
	}
	return nil, fault.Invalid("the call must say what the revision is of")
}

// countAt answers with one count, which it reads from a site's ledger once that shows every order that has been answered.
func (s *server) countAt(ctx context.Context, site cluster.Site, q *apiv1.GetRevisionRequest, key string, count func(*ledger.State) (uint64, error),
) (_ *apiv1.GetRevisionResponse, err error) {
	if site != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.GetRevision, q)
	}
	read := s.local.Read
	if q.GetSite() != "" { // which binds the loss of a node
		read = s.local.ReadEvenIfOutdated
	}
	if err := s.crowd.Admit(ctx, func() error { return read(func(*ledger.State) {}) }); err != nil {
		return nil, err
	}
	if err := s.local.CatchUp(ctx); err != nil {
		return nil, err
	}
	r := revision.Revision{Counts: map[string]uint64{}, At: time.Now()}
	failed := read(func(state *ledger.State) {
		if r.Counts[key], err = count(state); q.GetSite() != "" {
			r.At = state.AfterPauses(r.At)
			r.AddPauses(state.KnownPauses())
			r.AddSuspicion(state.Suspicion.Since)
		}
	})
	return r.Answer(), cmp.Or(failed, err)
}

func (s *server) everySiteRevision(ctx context.Context) *apiv1.GetRevisionResponse {
	all := revision.Revision{Counts: map[string]uint64{}, At: time.Now()}
	for _, answer := range fleet.Gather(ctx, s.fleet.Sites(), lookWithin, func(ctx context.Context, site cluster.Site) (*apiv1.GetRevisionResponse, error) {
		return s.GetRevision(ctx, &apiv1.GetRevisionRequest{Subject: &apiv1.GetRevisionRequest_Site{Site: string(site)}})
	}) {
		if r, _ := revision.Parse(answer.Value.GetRevision()); answer.Err == nil && r != nil {
			if maps.Copy(all.Counts, r.Counts); r.At.After(all.At) && time.Until(r.At) < maxSkew {
				all.At = r.At
			}
		}
	}
	return all.Answer()
}

// nameRevision counts a name's epochs at its registrar, which alone hears of every desktop that has had it.
func (s *server) nameRevision(ctx context.Context, q *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	name := q.GetDesktopName()
	var registrar cluster.Site
	if err := cmp.Or(field.CheckName("desktop", name), s.fleet.Forming(s.self.Site())); err != nil {
		return nil, err
	}
	s.Site.Do(func() { registrar = cmp.Or(s.Site.Agent.State().Registrar(name), s.self.Site()) })
	answer, err := s.epochsAt(ctx, registrar, q)
	if connect.CodeOf(fault.Coded(err)) == connect.CodeUnavailable && len(auth.CallerOf(ctx).Via) == 0 {
		err = fault.Unavailable("desktop %s cannot be created until site %s can grant its name: %s", name, registrar, client.Message(err))
	}
	return answer, err
}

func (s *server) epochsAt(ctx context.Context, registrar cluster.Site, q *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	name := q.GetDesktopName()
	if told, err := s.fleet.Poll(ctx, registrar, directory.Poll{Name: name}); err != nil {
		return nil, err
	} else if told.Grants {
		return revision.Revision{Counts: map[string]uint64{name: uint64(told.Highest)}, At: time.Now()}.Answer(), nil
	}
	return s.countAt(ctx, registrar, q, name, func(state *ledger.State) (uint64, error) {
		if !state.Grants(name) {
			return 0, fault.Unavailable("it has yet to hear from every other site which names are taken: see 'driftdesk status'")
		}
		return uint64(state.Desktop(name).Highest), nil
	})
}

// tokensRevision is a time that is no earlier than any of the user's tokens, whatever the clock of the node that issued it.
// If some site has not answered, that holds only for the desktops that were found, so it names them.
func (s *server) tokensRevision(ctx context.Context, sites []cluster.Site, user string) (*apiv1.GetRevisionResponse, error) {
	if err := field.RequireUser(user); err != nil {
		return nil, err
	}
	r := revision.Revision{Counts: map[string]uint64{}, At: time.Now()}
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	found := s.listUser(ctx, sites, user)
	for _, t := range tokensOf(found.GetDesktops(), found.GetTokens()...) {
		if issued := t.GetIssued().AsTime(); issued.After(r.At) {
			r.At = issued
		}
	}
	if silent := len(found.GetUnreachableSites()); silent > 0 {
		r.Counts[revision.SilentSites] = uint64(silent)
		for _, d := range found.GetDesktops() {
			r.Counts[d.GetName()] = 1
		}
	}
	return r.Answer(), nil
}
