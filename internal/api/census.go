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
	return census(sites, q.GetUser() != "" && len(sites) > 1, func(sites []cluster.Site) ([]*apiv1.Desktop, []string) { return s.listOnce(ctx, sites, q) })
}

// listOnce joins the sites' lists as they are.
func (s *server) listOnce(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) (desktops []*apiv1.Desktop, unreachable []string) {
	here := func() ([]*apiv1.Desktop, error) {
		all, err := s.residents(ctx, q)
		if q.GetNamesOnly() {
			for i, d := range all {
				all[i] = &apiv1.Desktop{Name: d.GetName(), User: d.GetUser(), Epoch: d.GetEpoch()}
			}
		}
		return all, err
	}
	return list(ctx, s, sites, here, func(ctx context.Context, site cluster.Site) ([]*apiv1.Desktop, error) {
		q := proto.CloneOf(q)
		q.Site = string(site)
		answer, err := listAt(ctx, s, site, peer.ListDesktops, q)
		return answer.GetDesktops(), err
	})
}

// census merges the sites' lists. They answer at different times, so a desktop that moves meanwhile may be in two, where
// the higher epoch counts, or in none. A check asks again those that answered, and misses it only if it moves again.
func census(sites []cluster.Site, check bool, ask func([]cluster.Site) ([]*apiv1.Desktop, []string)) ([]*apiv1.Desktop, []string) {
	desktops, unreachable := ask(sites)
	if check {
		later, silent := ask(without(sites, unreachable))
		desktops, unreachable = append(later, desktops...), append(unreachable, silent...)
	}
	return latest(desktops), unreachable
}

// latest sorts desktops by name, and keeps the highest epoch of each.
func latest(desktops []*apiv1.Desktop) []*apiv1.Desktop {
	slices.SortStableFunc(desktops, func(a, b *apiv1.Desktop) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()))
	})
	return slices.CompactFunc(desktops, func(a, b *apiv1.Desktop) bool { return a.GetName() == b.GetName() })
}

func (s *server) residents(ctx context.Context, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, error) {
	if q.GetUser() != "" { // tokens are given out by this list, so it must have the latest changes
		if err := s.catchUp(ctx); err != nil {
			return nil, err
		}
	}
	matches := func(wanted, name string) bool {
		return wanted == "" || wanted == name || q.GetAnyCase() && strings.EqualFold(wanted, name)
	}
	var views []view
	err := s.read(func(state *ledger.State) {
		for _, d := range state.Desktops {
			if (d.InUse() || q.GetWithDeleted() && d.Presence == ledger.Resident) && matches(q.GetUser(), d.User) && matches(q.GetName(), d.Name) {
				views = append(views, s.viewOf(state, d))
			}
		}
	})
	desktops := make([]*apiv1.Desktop, len(views))
	for i, v := range views {
		desktops[i] = s.describe(v)
	}
	return desktops, err
}
