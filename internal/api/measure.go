package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/rush"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// hostsWithin is how long a site's measures wait for its hosts. It is less than measureHedge.
const hostsWithin, measureHedge = time.Second, 2 * time.Second

// encodedPart is about how many times smaller encoding makes a desktop's memory.
const encodedPart = 4

// MeasureRush reads only what hosts have measured anyway, so it scans no desktop.
func (s *server) MeasureRush(ctx context.Context, q *apiv1.MeasureRushRequest) (*apiv1.MeasureRushResponse, error) {
	switch {
	case q.GetThisNode():
		hosted := s.measure(func(d *ledger.Desktop) bool { return d.Host.Node == s.self })
		return &apiv1.MeasureRushResponse{Desktops: hosted, Sites: []*apiv1.SiteMeasures{{CoreUse: coreUse()}}}, nil
	case q.GetThisSite():
		return s.measureSite(ctx)
	}
	sites := s.fleet.Sites()
	answer := &apiv1.MeasureRushResponse{Time: timestamppb.Now(), TimeScale: float64(s.Scale), DueWithin: durationpb.New(s.DueWithin()), LostSites: field.Texts(field.Without(s.local.LostSites(), []string{string(ledger.Nowhere)}))}
	var history sync.WaitGroup
	var failed error
	var lastDay *apiv1.ListMovesResponse
	var traffic map[string][]*apiv1.Traffic
	history.Go(func() {
		lastDay, traffic, failed = s.movesEverywhere(ctx, &apiv1.ListMovesRequest{Since: timestamppb.New(time.Now().Add(-s.Scale.Clock(policy.Day))), WithTraffic: true})
	})
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.fleet, func(ctx context.Context, site cluster.Site) (*apiv1.MeasureRushResponse, error) {
		if site == s.self.Site() {
			return s.measureSite(ctx)
		}
		return fleet.AtSite(ctx, s.fleet, site, measureHedge, fleet.Peer.MeasureRush, &apiv1.MeasureRushRequest{ThisSite: true})
	})) {
		if r.Err != nil {
			answer.UnreachableSites = append(answer.UnreachableSites, string(sites[i]))
		}
		answer.Sites, answer.Desktops = append(answer.Sites, r.Value.GetSites()...), append(answer.Desktops, r.Value.GetDesktops()...)
	}
	answer.Desktops = latestOfEach(answer.GetDesktops())
	history.Wait()
	answer.SlowRoutes = rush.SlowRoutes(lastDay.GetMoves(), traffic)
	for _, site := range answer.GetSites() {
		site.MoveCost = durationpb.New(rush.MoveCost(site, lastDay.GetMoves()))
	}
	return answer, failed
}

func coreUse() (uses []*apiv1.CoreUse) {
	for _, p := range parallel.Cores.Periods() {
		uses = append(uses, &apiv1.CoreUse{Start: timestamppb.New(p.Start), Length: durationpb.New(p.Length), Busy: p.Busy})
	}
	return uses
}

// measureSite has each host's word for its desktops, and the ledger's for those whose host is silent.
func (s *server) measureSite(ctx context.Context) (*apiv1.MeasureRushResponse, error) {
	var closed bool
	if err := s.local.Read(func(state *ledger.State) { closed = state.Draining(ledger.WholeSite) || state.Pause.On }); err != nil {
		return nil, err
	}
	nodes, uplink, cores := s.Roster.Nodes(s.self.Site()), s.Uplink(), coreUse()
	var desktops []*apiv1.DesktopMeasures
	others := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return node == s.self })
	for _, r := range fleet.Glean(ctx, others, hostsWithin, func(ctx context.Context, node cluster.Node) (*apiv1.MeasureRushResponse, error) {
		return fleet.AtNode(ctx, s.fleet, node, fleet.Peer.MeasureRush, &apiv1.MeasureRushRequest{ThisNode: true})
	}) {
		desktops = append(desktops, r.GetDesktops()...)
		for _, part := range r.GetSites() {
			cores = append(cores, part.GetCoreUse()...)
		}
	}
	return &apiv1.MeasureRushResponse{
		Sites:    []*apiv1.SiteMeasures{{Name: string(s.self.Site()), Nodes: uint32(len(nodes)), Mbit: float64(uplink.Rate) / policy.Mbit, DownlinkMbit: float64(uplink.Inwards().Rate) / policy.Mbit, CopyAhead: uplink.CopyAhead, Closed: closed, CoreUse: rush.MeanCoreUse(cores)}},
		Desktops: latestOfEach(append(desktops, s.measure(func(*ledger.Desktop) bool { return true })...)),
	}, nil
}

// latestOfEach keeps, of the accounts of one desktop, the first of those with the highest epoch.
func latestOfEach(desktops []*apiv1.DesktopMeasures) []*apiv1.DesktopMeasures {
	slices.SortStableFunc(desktops, func(a, b *apiv1.DesktopMeasures) int {
		return cmp.Or(cmp.Compare(a.GetName(), b.GetName()), cmp.Compare(b.GetEpoch(), a.GetEpoch()))
	})
	return slices.CompactFunc(desktops, func(a, b *apiv1.DesktopMeasures) bool { return a.GetName() == b.GetName() })
}

func (s *server) measure(match func(*ledger.Desktop) bool) (all []*apiv1.DesktopMeasures) {
	views, overlays := s.views.Residents(func(d *ledger.Desktop) bool { return d.InUse() && match(d) }), map[string]int64{}
	free := map[string]bool{}
	s.Site.Do(func() {
		for _, v := range views {
			free[v.Name] = s.Site.Agent.State().ErrIfBound(v.Desktop) == nil
			if r := s.Site.Agent.Replica(v.Name); r != nil {
				overlays[v.Name] = r.Store().Bytes()
			}
		}
	})
	lost := s.local.LostSites()
	for _, v := range views {
		usage := s.Usage(v.Name)
		m := &apiv1.DesktopMeasures{
			Name: v.Name, User: v.User, Epoch: uint64(v.Epoch), Pinned: v.Pin != nil, MayGoAhead: free[v.Name], Routine: wire.Append(nil, v.Travels()),
			MemoryBytes: uint64(v.Spec.MemoryBytes), WholeBytes: uint64(overlays[v.Name] + v.Spec.MemoryBytes/encodedPart), HotBytes: uint64(leastReturn(v.Moves)),
			ChurnBytesPerSecond: usage.Churn, StandbySites: field.Texts(standbySites(v.Desktop, lost)), LackingBytes: map[string]uint64{},
		}
		if move := v.Pending(); move != nil && move.To != v.Site {
			m.MovingTo = string(move.To)
		}
		for site, bytes := range usage.Lacks {
			m.LackingBytes[string(site)] = uint64(bytes)
		}
		all = append(all, m)
	}
	return all
}

// leastReturn returns the lower quartile of what returns to a site have sent, or zero if there has been none.
// Those were the moves with a fresh standby, so it is about what copying ahead cannot spare.
func leastReturn(moves []ledger.Move) int64 {
	var sent []int64
	left := map[cluster.Site]bool{}
	for _, m := range moves {
		if m.Outcome != ledger.Arrived || m.From == m.To {
			continue
		}
		if left[m.From] = true; left[m.To] {
			sent = append(sent, m.Report.BytesSent)
		}
	}
	if len(sent) == 0 {
		return 0
	}
	slices.Sort(sent)
	return sent[len(sent)/4]
}
