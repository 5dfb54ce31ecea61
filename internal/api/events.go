package api

import (
	"context"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const defaultEvents, maxEvents = 50, 10_000

// desktopNouns begin the actions whose subject is a desktop.
var desktopNouns = []string{"desktop", "move", "commute", "standby", "disk"}

func (s *server) ListEvents(ctx context.Context, q *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	if len(q.GetQuery()) > maxQuery {
		return nil, fault.Invalid("a search has at most %d bytes", maxQuery)
	}
	if q.GetLimit() == 0 {
		q.Limit = defaultEvents
	} else if q.GetLimit() > maxEvents {
		return nil, fault.Invalid("a call lists at most %d events, not %d", maxEvents, q.GetLimit())
	}
	answer := new(apiv1.ListEventsResponse)
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.fleet, func(ctx context.Context, site cluster.Site) (*apiv1.ListEventsResponse, error) {
		if site == s.self.Site() {
			s.Site.Refresh(ctx)
			return s.eventsHere(q, auth.CallerOf(ctx).Role), nil
		}
		return s.eventsAt(ctx, site, q)
	})) {
		if r.Err != nil {
			answer.UnreachableSites = append(answer.UnreachableSites, string(sites[i]))
		}
		answer.Events = append(answer.Events, r.Value.GetEvents()...)
		answer.StaleSites = append(answer.StaleSites, r.Value.GetStaleSites()...)
		answer.More = answer.GetMore() || r.Value.GetMore()
	}
	if len(sites) > 1 { // one site's order is its ledger's, whatever its nodes' clocks say
		slices.SortStableFunc(answer.Events, func(a, b *apiv1.Event) int { return a.GetTime().AsTime().Compare(b.GetTime().AsTime()) })
	}
	if extra := len(answer.Events) - int(q.GetLimit()); extra > 0 {
		answer.Events, answer.More = answer.Events[extra:], true
	}
	return answer, nil
}

// eventsAt prefers a node that has a quorum. Failing that, it takes the longest answer.
func (s *server) eventsAt(ctx context.Context, site cluster.Site, q *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	q = proto.CloneOf(q)
	q.Site = string(site)
	var mu sync.Mutex
	var stale *apiv1.ListEventsResponse
	answer, err := fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, func(p fleet.Peer, ctx context.Context, q *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
		answer, err := p.ListEvents(ctx, q)
		if err != nil || len(answer.GetStaleSites()) == 0 {
			return answer, err
		}
		mu.Lock()
		defer mu.Unlock()
		if len(answer.GetEvents()) >= len(stale.GetEvents()) {
			stale = answer
		}
		return nil, fleet.NoQuorum(site)
	}, q)
	if err != nil && stale != nil {
		return stale, nil
	}
	return answer, err
}

// eventsHere searches off the loop. Only admins may list credentials, so only they see the events about them.
func (s *server) eventsHere(q *apiv1.ListEventsRequest, role pki.Role) *apiv1.ListEventsResponse {
	var history ledger.Events
	var current bool
	s.Site.Do(func() { history, current = s.Site.Agent.State().Events, s.Site.Agent.Current() })
	answer := new(apiv1.ListEventsResponse)
	if !current {
		answer.StaleSites = []string{string(s.self.Site())}
	}
	words := strings.Fields(strings.ToLower(q.GetQuery()))
	for e := range history.Backward {
		if !matches(q, e) || !mentions(s.self.Site(), e, words) || strings.HasPrefix(e.Action, "operator.") && !role.Allows(pki.Admin) {
			continue
		}
		if answer.More = len(answer.Events) == int(q.GetLimit()); answer.GetMore() {
			break
		}
		answer.Events = append(answer.Events, describeEvent(s.self.Site(), e))
	}
	slices.Reverse(answer.Events)
	return answer
}

func matches(q *apiv1.ListEventsRequest, e ledger.Event) bool {
	noun, _, _ := strings.Cut(e.Action, ".")
	return admits(q.GetSubject(), e.Subject) && admits(q.GetBy(), e.By.Name) &&
		(admits(q.GetAction(), noun) || admits(q.GetAction(), e.Action)) && between(q.GetSince(), q.GetUntil(), e.Time)
}

// mentions reports whether each of the words, which are in lower case, is in the event's text.
func mentions(site cluster.Site, e ledger.Event, words []string) bool {
	if len(words) == 0 {
		return true
	}
	text := strings.ToLower(strings.Join([]string{string(site), e.By.Name, e.Action, e.Subject, e.User, e.Detail}, " "))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

func describeEvent(site cluster.Site, e ledger.Event) *apiv1.Event {
	noun, _, _ := strings.Cut(e.Action, ".")
	out := &apiv1.Event{
		Site: string(site), Seq: e.Seq, Time: timestamppb.New(e.Time), By: e.By.Name, ByUser: e.By.User,
		Action: e.Action, Subject: e.Subject, Detail: e.Detail, MoveId: e.Move, BytesSent: uint64(e.Bytes),
		OfDesktop: slices.Contains(desktopNouns, noun),
	}
	if e.Length > 0 {
		out.Length = durationpb.New(e.Length)
	}
	if e.Freeze > 0 {
		out.Freeze = durationpb.New(e.Freeze)
	}
	return out
}
