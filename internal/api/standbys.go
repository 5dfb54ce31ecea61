package api

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ListStandbys has the desktop's host say how far behind each copy is, and each site whether it still holds one.
func (s *server) ListStandbys(ctx context.Context, q *apiv1.ListStandbysRequest) (*apiv1.ListStandbysResponse, error) {
	if q.GetThisSite() {
		answer := new(apiv1.ListStandbysResponse)
		return answer, s.read(func(state *ledger.State) {
			if d := state.Desktop(q.GetName()); d.Presence == ledger.Away && d.Host.Node != "" {
				answer.Standbys = []*apiv1.Standby{{Site: string(state.Site), Keeper: string(d.Host.Node)}}
			}
		})
	}
	return atDesktop(ctx, s, peer.ListStandbys, q, func() (*apiv1.ListStandbysResponse, error) {
		v, err := s.view(q.GetName())
		if err != nil {
			return nil, err
		}
		lags := s.Lags(v.Name)
		delete(lags, v.Site)
		sites := slices.AppendSeq(standbySites(v.Desktop), maps.Keys(lags))
		slices.Sort(sites)
		sites = slices.Compact(sites)
		answer := new(apiv1.ListStandbysResponse)
		for i, r := range gather(ctx, sites, answerWithin, func(ctx context.Context, site cluster.Site) (*apiv1.ListStandbysResponse, error) {
			return atSite(ctx, s, site, hedgeAfter, peer.ListStandbys, &apiv1.ListStandbysRequest{Name: v.Name, ThisSite: true})
		}) {
			lag, refreshed := lags[sites[i]]
			standby := &apiv1.Standby{Site: string(sites[i]), Refreshed: refreshed}
			if r.err != nil {
				standby.Error = client.Message(r.err)
			} else if held := r.value.GetStandbys(); len(held) > 0 {
				standby.Keeper = held[0].GetKeeper()
			}
			if !lag.At.IsZero() {
				standby.BytesBehind, standby.Compared = uint64(lag.Bytes), timestamppb.New(lag.At)
			}
			answer.Standbys = append(answer.Standbys, standby)
		}
		return answer, nil
	})
}

// standbySites returns the other sites to which a resident has been copied.
func standbySites(d *ledger.Desktop) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(d.Standbys), func(site cluster.Site) bool { return site == d.Site })
}

func (s *server) PrepareMove(ctx context.Context, q *apiv1.PrepareMoveRequest) (*apiv1.PrepareMoveResponse, error) {
	site, err := parseSite(s.Roster, q.GetSite())
	if err != nil {
		return nil, err
	}
	return atDesktop(ctx, s, peer.PrepareMove, q, func() (*apiv1.PrepareMoveResponse, error) {
		return &apiv1.PrepareMoveResponse{}, s.change(ctx, q, ledger.Prepare{Name: q.GetName(), Site: site, Token: callerOf(ctx).id})
	})
}

func (s *server) SetCommute(ctx context.Context, q *apiv1.SetCommuteRequest) (*apiv1.SetCommuteResponse, error) {
	home, err := parseSite(s.Roster, q.GetHomeSite())
	if err != nil {
		return nil, err
	}
	work, err := parseSite(s.Roster, q.GetWorkSite())
	if err != nil {
		return nil, err
	}
	return atDesktop(ctx, s, peer.SetCommute, q, func() (*apiv1.SetCommuteResponse, error) {
		c := ledger.SetCommute{Name: q.GetName(), Commute: ledger.Commute{Home: home, Work: work}}
		return &apiv1.SetCommuteResponse{}, s.change(ctx, q, c)
	})
}
