package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// shownMoves bounds a site's moves in flight, and those that have ended, in one observation.
	shownMoves = 12

	observeEvery = time.Second

	// batchFor is how long a watch collects observations into one message.
	batchFor = 250 * time.Millisecond
)

func (s *server) ObserveSite(ctx context.Context, q *apiv1.ObserveSiteRequest) (*apiv1.ObserveSiteResponse, error) {
	if q.GetThisNode() {
		return s.observeNode(), nil
	}
	if forming := s.fleet.FormingSites(cmp.Or(q.GetSite(), string(s.self.Site()))); len(forming) > 0 {
		return &apiv1.ObserveSiteResponse{Site: forming[0]}, nil
	}
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return s.observeOther(ctx, site)
	}
	answer := &apiv1.ObserveSiteResponse{Site: &apiv1.Site{Name: string(site)}}
	gathered := make(chan []alarm.Alarm, 1) // it too may wait for a silent node
	go func() { gathered <- s.recentlyGathered(ctx) }()
	s.survey.Status(ctx, answer.GetSite())
	var moving, ended []describe.View
	nodes := []cluster.Node{cluster.Node(answer.GetSite().GetLeader())}
	for _, v := range s.views.Residents(func(d *ledger.Desktop) bool { return len(d.Moves) > 0 }) {
		if v.Pending() == nil {
			ended = append(ended, v)
		} else if moving = append(moving, v); v.HostLive {
			nodes = append(nodes, v.Host.Node)
		}
	}
	slices.Sort(nodes)
	sending := map[string]*apiv1.Move{}
	for _, r := range fleet.Glean(ctx, slices.Compact(nodes), fleet.NeighboursWithin, s.observeNeighbour) {
		answer.Out, answer.In = cmp.Or(answer.GetOut(), r.GetOut()), cmp.Or(answer.GetIn(), r.GetIn())
		for _, m := range r.GetMoves() {
			sending[m.GetDesktop()] = m
		}
	}
	for _, v := range moving {
		answer.Moves = append(answer.Moves, cmp.Or(sending[v.Name], s.outline(v)))
	}
	answer.Moves = nearest(answer.GetMoves())
	slices.SortFunc(ended, func(a, b describe.View) int { return b.Move("").Ended.Compare(a.Move("").Ended) })
	for _, v := range ended[:min(len(ended), shownMoves)] {
		answer.Moves = append(answer.Moves, s.outline(v))
	}
	if alarms := <-gathered; answer.GetSite().GetLeader() != "" {
		client.AddAlarms(answer.GetSite(), alarms...)
	}
	return answer, nil
}

// observeOther settles for a node that has no quorum only if Status would.
func (s *server) observeOther(ctx context.Context, site cluster.Site) (*apiv1.ObserveSiteResponse, error) {
	answer, err := fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.ObserveSite, &apiv1.ObserveSiteRequest{Site: string(site)})
	if err == nil && answer.GetSite().GetLeader() == "" {
		answer.Site, err = s.statusOf(ctx, site)
	}
	return answer, err
}

func (s *server) observeNeighbour(ctx context.Context, node cluster.Node) (*apiv1.ObserveSiteResponse, error) {
	if node == s.self {
		return s.observeNode(), nil
	}
	return fleet.AtNode(ctx, s.fleet, node, fleet.Peer.ObserveSite, &apiv1.ObserveSiteRequest{ThisNode: true})
}

func (s *server) observeNode() *apiv1.ObserveSiteResponse {
	answer := &apiv1.ObserveSiteResponse{Site: new(apiv1.Site)}
	var own alarm.List
	s.survey.OwnAlarms(&own)
	client.AddAlarms(answer.GetSite(), own.All()...)
	if out, in, ok := s.Load(); ok {
		out.From = nil
		answer.Out, answer.In = describeLoad(out), describeLoad(in)
	}
	for _, v := range s.views.Residents(func(d *ledger.Desktop) bool { return d.Host.Node == s.self && d.Pending() != nil }) {
		answer.Moves = append(answer.Moves, s.outline(v))
	}
	answer.Moves = nearest(answer.GetMoves())
	return answer
}

