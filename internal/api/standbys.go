package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// ListStandbys has the desktop's host say how far behind each copy is. Each keeper is asked what it holds,
// and the host's figure is given only if it is about that.
func (s *server) ListStandbys(ctx context.Context, q *apiv1.ListStandbysRequest) (*apiv1.ListStandbysResponse, error) {
	if q.GetThisSite() {
		return s.standbyHere(ctx, q)
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.ListStandbys, q, func() (*apiv1.ListStandbysResponse, error) {
		v, err := s.views.View(q.GetName())
		if err != nil {
			return nil, err
		}
		var paused, pinned error
		if err := s.local.Read(func(state *ledger.State) { paused = cmp.Or(state.Pause.Err(state.Site), state.ErrIfHeld(v.Desktop)) }); err != nil {
			return nil, err
		}
		if v.Pin != nil {
			pinned = fmt.Errorf("it %w", ledger.ErrPinned)
		}
		sought := soughtSites(v)
		sites := slices.Compact(slices.Sorted(slices.Values(slices.Concat(standbySites(v.Desktop, v.Lost), sought))))
		answer, before := new(apiv1.ListStandbysResponse), s.Lags(v.Name)
		for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.ListStandbysResponse, error) {
			return fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.ListStandbys, &apiv1.ListStandbysRequest{Name: v.Name, ThisSite: true})
		}) {
			site := sites[i]
			standby := describeStandby(site, r, s.Lags(v.Name)[site], before[site]) // a refresh may have ended during the call
			ahead := s.Uplink().CopyAhead && !r.Value.GetNoCopyAhead()
			short := strings.HasPrefix(standby.GetObstacle(), ledger.ErrShortfall.Error()) // which holds up only a running desktop's cutover
			if short && v.Stopped {
				standby.Obstacle = ""
			}
			standby.Refreshed = slices.Contains(sought, site) && (ahead || v.Pending() != nil) && paused == nil && (short || standby.GetObstacle() == "")
			if err := cmp.Or(paused, pinned); err != nil {
				standby.Obstacle = err.Error()
			}
			answer.Standbys = append(answer.Standbys, standby)
		}
		for _, site := range v.Lost {
			if site == v.Commute.Home || site == v.Commute.Work { // which is for an operator to change
				answer.Standbys = append(answer.Standbys, &apiv1.Standby{Site: string(site), Obstacle: fmt.Sprintf("site %s was %v, and is still in its commute", site, ledger.ErrLost)})
			}
		}
		return answer, nil
	})
}

// describeStandby joins a site's answer to the first of the host's lags that its keeper confirms.
func describeStandby(site cluster.Site, r fleet.Result[*apiv1.ListStandbysResponse], lags ...send.Lag) *apiv1.Standby {
	standby := &apiv1.Standby{Site: string(site), Obstacle: r.Value.GetObstacle()}
	if r.Err != nil {
		standby.Error = client.Message(r.Err)
	}
	if held := r.Value.GetStandbys(); len(held) > 0 {
		standby.Keeper, standby.DiskAsOf = held[0].GetKeeper(), held[0].GetDiskAsOf()
		if i := slices.IndexFunc(lags, func(lag send.Lag) bool { return confirms(r.Value.GetContent(), lag) }); i >= 0 {
			standby.BytesBehind, standby.Compared = uint64(lags[i].Bytes), timestamppb.New(lags[i].At)
		}
	}
	return standby
}

// confirms reports whether a keeper holds what a lag was measured against. A stopped desktop's lag has no root for the memory.
// A keeper of the release before says nothing of its content, and has only the host's own checks to vouch for it.
func confirms(held *apiv1.StandbyContent, lag send.Lag) bool {
	disk, memory := lag.Roots[protocol.Disk], lag.Roots[protocol.Memory]
	same := bytes.Equal(held.GetDiskRoot(), disk[:]) && (memory == page.Absent || bytes.Equal(held.GetMemoryRoot(), memory[:]))
	return !lag.At.IsZero() && (same || held == nil || held.GetReceiving())
}

