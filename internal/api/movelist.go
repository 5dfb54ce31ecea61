package api

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/rush"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

const (
	defaultMoves, maxMoves = 50, 10_000

	defaultReportSpan = 24 * time.Hour

	// clockSlack is how far apart sites' clocks may be before a search by time misses a move.
	clockSlack = 5 * time.Minute
)

// ListMoves asks every site whatever the request names, since a move that ends at its source leaves no record at its destination.
func (s *server) ListMoves(ctx context.Context, q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	switch {
	case q.GetLimit() > maxMoves:
		return nil, fault.Invalid("a call lists at most %d moves, not %d", maxMoves, q.GetLimit())
	case q.GetThisNode():
		return s.movesSentHere(q), nil
	case q.GetThisSite():
		return s.movesHere(ctx, q)
	}
	q.Limit, q.WithTraffic = cmp.Or(q.GetLimit(), defaultMoves), false
	answer, _, err := s.movesEverywhere(ctx, q)
	if err == nil {
		keepFirst(answer, q)
	}
	return answer, err
}

func (s *server) ReportRush(ctx context.Context, q *apiv1.ReportRushRequest) (*apiv1.ReportRushResponse, error) {
	if q.GetUntil() == nil || q.GetUntil().AsTime().After(time.Now()) {
		q.Until = timestamppb.Now()
	}
	q.Since = cmp.Or(q.GetSince(), timestamppb.New(q.GetUntil().AsTime().Add(-defaultReportSpan)))
	all, traffic, err := s.movesEverywhere(ctx, &apiv1.ListMovesRequest{Site: q.GetSite(), Since: q.GetSince(), Until: q.GetUntil(), WithTraffic: true})
	if err != nil {
		return nil, err
	}
	report := rush.Report(all.GetMoves(), traffic, q.GetUntil().AsTime())
	report.Links = slices.DeleteFunc(report.Links, func(l *apiv1.LinkReport) bool { return !admits(q.GetSite(), l.GetSite()) })
	rush.AddNeeds(report, all.GetMoves(), s.DueWithin())
	report.Since, report.Until, report.DueWithin = q.GetSince(), q.GetUntil(), durationpb.New(s.DueWithin())
	report.UnreachableSites, report.TruncatedSites, report.LostSites = all.GetUnreachableSites(), all.GetTruncatedSites(), all.GetLostSites()
	return report, nil
}

// movesEverywhere joins the sites' answers. The traffic has an entry for each site that answered, since either end of a move may have limited it.
func (s *server) movesEverywhere(ctx context.Context, q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, map[string][]*apiv1.Traffic, error) {
	if q.GetSince() != nil && q.GetUntil() != nil && !q.GetSince().AsTime().Before(q.GetUntil().AsTime()) {
		return nil, nil, fault.Invalid("the time to start from is not before the time to end at")
	}
	if q.GetSite() != "" {
		if _, err := field.ParseSite(s.Roster, q.GetSite()); err != nil {
			return nil, nil, err
		}
	}
	q = proto.CloneOf(q)
	q.ThisSite = true
	sites, all, traffic := s.fleet.Sites(), new(apiv1.ListMovesResponse), map[string][]*apiv1.Traffic{}
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.fleet, func(ctx context.Context, site cluster.Site) (*apiv1.ListMovesResponse, error) {
		if site == s.self.Site() {
			return s.movesHere(ctx, q)
		}
		return fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.ListMoves, q)
	})) {
		if site := string(sites[i]); r.Err != nil {
			all.UnreachableSites = append(all.UnreachableSites, site)
		} else {
			traffic[site] = r.Value.GetTraffic()
		}
		all.Moves, all.More = append(all.Moves, r.Value.GetMoves()...), all.GetMore() || r.Value.GetMore()
		all.TruncatedSites = append(all.TruncatedSites, r.Value.GetTruncatedSites()...)
	}
	all.Moves = rush.Distinct(all.GetMoves())
	if !q.GetInFlight() {
		s.Site.Do(func() { all.LostSites = field.Texts(s.Site.Agent.State().LostSince(q.GetSince().AsTime())) })
	}
	return all, traffic, nil
}

