package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) ListDesktops(ctx context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	sites, err := s.chooseSites(q.GetSite())
	if err = cmp.Or(err, checkUser(q.GetUser())); err != nil {
		return nil, err
	}
	answer := s.listAs(ctx, sites, q)
	if len(answer.GetDesktops())+len(answer.GetTokens())+len(answer.GetUnreachableSites()) == 0 {
		err = s.errIfMisspelt(ctx, s.sites(), q.GetUser())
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
	all.Desktops, all.UnreachableSites = census(sites, q, func(sites []cluster.Site, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
		round := s.listOnce(ctx, sites, q)
		all.Tokens = tokensOf(nil, slices.Concat(all.GetTokens(), round.GetTokens())...)
		return round.GetDesktops(), round.GetUnreachableSites()
	})
	return all
}

// listOnce joins the sites' lists as they are.
func (s *server) listOnce(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
	answers, unreachable := collect(ctx, sites, unlessDown(s, func(ctx context.Context, site cluster.Site) (_ []*apiv1.ListDesktopsResponse, err error) {
		allTokens := q.GetWithTokens() && q.GetUser() == ""
		if has, err := s.poll(ctx, site, directory.Poll{Name: q.GetName(), User: q.GetUser()}); err != nil || has.None && !allTokens {
			return nil, err
		}
		q, answer := proto.CloneOf(q), new(apiv1.ListDesktopsResponse)
		if q.Site = string(site); site != s.self.Site() {
			answer, err = listAt(ctx, s, site, peer.ListDesktops, q)
		} else if answer.Desktops, err = s.residents(ctx, q); q.GetWithTokens() {
			answer.Tokens = s.recordedTokens(q.GetUser())
		}
		return []*apiv1.ListDesktopsResponse{answer}, err
	}))
	all := &apiv1.ListDesktopsResponse{UnreachableSites: unreachable}
	for _, answer := range answers {
		all.Desktops, all.Tokens = append(all.Desktops, answer.GetDesktops()...), append(all.Tokens, answer.GetTokens()...)
	}
	return all
}

// census merges the sites' lists. They answer at different times, so a desktop that moves meanwhile may be in two, where the higher epoch
// counts, or in none. So those that answered are asked for their names again, which they give only if those have changed, and for their lists if that shows one more.
// A desktop is then missed only if it has changed site during each round.
func census(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string),
) (desktops []*apiv1.Desktop, unreachable []string) {
	round := func(q *apiv1.ListDesktopsRequest) []*apiv1.Desktop {
		found, silent := ask(without(sites, unreachable), q)
		unreachable = append(unreachable, silent...)
		return found
	}
	found, first := newest{}, round(q)
	found.add(first)
	switch names := proto.CloneOf(q); {
	case len(sites) < 2:
	case q.GetUser() != "" || q.GetNamesOnly(): // which is no longer than that
		found.add(round(q))
	default:
		names.NamesOnly, names.KnownLists = true, digests(first)
		missing := slices.DeleteFunc(round(names), found.has)
		found.add(slices.DeleteFunc(slices.Clone(missing), func(d *apiv1.Desktop) bool { return d.GetSite() == "" })) // see Brief
		for try := 0; try < maxRecounts && slices.ContainsFunc(missing, func(d *apiv1.Desktop) bool { return !found.has(d) }); try++ {
			found.add(round(q))
		}
	}
	return found.sorted(), unreachable
}

// digests returns a sum of the hashes of the names in each site's list.
func digests(desktops []*apiv1.Desktop) []uint64 {
	sums := map[string]uint64{}
	for _, d := range desktops {
		sums[d.GetSite()] += xxh3.HashString(d.GetName())
	}
	return slices.Collect(maps.Values(sums))
}

// maxRecounts ends the search for a desktop that has been deleted since it was named.
const maxRecounts = 2

// newest keeps the highest epoch of each name, and of two with that the later.
type newest map[string]*apiv1.Desktop

func (n newest) has(d *apiv1.Desktop) bool { return n[d.GetName()] != nil }

func (n newest) sorted() (desktops []*apiv1.Desktop) {
	for _, name := range slices.Sorted(maps.Keys(n)) {
		desktops = append(desktops, n[name])
	}
	return desktops
}

// latest sorts desktops by name, and keeps the newest of each.
func latest(desktops []*apiv1.Desktop) []*apiv1.Desktop {
	n := newest{}
	n.add(desktops)
	return n.sorted()
}

func (n newest) add(desktops []*apiv1.Desktop) {
	for _, d := range desktops {
		if d.GetEpoch() >= n[d.GetName()].GetEpoch() {
			n[d.GetName()] = d
		}
	}
}

// toList returns the records that a site's list has, unless the caller knows all their names.
func toList(state *ledger.State, q *apiv1.ListDesktopsRequest) (records []*ledger.Desktop) {
	matches := func(wanted, name string) bool {
		return wanted == "" || wanted == name || q.GetAnyCase() && strings.EqualFold(wanted, name)
	}
	var digest uint64
	for _, d := range state.Desktops {
		if (d.InUse() || q.GetWithDeleted() && d.Presence == ledger.Resident) && matches(q.GetUser(), d.User) && matches(q.GetName(), d.Name) {
			records, digest = append(records, d), digest+xxh3.HashString(d.Name)
		}
	}
	if slices.Contains(q.GetKnownLists(), digest) {
		return nil
	}
	return records
}

func (s *server) residents(ctx context.Context, q *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, error) {
	var views []view
	var desktops []*apiv1.Desktop
	err := s.readLatest(ctx, func(state *ledger.State) {
		for _, d := range toList(state, q) {
			if q.GetNamesOnly() && (!q.GetBrief() || !justArrived(d)) {
				desktops = append(desktops, &apiv1.Desktop{Name: d.Name, User: d.User, Epoch: uint64(d.Epoch)})
			} else {
				views = append(views, s.viewOf(state, d))
			}
		}
	})
	for _, v := range views {
		if q.GetBrief() {
			desktops = append(desktops, s.describeBriefly(v))
		} else {
			desktops = append(desktops, s.describe(v))
		}
	}
	return desktops, err
}

func justArrived(d *ledger.Desktop) bool {
	return slices.ContainsFunc(d.Moves, func(m ledger.Move) bool { return m.Outcome == ledger.Arrived && time.Since(m.Ended) < time.Minute })
}

func (s *server) describeBriefly(v view) *apiv1.Desktop {
	d := &apiv1.Desktop{
		Name: v.Name, State: v.state(), Site: string(v.Site), Host: string(v.Host.Node), Epoch: uint64(v.Epoch), MemoryBytes: uint64(v.Spec.MemoryBytes),
		Image: v.Spec.Image, User: v.User, Guest: v.Spec.Guest, Pin: describePin(v.Pin), Trouble: v.trouble(),
	}
	if v.Pending() != nil {
		d.Moves = []*apiv1.Move{s.outline(v)}
	}
	return d
}