// standbyHere describes this site's standby of a desktop, in its keeper's words.
func (s *server) standbyHere(ctx context.Context, q *apiv1.ListStandbysRequest) (*apiv1.ListStandbysResponse, error) {
	var d *ledger.Desktop
	var live bool
	var obstacle error
	if err := s.local.ReadLatest(ctx, func(state *ledger.State) {
		d = state.Desktop(q.GetName())
		live, obstacle = state.Live(d.Host), state.Obstacle(d, time.Now())
	}); err != nil {
		return nil, err
	}
	answer := &apiv1.ListStandbysResponse{NoCopyAhead: !s.Uplink().CopyAhead}
	switch keeper := d.Host.Node; {
	case d.Presence != ledger.Away || keeper == "":
	case !live:
		obstacle = cmp.Or(obstacle, fmt.Errorf("its keeper %s is down or has restarted, and has yet to be replaced", keeper))
	case keeper != s.self:
		return fleet.AtNode(ctx, s.fleet, keeper, fleet.Peer.ListStandbys, q)
	default:
		held, err := s.Holding(ctx, d)
		obstacle = cmp.Or(obstacle, err)
		answer.Standbys = []*apiv1.Standby{{Site: string(keeper.Site()), Keeper: string(keeper)}}
		for _, c := range s.rescue.Checkpoints(d.Name) {
			answer.Standbys[0].DiskAsOf = c.GetAsOf()
		}
		answer.Content = &apiv1.StandbyContent{DiskRoot: held.Roots[protocol.Disk][:], MemoryRoot: held.Roots[protocol.Memory][:], Receiving: held.Receiving}
	}
	if obstacle != nil {
		answer.Obstacle = obstacle.Error()
	}
	return answer, nil
}

// soughtSites returns the other sites to which a resident's host has reason to copy it.
func soughtSites(d describe.View) []cluster.Site {
	if m := d.Pending(); m != nil {
		return slices.DeleteFunc([]cluster.Site{m.To}, func(site cluster.Site) bool { return site == d.Site })
	}
	return d.LikelySites()
}

// standbySites returns the other sites to which a resident has been copied, except those that are lost.
func standbySites(d *ledger.Desktop, lost []cluster.Site) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(d.Standbys), func(site cluster.Site) bool { return site == d.Site || slices.Contains(lost, site) })
}

func (s *server) PrepareMove(ctx context.Context, q *apiv1.PrepareMoveRequest) (*apiv1.PrepareMoveResponse, error) {
	site, err := field.ParseSite(s.Roster, q.GetSite())
	if err != nil {
		return nil, err
	}
	s.crowd.AwaitMove(ctx)
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.PrepareMove, q, func() (*apiv1.PrepareMoveResponse, error) {
		passing := q.GetPassing() || q.Passing == nil && !auth.CallerOf(ctx).ID.IsOperator()
		return &apiv1.PrepareMoveResponse{}, s.local.Change(ctx, q, ledger.Prepare{Name: q.GetName(), Site: site, Token: auth.CallerOf(ctx).ID, Passing: passing})
	})
}

func (s *server) SetCommute(ctx context.Context, q *apiv1.SetCommuteRequest) (*apiv1.SetCommuteResponse, error) {
	home, err := field.ParseSite(s.Roster, q.GetHomeSite())
	if err != nil {
		return nil, err
	}
	work, err := field.ParseSite(s.Roster, q.GetWorkSite())
	if err != nil {
		return nil, err
	}
	leavesHome, errHome := parseTimeOfDay(q.GetLeavesHome())
	leavesWork, errWork := parseTimeOfDay(q.GetLeavesWork())
	if err := errors.Join(errHome, errWork); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	days, err := parseWeekdays(q.GetUsualDays())
	if err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.SetCommute, q, func() (*apiv1.SetCommuteResponse, error) {
		c := ledger.SetCommute{Name: q.GetName(), Commute: ledger.Commute{Home: home, Work: work, LeavesHome: leavesHome, LeavesWork: leavesWork, Days: days}}
		return &apiv1.SetCommuteResponse{UsualDays: describe.Weekdays(days)}, s.local.Change(ctx, q, c)
	})
}

// parseTimeOfDay returns a time as a ledger.Commute has it, in which midnight is a whole day.
func parseTimeOfDay(sinceMidnight *durationpb.Duration) (policy.DayTime, error) {
	t := policy.DayTime(sinceMidnight.AsDuration())
	if t < 0 || t >= policy.Day {
		return 0, fmt.Errorf("%v after midnight is not a time of day", sinceMidnight.AsDuration())
	}
	if sinceMidnight != nil && t == 0 {
		return policy.Day, nil
	}
	return t, nil
}
