package api

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/census"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) ListDesktops(ctx context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err = cmp.Or(err, field.CheckUser(q.GetUser())); err != nil {
		return nil, err
	}
	answer := s.listAs(ctx, sites, q)
	if len(auth.CallerOf(ctx).Via) == 0 {
		answer.Departed = nil
	}
	if len(answer.GetDesktops())+len(answer.GetTokens()) == 0 {
		err = s.errIfMisspelt(ctx, s.fleet.Sites(), q.GetUser())
	}
	return answer, err
}

// listDesktops returns a user's desktops, or for an empty name all, sorted by name. Tokens are given out by a user's, so that is checked.
func (s *server) listDesktops(ctx context.Context, sites []cluster.Site, user string) (desktops []*apiv1.Desktop, unreachable []string) {
	answer := s.listAs(ctx, sites, &apiv1.ListDesktopsRequest{User: user})
	return answer.GetDesktops(), answer.GetUnreachableSites()
}

// listUser is listDesktops, with the tokens in the sites' records of users.
func (s *server) listUser(ctx context.Context, sites []cluster.Site, user string) *apiv1.ListDesktopsResponse {
	return s.listAs(ctx, sites, &apiv1.ListDesktopsRequest{User: user, WithTokens: true})
}

func (s *server) listAs(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
	all := new(apiv1.ListDesktopsResponse)
	merge := census.Take
	if q.GetBrief() {
		merge = census.TakeBriefly
	}
	all.Desktops, all.UnreachableSites = merge(sites, q, func(sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		round := s.listOnce(ctx, sites, q)
		all.Tokens = tokensOf(nil, slices.Concat(all.GetTokens(), round.GetTokens())...)
		if all.UserSites == nil { // those of the first round, so that the next shows any desktop which has only just left one
			census.AddTraces(all, round)
		}
		all.Departed = round.GetDeparted()
		return round
	})
	return all
}

// listOnce joins the sites' lists as they are.
func (s *server) listOnce(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
	ask := func(ctx context.Context, site cluster.Site) (_ []*apiv1.ListDesktopsResponse, err error) {
		q, answer := proto.CloneOf(q), new(apiv1.ListDesktopsResponse)
		if q.Site = string(site); site != s.self.Site() {
			answer, err = s.listAt(ctx, site, q)
		} else if answer.Desktops, err = s.residents(ctx, q); q.GetWithTokens() {
			answer.Tokens = s.recordedTokens(q.GetUser())
			s.Site.Do(func() { census.AddTraces(answer, census.TracesIn(s.Site.Agent.State(), q.GetUser())) })
		}
		if site == s.self.Site() {
			answer.Departed = s.leavers(q)
		}
		return []*apiv1.ListDesktopsResponse{answer}, err
	}
	if q.GetBrief() {
		ask = fleet.UnlessDown(s.fleet, ask)
	}
	answers, unreachable := fleet.Collect(ctx, sites, ask)
	all := &apiv1.ListDesktopsResponse{UnreachableSites: unreachable}
	for _, answer := range answers {
		all.Desktops, all.Tokens = append(all.Desktops, answer.GetDesktops()...), append(all.Tokens, answer.GetTokens()...)
		all.Departed = append(all.Departed, answer.GetDeparted()...)
		census.AddTraces(all, answer)
	}
	return all
}

// listAt calls another site for a user's list only if that knows of them. Each token and each new desktop needs such a list from every site.
func (s *server) listAt(ctx context.Context, site cluster.Site, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	if has, err := s.fleet.Poll(ctx, site, directory.Poll{User: q.GetUser()}); err != nil || has.None {
		return nil, err
	}
	return fleet.ListAt(ctx, s.fleet, site, fleet.Peer.ListDesktops, q)
}

func (s *server) leavers(q *apiv1.ListDesktopsRequest) (left []*apiv1.Desktop) {
	wanted := census.WantedBy(q)
	s.Site.Do(func() {
		for _, d := range s.Site.Agent.State().Leavers {
			if wanted(d.Name, d.User) {
				left = append(left, &apiv1.Desktop{Name: d.Name, User: d.User, Site: string(d.To), Epoch: uint64(d.Epoch)})
			}
		}
	})
	return left
}

func (s *server) residents(ctx context.Context, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, error) {
	wanted, stuck := census.WantedBy(q), !q.GetNamesOnly() && !q.GetWithTokens() && s.local.Stuck(ctx)
	var views []describe.View
	var desktops []*apiv1.Desktop
	err := s.local.ReadLatest(ctx, func(state *ledger.State) {
		for _, d := range state.Desktops {
			switch listed := d.InUse() || q.GetWithDeleted() && d.Presence == ledger.Resident; {
			case !listed || !wanted(d.Name, d.User):
			case q.GetNamesOnly():
				desktops = append(desktops, &apiv1.Desktop{Name: d.Name, User: d.User, Epoch: uint64(d.Epoch)})
			default:
				views = append(views, s.views.Of(state, d))
			}
		}
		for name, claim := range state.Claims { // a search for twins must find a desktop that is about to exist
			if q.GetAnyCase() && q.GetNamesOnly() && wanted(name, claim.User) {
				desktops = append(desktops, &apiv1.Desktop{Name: name, User: claim.User})
			}
		}
	})
	describe := s.views.Describe
	if q.GetBrief() {
		describe = s.views.DescribeBriefly
	}
	for _, v := range views {
		v.Stuck = stuck
		desktops = append(desktops, describe(v))
	}
	return desktops, err
}
