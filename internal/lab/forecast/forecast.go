// Package forecast plays a real cluster's next day through the day simulator.
//
// It runs where the operator is, and not on a node, since it can take every core for some seconds.
package forecast

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	longestAhead  = 7 * policy.Day
	largestPatch  = 1 << 40
	mostCommuters = 10 // times today's
)

// A Service forecasts for the cluster that its client reaches. It implements apiv1.ForecastServiceHandler.
type Service struct{ Cluster apiv1.DriftdeskServiceClient }

// ForecastRush measures the cluster, and forecasts from that.
func (s Service) ForecastRush(ctx context.Context, q *apiv1.ForecastRushRequest) (*apiv1.ForecastRushResponse, error) {
	measured, err := s.Cluster.MeasureRush(ctx, new(apiv1.MeasureRushRequest))
	if err != nil {
		return nil, err
	}
	return Run(ctx, measured, q)
}

// Run gives the same forecast for the same measures and request.
func Run(ctx context.Context, measured *apiv1.MeasureRushResponse, q *apiv1.ForecastRushRequest) (*apiv1.ForecastRushResponse, error) {
	c, err := clusterOf(measured, q)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	commuters, staying, err := expect(measured.GetDesktops(), c, cmp.Or(q.GetCommuters(), 1))
	if err != nil {
		return nil, err
	}
	patch(commuters, c, float64(q.GetPatchBytes()))
	p := plan{c, groupsOf(commuters, min(len(commuters)/playedSingly+1, largestGroup))}
	result, err := p.play(ctx)
	if err != nil {
		return nil, err
	}
	answer := p.describe(result, measured)
	answer.Staying, answer.Expected.UnreachableSites = uint32(staying), measured.GetUnreachableSites()
	answer.Stranded, answer.Expected.LostSites = stranded(measured, c)
	for _, s := range measured.GetSites() {
		if s.GetClosed() {
			answer.ClosedSites = append(answer.ClosedSites, s.GetName())
		}
	}
	return answer, p.findRates(ctx, answer.GetSites())
}

// clusterOf returns the cluster as the request would have it, without its desktops.
func clusterOf(measured *apiv1.MeasureRushResponse, q *apiv1.ForecastRushRequest) (c day.Cluster, err error) {
	c.Now, c.Scale, c.Due = measured.GetTime().AsTime(), policy.Scale(measured.GetTimeScale()), measured.GetDueWithin().AsDuration()
	ahead := c.Scale.Clock(policy.Day)
	if q.GetAhead() != nil {
		ahead = q.GetAhead().AsDuration()
	}
	if longest := c.Scale.Clock(longestAhead); ahead < time.Second || ahead > longest {
		return c, fmt.Errorf("a forecast looks from 1s to %v ahead, not %v", longest, ahead)
	}
	if n := q.GetCommuters(); !(n >= 0 && n <= mostCommuters) {
		return c, fmt.Errorf("the factor for commuters is %v, and must be above 0 and at most %d", n, mostCommuters)
	}
	if q.GetPatchBytes() > largestPatch {
		return c, errors.New("a supposed patch may be up to 1 TiB")
	}
	c.Until, c.Sites = c.Now.Add(ahead), map[cluster.Site]day.Site{}
	for _, s := range measured.GetSites() {
		link := policy.Uplink{Rate: int64(s.GetMbit() * policy.Mbit), DownRate: int64(s.GetDownlinkMbit() * policy.Mbit), CopyAhead: s.GetCopyAhead()}
		if mbit, ok := q.GetLinkMbit()[s.GetName()]; ok {
			link = supposing(link, mbit)
		}
		c.Sites[cluster.Site(s.GetName())] = day.Site{Nodes: max(int(s.GetNodes()), 1), Uplink: link}
	}
	for _, site := range slices.Sorted(maps.Keys(q.GetLinkMbit())) {
		if _, ok := c.Sites[cluster.Site(site)]; !ok {
			return c, fmt.Errorf("there is no site %.80q among those that answered", site)
		}
		if config.CheckUplink(config.Mbit(q.GetLinkMbit()[site])) != nil {
			return c, errors.New("the link of " + site + " must have from 1 to 1000000 Mbit/s")
		}
	}
	return c, nil
}

// A plan is a cluster and the groups that stand for its desktops.
type plan struct {
	cluster day.Cluster
	groups  []group
}

func (p plan) play(ctx context.Context) (day.Result, error) {
	c := p.cluster
	for _, g := range p.groups {
		c.Desktops = append(c.Desktops, g.desktop())
	}
	return day.Play(ctx, c)
}

func (p plan) onTime(o day.Outcome) bool { return o.Arrived && o.Took <= p.cluster.Due }
