package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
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
	merge := census
	if q.GetBrief() {
		merge = briefCensus
	}
	all.Desktops, all.UnreachableSites = merge(sites, q, func(sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		round := s.listOnce(ctx, sites, q)
		all.Tokens = tokensOf(nil, slices.Concat(all.GetTokens(), round.GetTokens())...)
		if all.UserSites == nil { // those of the first round, so that the next shows any desktop which has only just left one
			addTraces(all, round)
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
			answer, err = fleet.ListAt(ctx, s.fleet, site, fleet.Peer.ListDesktops, q)
		} else if answer.Desktops, err = s.residents(ctx, q); q.GetWithTokens() {
			answer.Tokens = s.recordedTokens(q.GetUser())
			s.Site.Do(func() { addTraces(answer, tracesIn(s.Site.Agent.State(), q.GetUser())) })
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
		addTraces(all, answer)
	}
	return all
}

// tracesIn returns what a ledger knows of a user's name, apart from its own desktops and tokens.
func tracesIn(state *ledger.State, user string) *apiv1.ListDesktopsResponse {
	return &apiv1.ListDesktopsResponse{
		UserSites: state.KeptElsewhere(user), UserGeneration: state.Generations[user], UserSequels: state.Sequels[user],
	}
}

func addTraces(all, answer *apiv1.ListDesktopsResponse) {
	if all.UserSites == nil {
		all.UserSites, all.UserSequels = map[string]uint64{}, map[uint64]uint64{}
	}
	maps.Copy(all.UserSequels, answer.GetUserSequels())
	for site, generation := range answer.GetUserSites() {
		all.UserSites[site] = max(all.GetUserSites()[site], generation)
	}
	all.UserGeneration = max(all.GetUserGeneration(), answer.GetUserGeneration())
}

// census merges the sites' lists. They answer at different times, so a desktop that moves meanwhile may be in two, where the higher epoch
// counts, or in none. So those that answered are asked again. One that is in neither round has left some site in between, and that says so.
func census(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse,
) (desktops []*apiv1.Desktop, unreachable []string) {
	var moved []*apiv1.Desktop // since the round before
	epochs := map[string]uint64{}
	round := func(q *apiv1.ListDesktopsRequest) []*apiv1.Desktop {
		answer := ask(field.Without(sites, unreachable), q)
		unreachable = append(unreachable, answer.GetUnreachableSites()...)
		moved = slices.DeleteFunc(latest(slices.Clone(answer.GetDeparted())), func(d *apiv1.Desktop) bool { return d.GetEpoch() <= epochs[d.GetName()] })
		for _, d := range moved {
			epochs[d.GetName()] = d.GetEpoch()
		}
		return answer.GetDesktops()
	}
	if desktops = latest(round(q)); len(sites) < 2 {
		return desktops, unreachable
	}
	missing := func(d *apiv1.Desktop) bool { return !isListed(desktops, d.GetName()) }
	var named []*apiv1.Desktop
	names := proto.CloneOf(q)
	if names.NamesOnly = true; q.GetUser() != "" || q.GetNamesOnly() { // which is no longer than that
		desktops = latest(append(round(q), desktops...))
	} else {
		named = round(names)
	}
	for try := 0; try < maxRecounts && slices.ContainsFunc(slices.Concat(named, moved), missing); try++ {
		desktops = latest(append(round(q), desktops...))
	}
	for _, d := range moved {
		if missing(d) && !slices.Contains(unreachable, d.GetSite()) { // so that the list does not pass for whole
			unreachable = append(unreachable, d.GetSite())
		}
	}
	return desktops, unreachable
}

// maxRecounts ends the search for a desktop that has been deleted since it was named, or that keeps moving.
const maxRecounts = 3

// latest sorts desktops by name, and keeps the highest epoch of each.
func latest(desktops []*apiv1.Desktop) []*apiv1.Desktop {
	desktops = withoutHeldTwins(desktops, func(*apiv1.Desktop) bool { return false })
	slices.SortStableFunc(desktops, func(a, b *apiv1.Desktop) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()))
	})
	return slices.CompactFunc(desktops, func(a, b *apiv1.Desktop) bool { return a.GetName() == b.GetName() })
}

type listed interface {
	GetName() string
	GetSite() string
	GetHeldForTwin() bool
}

// withoutHeldTwins drops each held copy whose usable twin is listed by its own site. The held one often has the higher epoch.
func withoutHeldTwins[D listed](desktops []D, hearsay func(D) bool) []D {
	if !slices.ContainsFunc(desktops, D.GetHeldForTwin) {
		return desktops
	}
	usableAt := map[string]string{}
	for _, d := range desktops {
		if !d.GetHeldForTwin() && !hearsay(d) {
			usableAt[d.GetName()] = d.GetSite()
		}
	}
	return slices.DeleteFunc(desktops, func(d D) bool {
		site, ok := usableAt[d.GetName()]
		return d.GetHeldForTwin() && ok && site != d.GetSite()
	})
}

func matcher(q *apiv1.ListDesktopsRequest) func(wanted, name string) bool {
	return func(wanted, name string) bool {
		return wanted == "" || wanted == name || q.GetAnyCase() && strings.EqualFold(wanted, name)
	}
}

func (s *server) leavers(q *apiv1.ListDesktopsRequest) (left []*apiv1.Desktop) {
	wanted := wantedBy(q)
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
	wanted, stuck := wantedBy(q), !q.GetNamesOnly() && !q.GetWithTokens() && s.local.Stuck(ctx)
	var views []view
	var desktops []*apiv1.Desktop
	err := s.local.ReadLatest(ctx, func(state *ledger.State) {
		for _, d := range state.Desktops {
			switch listed := d.InUse() || q.GetWithDeleted() && d.Presence == ledger.Resident; {
			case !listed || !wanted(d.Name, d.User):
			case q.GetNamesOnly():
				desktops = append(desktops, &apiv1.Desktop{Name: d.Name, User: d.User, Epoch: uint64(d.Epoch)})
			default:
				views = append(views, s.viewOf(state, d))
			}
		}
		for name, claim := range state.Claims { // a search for twins must find a desktop that is about to exist
			if q.GetAnyCase() && q.GetNamesOnly() && wanted(name, claim.User) {
				desktops = append(desktops, &apiv1.Desktop{Name: name, User: claim.User})
			}
		}
	})
	describe := s.describe
	if q.GetBrief() {
		describe = s.describeBriefly
	}
	for _, v := range views {
		v.stuck = stuck
		desktops = append(desktops, describe(v))
	}
	return desktops, err
}
