package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func (s *server) Status(ctx context.Context, q *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	answer, forming := &apiv1.StatusResponse{Node: string(s.self)}, s.fleet.FormingSites(q.GetSite())
	if q.GetSite() != "" && len(forming) > 0 {
		sites = nil
	} else if err != nil {
		return nil, err
	}
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.fleet, s.statusOf)) {
		if r.Err != nil {
			r.Value = &apiv1.Site{Name: string(sites[i]), Error: client.Message(r.Err)}
		}
		client.CodeAlarms(r.Value)
		answer.Sites = append(answer.Sites, r.Value)
	}
	answer.Sites = append(answer.Sites, forming...)
	return answer, nil
}

// statusOf prefers a node that has a quorum. If another site has none, the alarms are those of all its nodes that answer.
func (s *server) statusOf(ctx context.Context, site cluster.Site) (*apiv1.Site, error) {
	if site == s.self.Site() {
		status := &apiv1.Site{Name: string(site)}
		stock := make(chan []alarm.Alarm, 1) // both may wait for a silent node
		go func() { stock <- s.gatherAlarms(ctx) }()
		s.survey.Status(ctx, status)
		s.Site.Do(func() { status.LostSites = field.Texts(s.Site.Agent.State().Lost()) })
		if alarms := <-stock; status.GetLeader() != "" {
			client.AddAlarms(status, alarms...)
			for _, seen := range fleet.Glean(ctx, []cluster.Node{cluster.Node(status.GetLeader())}, fleet.NeighboursWithin, s.observeNeighbour) {
				status.Out, status.In = seen.GetOut(), seen.GetIn()
			}
		}
		return status, nil
	}
	leaderless := make(chan *apiv1.Site, len(s.Roster.Nodes(site)))
	status, err := fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, func(p fleet.Peer, ctx context.Context, q *apiv1.StatusRequest) (*apiv1.Site, error) {
		answer, err := p.Status(ctx, q)
		if err != nil {
			return nil, err
		}
		if sites := answer.GetSites(); len(sites) > 0 && sites[0].GetLeader() != "" {
			return sites[0], nil
		} else if len(sites) > 0 {
			leaderless <- sites[0]
		}
		return nil, fleet.NoQuorum(site)
	}, &apiv1.StatusRequest{Site: string(site)})
	if err == nil || len(leaderless) == 0 {
		return status, err
	}
	close(leaderless)
	var alarms []*apiv1.Alarm
	for other := range leaderless {
		client.CodeAlarms(other)
		if alarms = append(alarms, other.GetAlarmDetails()...); other.GetDesktops() >= status.GetDesktops() {
			status = other // a node that has just started has not read its ledger yet
		}
	}
	slices.SortFunc(alarms, func(a, b *apiv1.Alarm) int { return cmp.Compare(a.GetText(), b.GetText()) })
	status.AlarmDetails = slices.CompactFunc(alarms, func(a, b *apiv1.Alarm) bool { return a.GetText() == b.GetText() })
	status.Alarms = field.Each(status.GetAlarmDetails(), (*apiv1.Alarm).GetText)
	return status, nil
}