// movesHere lists the moves that have ended at this site, and those in flight from it.
func (s *server) movesHere(ctx context.Context, q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	var history ledger.Events
	var traffic []ledger.Traffic
	var moving []describe.View
	since := q.GetSince().AsTime()
	if err := s.local.ReadLatest(ctx, func(state *ledger.State) { // all at one instant, so that a move which is ending is seen once
		if history = state.Events; q.GetWithTraffic() {
			traffic = state.TrafficBetween(since, cmp.Or(q.GetUntil(), timestamppb.Now()).AsTime())
		}
		for _, d := range state.Desktops {
			if d.Presence == ledger.Resident && s.wantedInFlight(q, d) {
				moving = append(moving, s.views.Of(state, d))
			}
		}
	}); err != nil {
		return nil, err
	}
	answer := &apiv1.ListMovesResponse{Moves: s.askHosts(ctx, q, moving)}
	for m := range history.Moves {
		if q.GetInFlight() || m.Ended.Before(since.Add(-clockSlack)) {
			break
		}
		if s.wanted(q, m) {
			v := describe.View{Desktop: &ledger.Desktop{Name: m.Desktop}, Due: s.DueWithin()}
			v.User = m.User
			answer.Moves = append(answer.Moves, v.DescribeMove(&m.Move, send.Progress{}))
		}
	}
	if q.GetSince() != nil && !history.Complete(since) {
		answer.TruncatedSites = []string{string(s.self.Site())}
	}
	for _, t := range traffic {
		answer.Traffic = append(answer.Traffic, describeTraffic(t))
	}
	if q.GetLimit() > 0 {
		keepFirst(answer, q)
	}
	return answer, nil
}

// askHosts describes moves in flight as their hosts do, or failing that as the ledger does.
func (s *server) askHosts(ctx context.Context, q *apiv1.ListMovesRequest, moving []describe.View) (moves []*apiv1.Move) {
	var hosts []cluster.Node
	for _, v := range moving {
		if v.HostLive && v.Host.Node != s.self && !slices.Contains(hosts, v.Host.Node) {
			hosts = append(hosts, v.Host.Node)
		}
	}
	q = proto.CloneOf(q)
	q.ThisNode = true
	told := map[[2]string]*apiv1.Move{}
	for _, r := range fleet.Glean(ctx, hosts, fleet.NeighboursWithin, func(ctx context.Context, host cluster.Node) (*apiv1.ListMovesResponse, error) {
		return fleet.AtNode(ctx, s.fleet, host, fleet.Peer.ListMoves, q)
	}) {
		for _, m := range r.GetMoves() {
			told[[2]string{m.GetDesktop(), m.GetId()}] = m
		}
	}
	for _, v := range moving {
		moves = append(moves, cmp.Or(told[[2]string{v.Name, v.Pending().ID}], s.outline(v)))
	}
	return moves
}

func (s *server) movesSentHere(q *apiv1.ListMovesRequest) *apiv1.ListMovesResponse {
	answer := new(apiv1.ListMovesResponse)
	for _, v := range s.views.Residents(func(d *ledger.Desktop) bool { return d.Host.Node == s.self && s.wantedInFlight(q, d) }) {
		answer.Moves = append(answer.Moves, s.outline(v))
	}
	return answer
}

func (s *server) wantedInFlight(q *apiv1.ListMovesRequest, d *ledger.Desktop) bool {
	m := d.Pending()
	return m != nil && s.wanted(q, ledger.MoveRecord{Desktop: d.Name, User: d.User, Move: *m})
}

func (s *server) wanted(q *apiv1.ListMovesRequest, m ledger.MoveRecord) bool {
	return admits(q.GetDesktop(), m.Desktop) && admits(q.GetUser(), m.User) && (admits(q.GetSite(), string(m.From)) || admits(q.GetSite(), string(m.To))) &&
		between(q.GetSince(), q.GetUntil(), m.Requested) && (!q.GetLate() || m.Punctuality(s.DueWithin(), time.Now()) == ledger.Late)
}

// admits reports whether a request's field lets a value through. An empty field lets any.
func admits(field, value string) bool { return field == "" || strings.EqualFold(field, value) }

// between is admits for a span of time.
func between(since, until *timestamppb.Timestamp, t time.Time) bool {
	return (since == nil || !t.Before(since.AsTime())) && (until == nil || t.Before(until.AsTime()))
}

func keepFirst(answer *apiv1.ListMovesResponse, q *apiv1.ListMovesRequest) {
	order := rush.Later
	if q.GetSlowest() {
		order = rush.Slower
	}
	if slices.SortFunc(answer.Moves, order); len(answer.Moves) > int(q.GetLimit()) {
		answer.Moves, answer.More = answer.Moves[:q.GetLimit()], true
	}
}

func describeTraffic(t ledger.Traffic) *apiv1.Traffic {
	use := func(c ledger.Carried) *apiv1.LinkUse {
		return &apiv1.LinkUse{
			MoveBytes: uint64(c.Moves), CopyAheadBytes: uint64(c.Ahead), UserBytes: uint64(c.Users),
			Capacity: uint64(c.Capacity), Full: durationpb.New(c.Full), LongestQueue: uint32(c.Queue),
		}
	}
	return &apiv1.Traffic{Start: timestamppb.New(t.Began()), Length: durationpb.New(t.Length), In: use(t.In), Out: use(t.Out)}
}
