package api

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) ListDesktops(ctx context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	sites, err := s.chooseSites(q.GetSite())
	if err = cmp.Or(err, checkUser(q.GetUser())); err != nil {
		return nil, err
	}
	desktops, unreachable := s.listDesktopsAs(ctx, sites, q)
	if len(desktops) == 0 {
		err = s.errIfMisspelt(ctx, q.GetUser())
	}
	return &apiv1.ListDesktopsResponse{Desktops: desktops, UnreachableSites: unreachable}, err
}

// listDesktops returns a user's desktops, or for an empty name all, sorted by name. Tokens are given out by a user's, so that is checked.
func (s *server) listDesktops(ctx context.Context, sites []cluster.Site, user string) (desktops []*apiv1.Desktop, unreachable []string) {
	return s.listDesktopsAs(ctx, sites, &apiv1.ListDesktopsRequest{User: user})
}

func (s *server) listDesktopsAs(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) (desktops []*apiv1.Desktop, unreachable []string) {
	return census(sites, q, func(sites []cluster.Site, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
		return s.listOnce(ctx, sites, q)
	})
}

// listOnce joins the sites' lists as they are.
func (s *server) listOnce(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) (desktops []*apiv1.Desktop, unreachable []string) {
	here := func(ctx context.Context) ([]*apiv1.Desktop, error) { return s.residents(ctx, q) }
	return list(ctx, s, sites, here, func(ctx context.Context, site cluster.Site) ([]*apiv1.Desktop, error) {
		q := proto.CloneOf(q)
		q.Site = string(site)
		answer, err := listAt(ctx, s, site, peer.ListDesktops, q)
		return answer.GetDesktops(), err
	})
}

// census merges the sites' lists. They answer at different times, so a desktop that moves meanwhile may be in two, where the higher epoch
// counts, or in none. So those that answered are asked for their names again, and for their lists if that shows one more.
// A desktop is then missed only if it has changed site during each round.
func census(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string),
) (desktops []*apiv1.Desktop, unreachable []string) {
	round := func(q *apiv1.ListDesktopsRequest) []*apiv1.Desktop {
		found, silent := ask(without(sites, unreachable), q)
		unreachable = append(unreachable, silent...)
		return found
	}
	if desktops = latest(round(q)); len(sites) < 2 {
		return desktops, unreachable
	}
	missing := func(d *apiv1.Desktop) bool {
		_, found := slices.BinarySearchFunc(desktops, d.GetName(), func(d *apiv1.Desktop, name string) int { return cmp.Compare(d.GetName(), name) })
		return !found
	}
	names := proto.CloneOf(q)
	if names.NamesOnly = true; q.GetUser() != "" || q.GetNamesOnly() { // which is no longer than that
		return latest(append(round(q), desktops...)), unreachable
	}
	named := round(names)
	for try := 0; try < maxRecounts && slices.ContainsFunc(named, missing); try++ {
		desktops = latest(append(round(q), desktops...))
	}
	return desktops, unreachable
}

// maxRecounts ends the search for a desktop that has been deleted since it was named.
const maxRecounts = 2

// latest sorts desktops by name, and keeps the highest epoch of each.
func latest(desktops []*apiv1.Desktop) []*apiv1.Desktop {
	slices.SortStableFunc(desktops, func(a, b *apiv1.Desktop) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()))
	})
	return slices.CompactFunc(desktops, func(a, b *apiv1.Desktop) bool { return a.GetName() == b.GetName() })
}

func (s *server) residents(ctx context.Context, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, error) {
	matches := func(wanted, name string) bool {
		return wanted == "" || wanted == name || q.GetAnyCase() && strings.EqualFold(wanted, name)
	}
	var views []view
	var desktops []*apiv1.Desktop
	err := s.readLatest(ctx, func(state *ledger.State) {
		for _, d := range state.Desktops {
			switch listed := d.InUse() || q.GetWithDeleted() && d.Presence == ledger.Resident; {
			case !listed || !matches(q.GetUser(), d.User) || !matches(q.GetName(), d.Name):
			case q.GetNamesOnly():
				desktops = append(desktops, &apiv1.Desktop{Name: d.Name, User: d.User, Epoch: uint64(d.Epoch)})
			default:
				views = append(views, s.viewOf(state, d))
			}
		}
	})
	for _, v := range views {
		desktops = append(desktops, s.describe(v))
	}
	return desktops, err
}
