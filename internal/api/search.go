package api

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/survey"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

const (
	maxQuery    = 200
	usualPage   = 50
	largestPage = 200
)

// SearchDesktops merges a page from each site. In place of a silent site's desktops come the other
// sites' records of them: a name's registrars, and the sites that it has left, know where it last was.
func (s *server) SearchDesktops(ctx context.Context, q *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	if len(q.GetQuery()) > maxQuery || q.GetLimit() > largestPage || len(q.GetNames()) > largestPage {
		return nil, fault.Invalid("a search has at most %d bytes, and a page at most %d desktops", maxQuery, largestPage)
	}
	if q.Limit = cmp.Or(q.GetLimit(), usualPage); q.GetThisSite() {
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
	answer := fillPage(q, func(round *apiv1.SearchDesktopsRequest) []*apiv1.SearchDesktopsResponse {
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

// fillPage leaves out hearsay that some site knows to be old. That site's own record need not match the search, so it is asked for by name.
func fillPage(q *apiv1.SearchDesktopsRequest, ask func(*apiv1.SearchDesktopsRequest) []*apiv1.SearchDesktopsResponse) *apiv1.SearchDesktopsResponse {
	answer, limit := new(apiv1.SearchDesktopsResponse), int(q.GetLimit())
	for next := proto.CloneOf(q); ; {
		page := mergePages(ask(next), limit)
		var rumoured []string
		for _, d := range page.GetDesktops() {
			if next.After = d.GetName(); d.GetHearsay() {
				rumoured = append(rumoured, d.GetName())
			}
		}
		var latest []*apiv1.DesktopSummary
		if len(rumoured) > 0 {
			latest = mergePages(ask(&apiv1.SearchDesktopsRequest{Names: rumoured, Limit: 1}), math.MaxInt).GetDesktops()
		}
		answer.Desktops = append(answer.Desktops, slices.DeleteFunc(page.GetDesktops(), func(d *apiv1.DesktopSummary) bool {
			return d.GetHearsay() && slices.ContainsFunc(latest, func(l *apiv1.DesktopSummary) bool {
				return l.GetName() == d.GetName() && l.GetEpoch() >= d.GetEpoch() && (l.GetSite() != d.GetSite() || !l.GetHearsay())
			})
		})...)
		if answer.Matches, answer.More = page.GetMatches(), page.GetMore() || len(answer.Desktops) > limit; !answer.More || len(answer.Desktops) >= limit {
			answer.Desktops = answer.Desktops[:min(len(answer.Desktops), limit)]
			return answer
		}
	}
}

// lastHeardOf says where a site last knew each desktop to be. A deletion or an erasure is no mere hearsay.
func lastHeardOf(state *ledger.State, names []string) *apiv1.SearchDesktopsResponse {
	answer := new(apiv1.SearchDesktopsResponse)
	for _, name := range names {
		if d := state.Desktop(name); d.Presence != ledger.Unknown {
			known := &apiv1.DesktopSummary{Name: name, Site: string(d.Site), Epoch: uint64(d.Epoch), Hearsay: d.Presence == ledger.Away && !heardDeleted(d)}
			if answer.Desktops = append(answer.Desktops, known); d.Presence == ledger.Deleted || heardDeleted(d) {
				known.State = apiv1.DesktopState_DESKTOP_STATE_DELETED
			}
		}
	}
	return answer
}

// heardDeleted reports whether the last news of a desktop at another site was its deletion.
func heardDeleted(d *ledger.Desktop) bool {
	return d.Presence == ledger.Away && d.Trashed != 0 && max(d.Trashed, d.StillTrashed) >= d.Epoch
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
		err := s.local.ReadLatest(ctx, func(state *ledger.State) { known = lastHeardOf(state, q.GetNames()) })
		return known, err
	}
	var records []record
	stuck := s.local.Stuck(ctx)
	var goal recovery.Goal
	if err := s.local.ReadLatest(ctx, func(state *ledger.State) {
		records, goal = candidates(state, q), recovery.GoalOf(state, s.Roster, s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal()))
		for i, r := range records {
			records[i].troubled = q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED && r.Presence == ledger.Resident && s.viewOf(state, r.Desktop).trouble() != ""
		}
	}); err != nil {
		return nil, err
	}
	if now := time.Now(); q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_EXPOSED {
		records = slices.DeleteFunc(records, func(r record) bool { return !goal.MissedBy(r.Desktop, now) })
	}
	page, matches, more := search(records, q)
	views := make([]view, len(page))
	err := s.local.Read(func(state *ledger.State) {
		for i, r := range page {
			views[i] = s.viewOf(state, r.Desktop)
			views[i].stuck, page[i].degraded = stuck, state.LacksCurrentCopy(r.Desktop)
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
			d.State, d.Host, d.User, d.Image, d.MemoryBytes = v.state(), string(v.Host.Node), v.User, v.Spec.Image, uint64(v.Spec.MemoryBytes)
			d.StandbySites, d.Move, d.Degraded, d.Pinned = field.Texts(standbySites(v.Desktop, lost)), s.outline(v), page[i].degraded, v.Pin != nil
			d.Deletion, d.Trouble, d.HeldForTwin, d.Offsite = describeDeletion(v.Deletion), v.trouble(), v.twinned, v.describeOffsite()
		} else if slices.Contains(lost, v.Site) {
			d.Trouble = "its site was lost: see 'driftdesk desktop recover'"
		}
	}
	return answer, nil
}

// A record is a ledger's record, with what only the whole state can say of it.
type record struct {
	*ledger.Desktop
	degraded bool
	troubled bool // its row would say why it does not run, or cannot be used
}

// candidates is the part of a search that holds up the site's loop.
func candidates(state *ledger.State, q *apiv1.SearchDesktopsRequest) []record {
	records := make([]record, 0, len(state.Desktops))
	for _, d := range state.Desktops {
		switch {
		case q.GetSite() != "" && q.GetSite() != string(d.Site):
		case d.Presence == ledger.Resident && q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_UNREACHABLE && !survey.OutOfReach(state, d):
		case d.Presence == ledger.Resident:
			records = append(records, record{Desktop: d, degraded: q.GetFilter() == apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED && (state.LacksCurrentCopy(d) || survey.OutOfReach(state, d))})
		case heardDeleted(d):
		case d.Presence == ledger.Away && slices.Contains(q.GetSilentSites(), string(d.Site)),
			state.Orphaned(d) && q.GetFilter() != apiv1.DesktopFilter_DESKTOP_FILTER_UNREACHABLE:
			records = append(records, record{Desktop: d})
		}
	}
	return records
}

// search returns a page of the records that match, how many residents match in all, and whether another page follows.
func search(records []record, q *apiv1.SearchDesktopsRequest) (page []record, matches int, more bool) {
	words, limit := strings.Fields(strings.ToLower(q.GetQuery())), int(q.GetLimit())
	for _, r := range records {
		if !r.passes(q.GetFilter()) || slices.ContainsFunc(words, func(word string) bool { return !r.mentions(word) }) {
			continue
		}
		if r.Presence == ledger.Resident {
			matches++
		}
		if r.Name > q.GetAfter() && (len(page) <= limit || r.Name < page[limit].Name) {
			i, _ := slices.BinarySearchFunc(page, r.Name, func(r record, name string) int { return cmp.Compare(r.Name, name) })
			page = slices.Insert(page[:min(len(page), limit)], i, r)
		}
	}
	return page[:min(len(page), limit)], matches, len(page) > limit
}

func (r record) mentions(word string) bool {
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), word) }
	if r.Presence != ledger.Resident {
		return has(r.Name) || has(string(r.Site))
	}
	return has(r.Name) || has(r.User) || has(string(r.Host.Node)) || has(r.Spec.Image)
}

