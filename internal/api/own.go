package api

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/census"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/lobby"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/lifetime"
	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/base/prose"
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

func (s *server) ListOwnDesktops(ctx context.Context, _ *apiv1.ListOwnDesktopsRequest) (*apiv1.ListOwnDesktopsResponse, error) {
	c := auth.CallerOf(ctx)
	if !c.IsUser() {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "this is an operator's token, and only a user's has desktops of its own")
	}
	if err := s.guard.CheckToken(ctx, "", 0); err != nil {
		return nil, err
	}
	if c.FromNode {
		return s.openedHere(ctx, c.ID)
	}
	ctx, evict := lifetime.Outlast(ctx) // hanging up must not free its place
	defer evict()
	holder := places.Neighbourhood(net.JoinHostPort(c.Address, "0"))
	s.Site.Read(func(state *ledger.State) {
		if len(state.OpenedBy(c.ID)) > 0 { // no stranger, and in a cut a whole office waits for the same silent sites
			holder = c.ID.String()
		}
	})
	leave, ok := s.rollCalls.line.Take(holder, evict)
	defer leave()
	if !ok || s.rollCalls.pace.Wait(ctx) != nil {
		return nil, fault.TryAnother(connect.NewError(connect.CodeUnavailable, errCrowdedRollCall))
	}
	began := time.Now()
	answer := s.rollCall(ctx, c.ID)
	if len(answer.GetDesktops()) > 0 {
		return answer, lobby.Prove(ctx, c.ID)
	}
	if err := clock.Sleep(ctx, auth.RefuseAfter-time.Since(began)); err != nil || len(answer.GetUnreachableSites()) > 0 {
		return nil, fault.Unavailable("this token opens no desktop at the sites that can be reached, and some cannot")
	}
	if lost := field.Without(s.Roster.Sites(), answer.GetSites()); answer.GetIssued() && len(lost) > 0 {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "this token opens no desktop now: if yours was at %s, which has been lost, it is back once an operator has recovered it", prose.Enumerate(field.Texts(lost)))
	}
	return nil, fault.Errorf(connect.CodePermissionDenied, "this token opens no desktop")
}

// rollCall asks every site what a token opens.
func (s *server) rollCall(ctx context.Context, id pki.TokenID) *apiv1.ListOwnDesktopsResponse {
	ask := func(ctx context.Context, site cluster.Site) ([]*apiv1.ListOwnDesktopsResponse, error) {
		var found *apiv1.ListOwnDesktopsResponse
		has, err := s.fleet.Poll(ctx, site, directory.Poll{Token: id})
		switch {
		case err != nil || has.None:
		case site == s.self.Site():
			found, err = s.openedHere(ctx, id)
		default:
			found, err = fleet.ListAt(ctx, s.fleet, site, fleet.Peer.ListOwnDesktops, new(apiv1.ListOwnDesktopsRequest))
		}
		return []*apiv1.ListOwnDesktopsResponse{found}, err
	}
	sites := s.fleet.Sites()
	all := &apiv1.ListOwnDesktopsResponse{Sites: field.Texts(sites)}
	all.Desktops, all.UnreachableSites = census.Take(sites, &apiv1.ListDesktopsRequest{NamesOnly: true}, func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
		answers, unreachable := fleet.Collect(ctx, sites, fleet.UnlessDown(s.fleet, ask))
		round := &apiv1.ListDesktopsResponse{UnreachableSites: unreachable}
		for _, answer := range answers {
			round.Desktops, all.Issued = slices.Concat(round.GetDesktops(), answer.GetDesktops()), all.GetIssued() || answer.GetIssued()
		}
		return round
	})
	return all
}

func (s *server) openedHere(ctx context.Context, id pki.TokenID) (*apiv1.ListOwnDesktopsResponse, error) {
	answer := new(apiv1.ListOwnDesktopsResponse)
	return answer, s.local.ReadLatest(ctx, func(state *ledger.State) {
		answer.Issued = state.Records(id)
		for _, opened := range state.OpenedBy(id) {
			answer.Desktops = append(answer.Desktops, &apiv1.Desktop{Name: opened.Name, User: opened.User})
		}
	})
}