// outline describes a desktop's latest move, if it has one, without the parts that a list has no room for.
func (s *server) outline(v describe.View) *apiv1.Move {
	if len(v.Moves) == 0 {
		return nil
	}
	m := v.DescribeMove(v.Move(""), s.views.ProgressOf(v))
	m.Rounds, m.Source, m.Destination, m.SourceReplicas, m.DestinationReplicas = nil, nil, nil, nil, nil
	return m
}

// nearest returns the moves in flight that have come the furthest. One whose host has said nothing has no state, and comes last.
func nearest(moves []*apiv1.Move) []*apiv1.Move {
	slices.SortFunc(moves, func(a, b *apiv1.Move) int {
		return cmp.Or(cmp.Compare(b.GetState(), a.GetState()), cmp.Compare(min(b.GetLinkBytesPerSecond(), 1), min(a.GetLinkBytesPerSecond(), 1)),
			cmp.Compare(a.GetMovesAhead(), b.GetMovesAhead()), cmp.Compare(a.GetDesktop(), b.GetDesktop()))
	})
	return moves[:min(len(moves), shownMoves)]
}

func describeLoad(l policy.Load) *apiv1.LinkLoad {
	out := &apiv1.LinkLoad{
		Capacity: uint64(l.Capacity), Moves: uint64(l.Classes[policy.MoveClass] + l.Classes[policy.CutoverClass]),
		CopyingAhead: uint64(l.Classes[policy.AheadClass]), Users: uint64(l.Classes[policy.UserClass]), FromSites: map[string]uint64{},
	}
	for site, rate := range l.From {
		out.FromSites[string(site)] = uint64(rate)
	}
	return out
}

func (s *server) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	var observers sync.WaitGroup
	defer observers.Wait()
	who := auth.CallerOf(ctx)
	ctx, cancel := context.WithDeadlineCause(ctx, who.Expires, fault.Errorf(connect.CodeUnauthenticated, "the token of %s has expired", who.Name))
	defer cancel()
	heard := make(chan *apiv1.ObserveSiteResponse)
	due := map[cluster.Site]time.Time{} // when to ask again, which is never while a site is being asked
	// Only the first look gives up early on a silent site. Nobody waits for the later ones.
	for batches, observe := time.Tick(batchFor), fleet.UnlessDown(s.fleet, s.observe); ; observe = s.observe {
		sites := append(s.fleet.Sites(), s.Members.View().Forming()...)
		slices.Sort(sites)
		sites = slices.Compact(sites)
		for _, site := range sites {
			if time.Now().After(due[site]) {
				due[site] = who.Expires
				observers.Go(func() {
					select {
					case heard <- s.observation(ctx, site, observe):
					case <-ctx.Done():
					}
				})
			}
		}
		news := &apiv1.WatchSitesResponse{Node: string(s.self), Operator: who.Name, Role: string(who.Role), Sites: field.Texts(sites)}
		for collecting := true; collecting; {
			select {
			case o := <-heard:
				news.Observations, due[cluster.Site(o.GetSite().GetName())] = append(news.Observations, o), time.Now().Add(observeEvery-batchFor)
			case <-batches:
				collecting = false
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if len(news.GetObservations()) > 0 {
			if err := stream.Send(news); err != nil {
				return err
			}
		}
	}
}

func (s *server) observe(ctx context.Context, site cluster.Site) (*apiv1.ObserveSiteResponse, error) {
	return s.ObserveSite(ctx, &apiv1.ObserveSiteRequest{Site: string(site)})
}

// observation is observe that has what the roster says in place of an error.
func (s *server) observation(ctx context.Context, site cluster.Site, observe func(context.Context, cluster.Site) (*apiv1.ObserveSiteResponse, error),
) *apiv1.ObserveSiteResponse {
	r := fleet.Gather(ctx, []cluster.Site{site}, fleet.AnswerWithin, observe)[0]
	if r.Err == nil {
		client.CodeAlarms(r.Value.GetSite())
		return r.Value
	}
	silent := &apiv1.Site{Name: string(site), Error: client.Message(r.Err)}
	for _, node := range s.Roster.Nodes(site) {
		silent.Nodes = append(silent.Nodes, &apiv1.Node{Name: string(node)})
	}
	client.CodeAlarms(silent)
	return &apiv1.ObserveSiteResponse{Site: silent}
}