func (r record) passes(filter apiv1.DesktopFilter) bool {
	resident := r.Presence == ledger.Resident
	if filter == apiv1.DesktopFilter_DESKTOP_FILTER_EXPOSED { // which only the site's goal can say
		return true
	}
	if deleted := r.Deletion != nil; deleted || filter == apiv1.DesktopFilter_DESKTOP_FILTER_DELETED {
		return deleted && filter == apiv1.DesktopFilter_DESKTOP_FILTER_DELETED
	}
	switch filter {
	case apiv1.DesktopFilter_DESKTOP_FILTER_MOVING:
		return resident && r.Pending() != nil
	case apiv1.DesktopFilter_DESKTOP_FILTER_STOPPED:
		return resident && r.Off()
	case apiv1.DesktopFilter_DESKTOP_FILTER_ASLEEP:
		return resident && r.Asleep()
	case apiv1.DesktopFilter_DESKTOP_FILTER_REBOOTED:
		return survey.RebootedLately(r.Desktop)
	case apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED:
		m := r.Move("")
		return !resident || r.degraded || r.troubled || r.HeldUp() != "" || r.CrashLoop() != "" || m != nil && (m.Outcome == ledger.Refused || m.Outcome == ledger.Failed)
	default:
		return true
	}
}

// mergePages keeps, of the sites' accounts of one name, that of the highest epoch, and at a tie the owner's.
func mergePages(pages []*apiv1.SearchDesktopsResponse, limit int) *apiv1.SearchDesktopsResponse {
	all := new(apiv1.SearchDesktopsResponse)
	for _, page := range pages {
		all.Desktops, all.Matches, all.More = append(all.Desktops, page.GetDesktops()...), all.GetMatches()+page.GetMatches(), all.GetMore() || page.GetMore()
	}
	all.Desktops = withoutHeldTwins(all.Desktops, (*apiv1.DesktopSummary).GetHearsay)
	slices.SortFunc(all.Desktops, func(a, b *apiv1.DesktopSummary) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()), cmp.Compare(b.GetState(), a.GetState()))
	})
	all.Desktops = slices.CompactFunc(all.Desktops, func(a, b *apiv1.DesktopSummary) bool { return a.GetName() == b.GetName() })
	if len(all.Desktops) > limit {
		all.Desktops, all.More = all.Desktops[:limit], true
	}
	return all
}
