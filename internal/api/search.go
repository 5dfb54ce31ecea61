package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/census"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

const (
	maxQuery = 200

	largestPage = 200
)

// SearchDesktops merges a page from each site. In place of a silent site's desktops come the other
// sites' records of them: a name's registrars, and the sites that it has left, know where it last was.
func (s *server) SearchDesktops(ctx context.Context, q *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	if len(q.GetQuery()) > maxQuery || q.GetLimit() > largestPage || len(q.GetNames()) > largestPage {
		return nil, fault.Invalid("a search has at most %d bytes, and a page at most %d desktops", maxQuery, largestPage)
	}
	if q.Limit = cmp.Or(q.GetLimit(), census.UsualPage); q.GetThisSite() {
		return s.searchHere(ctx, q)
	}
	wanted, err := s.fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	return s.searchAmong(ctx, wanted, slices.DeleteFunc(slices.Clone(wanted), s.Members.Answers), q), nil
}

// searchAmong asks at once for hearsay of the sites that will probably be silent again, which spares a round if they are.
func (s *server) searchAmong(ctx context.Context, wanted, doubted []cluster.Site, q *apiv1.SearchDesktopsRequest) *apiv1.SearchDesktopsResponse {
	isSilent := func(site cluster.Site) bool { return slices.Contains(q.GetSilentSites(), string(site)) }
	answer := census.FillPage(q, func(round *apiv1.SearchDesktopsRequest) []*apiv1.SearchDesktopsResponse {
		for again := true; ; again = false {
			sites := wanted
			if q.GetSite() != "" && isSilent(wanted[0]) {
				sites = s.fleet.Sites()
			}
			expected := field.Texts(slices.DeleteFunc(doubted, isSilent))
			round.SilentSites, doubted = slices.Concat(q.GetSilentSites(), expected), nil
			pages, failed := s.searchSites(ctx, field.Without(sites, q.GetSilentSites()), round)
			if q.SilentSites = append(q.SilentSites, failed...); len(pages) > 0 && slices.Equal(failed, expected) || !again {
				return pages
			}
		}
	})
	answer.UnreachableSites = field.Texts(slices.DeleteFunc(slices.Clone(wanted), func(site cluster.Site) bool { return !isSilent(site) }))
	return answer
}

func (s *server) searchSites(ctx context.Context, sites []cluster.Site, q *apiv1.SearchDesktopsRequest) ([]*apiv1.SearchDesktopsResponse, []string) {
	q = proto.CloneOf(q)
	q.ThisSite = true
	one := func(page *apiv1.SearchDesktopsResponse, err error) ([]*apiv1.SearchDesktopsResponse, error) {
		return []*apiv1.SearchDesktopsResponse{page}, err
	}
	return fleet.List(ctx, s.fleet, sites, func(ctx context.Context) ([]*apiv1.SearchDesktopsResponse, error) { return one(s.searchHere(ctx, q)) },
		func(ctx context.Context, site cluster.Site) ([]*apiv1.SearchDesktopsResponse, error) {
			return one(fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.SearchDesktops, q))
		})
}

func (s *server) searchHere(ctx context.Context, q *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	if len(q.GetNames()) > 0 {
		var known *apiv1.SearchDesktopsResponse
		err := s.local.ReadLatest(ctx, func(state *ledger.State) { known = census.LastHeardOf(state, q.GetNames()) })
		return known, err
	}
	var records []census.Record
	stuck := s.local.Stuck(ctx)
	var goal recovery.Goal
	if err := s.local.ReadLatest(ctx, func(state *ledger.State) {
		records, goal = census.Candidates(state, q), recovery.GoalOf(state, s.Roster, s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal()))
		for i, r := range records {
			records[i].Troubled = q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED && r.Presence == ledger.Resident && s.views.Of(state, r.Desktop).Trouble() != ""
		}
	}); err != nil {
		return nil, err
	}
	if now := time.Now(); q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_EXPOSED {
		records = slices.DeleteFunc(records, func(r census.Record) bool { return !goal.MissedBy(r.Desktop, now) })
	}
	page, matches, more := census.Search(records, q)
	views := make([]describe.View, len(page))
	err := s.local.Read(func(state *ledger.State) {
		for i, r := range page {
			views[i] = s.views.Of(state, r.Desktop)
			views[i].Stuck, page[i].Degraded = stuck, state.LacksCurrentCopy(r.Desktop)
		}
	})
	if err != nil {
		return nil, err
	}
	answer := &apiv1.SearchDesktopsResponse{Matches: uint32(matches), More: more}
	lost := s.local.LostSites()
	for i, v := range views {
		d := &apiv1.DesktopSummary{Name: v.Name, Site: string(v.Site), Epoch: uint64(v.Epoch), Hearsay: v.Presence != ledger.Resident}
		if answer.Desktops = append(answer.Desktops, d); !d.GetHearsay() {
			d.State, d.Host, d.User, d.Image, d.MemoryBytes = v.State(), string(v.Host.Node), v.User, v.Spec.Image, uint64(v.Spec.MemoryBytes)
			d.StandbySites, d.Move, d.Degraded, d.Pinned = field.Texts(standbySites(v.Desktop, lost)), s.outline(v), page[i].Degraded, v.Pin != nil
			d.Deletion, d.Trouble, d.HeldForTwin, d.Offsite = describe.Deletion(v.Deletion), v.Trouble(), v.Twinned, v.DescribeOffsite()
		} else if slices.Contains(lost, v.Site) {
			d.Trouble = "its site was lost: see 'driftdesk desktop recover'"
		}
	}
	return answer, nil
}
