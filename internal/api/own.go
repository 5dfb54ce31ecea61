package api

import (
	"context"
	"errors"
	"net"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Anyone can make a token and ask what it opens, which every site is then asked. So callers take turns, and an address holds few places in the line.
const (
	rollCallsEachSecond  = 10
	eachWaits, mostWaits = 2, 256
)

var errCrowdedRollCall = errors.New("too many people are signing in from this address")

type rollCalls struct {
	line *places.Pool[string]
	pace *rate.Limiter
}

func newRollCalls() rollCalls {
	return rollCalls{places.New[string](eachWaits, mostWaits), rate.NewLimiter(rollCallsEachSecond, rollCallsEachSecond)}
}

func (s *server) ListOwnDesktops(ctx context.Context, q *apiv1.ListOwnDesktopsRequest) (*apiv1.ListOwnDesktopsResponse, error) {
	c := callerOf(ctx)
	if !c.isUser() {
		return nil, errorf(connect.CodeFailedPrecondition, "this is an operator's token, and only a user's has desktops of its own")
	}
	if err := s.checkToken(ctx, "", 0); err != nil {
		return nil, err
	}
	if c.fromNode {
		return s.opened(ctx, c.id)
	}
	ctx, evict := context.WithCancel(context.WithoutCancel(ctx)) // hanging up must not free its place
	defer evict()
	leave, ok := s.rollCalls.line.Take(places.Neighbourhood(net.JoinHostPort(c.address, "0")), evict)
	defer leave()
	if !ok || s.rollCalls.pace.Wait(ctx) != nil {
		return nil, tryAnother(connect.NewError(connect.CodeUnavailable, errCrowdedRollCall))
	}
	began, sites := time.Now(), s.sites()
	answer := &apiv1.ListOwnDesktopsResponse{Sites: texts(sites)}
	answer.Desktops, answer.UnreachableSites = censusOf(sites, &apiv1.ListDesktopsRequest{NamesOnly: true},
		func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
			return collect(ctx, sites, unlessDown(s, func(ctx context.Context, site cluster.Site) (_ []*apiv1.Desktop, err error) {
				if has, err := s.poll(ctx, site, directory.Poll{}); err != nil || has.None {
					return nil, err
				}
				var found *apiv1.ListOwnDesktopsResponse
				if site == s.self.Site() {
					found, err = s.opened(ctx, c.id)
				} else {
					found, err = listAt(ctx, s, site, peer.ListOwnDesktops, q)
				}
				return found.GetDesktops(), err
			}))
		})
	if len(answer.GetDesktops()) > 0 {
		return answer, prove(ctx, c.id)
	}
	if err := pause(ctx, refuseAfter-time.Since(began), nil); err != nil || len(answer.GetUnreachableSites()) > 0 {
		return nil, unavailable("this token opens no desktop at the sites that can be reached, and some cannot")
	}
	return nil, errorf(connect.CodePermissionDenied, "this token opens no desktop")
}

func censusOf(sites []cluster.Site, q *apiv1.ListDesktopsRequest, ask func([]cluster.Site, *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string)) ([]*apiv1.Desktop, []string) {
	return census(sites, q, func(sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		desktops, unreachable := ask(sites, q)
		return &apiv1.ListDesktopsResponse{Desktops: desktops, UnreachableSites: unreachable}
	})
}

// opened lists the desktops of this site that a token opens.
func (s *server) opened(ctx context.Context, id pki.TokenID) (*apiv1.ListOwnDesktopsResponse, error) {
	answer := new(apiv1.ListOwnDesktopsResponse)
	return answer, s.readLatest(ctx, func(state *ledger.State) {
		for _, d := range state.Desktops {
			if d.InUse() && d.Standing(id) == ledger.Welcome {
				answer.Desktops = append(answer.Desktops, &apiv1.Desktop{Name: d.Name, User: d.User, Epoch: uint64(d.Epoch)})
			}
		}
	})
}
