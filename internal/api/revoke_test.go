package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A fakeSite lists its desktops, and keeps the last revocation that it is sent.
type fakeSite struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	mu       sync.Mutex
	desktops []*apiv1.Desktop
	noLists  bool
	searches [][]string // the silent sites of each
	recorded *apiv1.RecordRevocationRequest
}

func (f *fakeSite) ListDesktops(_ context.Context, q *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.noLists {
		return &apiv1.ListDesktopsResponse{UnreachableSites: []string{q.GetSite()}}, nil
	}
	return &apiv1.ListDesktopsResponse{Desktops: slices.DeleteFunc(slices.Clone(f.desktops), func(d *apiv1.Desktop) bool {
		return d.GetUser() != q.GetUser() && (!q.GetAnyCase() || !strings.EqualFold(d.GetUser(), q.GetUser()))
	})}, nil
}

// RecordRevocation answers as if the site's desktops were still on their way to it.
func (f *fakeSite) RecordRevocation(_ context.Context, q *apiv1.RecordRevocationRequest) (*apiv1.RecordRevocationResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recorded = q
	return new(apiv1.RecordRevocationResponse), nil
}

func (f *fakeSite) last() *apiv1.RecordRevocationRequest {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.recorded
}

var fakeSites = []cluster.Site{"empty", "quick", "slow"}

// facingSites has the slow site's hails end with the given error.
func facingSites(t *testing.T, quick, slow *fakeSite, hailed error) (*server, context.Context) {
	nodes := map[cluster.Node]apiv1.DriftdeskServiceHandler{}
	for _, n := range []cluster.Node{"1", "2", "3"} {
		nodes["empty/"+n], nodes["quick/"+n], nodes["slow/"+n] = new(fakeSite), quick, slow
	}
	s, ctx := facing(t, nodes)
	s.fleet.Hail = func(_ context.Context, site cluster.Site) (cluster.Node, error) {
		if site == "slow" {
			return "slow/1", hailed
		}
		return cluster.Node(site + "/1"), nil
	}
	return s, ctx
}

// withToken returns a desktop with one token, which has its name.
func withToken(name, user string, issued time.Time) []*apiv1.Desktop {
	return []*apiv1.Desktop{{Name: name, User: user, Tokens: []*apiv1.Token{{Id: name, User: user, Issued: timestamppb.New(issued)}}}}
}

func TestARevocationWaitsForASiteThatAnswersNoHailInTime(t *testing.T) {
	slow := &fakeSite{desktops: withToken("moving", "ann", time.Now().Add(time.Hour))}
	s, ctx := facingSites(t, new(fakeSite), slow, errors.New("no answer yet"))
	answer, err := s.revokeAt(ctx, fakeSites, &apiv1.RevokeTokensRequest{User: "ann"})
	require.NoError(t, err)
	require.Empty(t, answer.GetUnreachableSites())
	require.Equal(t, []string{"moving"}, slow.last().GetTokenIds())
}

func TestASiteThatRecordsARevocationButGivesNoListIsOwedASweep(t *testing.T) {
	for name, others := range map[string][]*apiv1.Desktop{
		"alone": nil, "beside another desktop": withToken("other", "ann", time.Now()), "beside a twin": withToken("other", "Ann", time.Now()),
	} {
		t.Run(name, func(t *testing.T) {
			quick, slow := &fakeSite{desktops: others}, &fakeSite{noLists: true}
			s, ctx := facingSites(t, quick, slow, nil)
			answer, err := s.revokeAt(ctx, fakeSites, &apiv1.RevokeTokensRequest{User: "ann"})
			require.NoError(t, err)
			require.Equal(t, []string{"slow"}, answer.GetUnreachableSites())
			require.Equal(t, []string{"slow"}, quick.last().GetTellSites())
			require.NotZero(t, quick.last().GetSweep())
			require.Zero(t, slow.last().GetSweep(), "it would take the sweep for done")
		})
	}
}

func TestARevocationFindsNoUserOnlyIfEverySiteSaysSo(t *testing.T) {
	s, ctx := facingSites(t, new(fakeSite), new(fakeSite), nil)
	_, err := s.revokeAt(ctx, fakeSites, &apiv1.RevokeTokensRequest{User: "ann"})
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestALateRevocationSparesNoTokenOfADesktopThatItsSenderCouldNotSee(t *testing.T) {
	slow := &fakeSite{desktops: withToken("unseen", "ann", time.Now().Add(time.Hour)), noLists: true} // its clock is ahead
	s, ctx := facingSites(t, new(fakeSite), slow, nil)
	looked, err := s.tokensRevision(ctx, fakeSites, "ann")
	require.NoError(t, err)
	seen, err := revision.Parse(looked.GetRevision())
	require.NoError(t, err)
	seen.At = seen.At.Add(-time.Minute)
	slow.mu.Lock()
	slow.noLists = false
	slow.mu.Unlock()

	_, err = s.revokeAt(ctx, fakeSites, &apiv1.RevokeTokensRequest{User: "ann", Seen: seen.String()})
	require.NoError(t, err)
	require.Equal(t, []string{"unseen"}, slow.last().GetTokenIds())
}

func TestALateRevocationThatSparesEveryTokenSaysSo(t *testing.T) {
	seen, since := revision.Revision{At: time.Now().Add(-time.Minute)}.String(), withToken("new", "ann", time.Now())
	since[0].Tokens[0].State = apiv1.TokenState_TOKEN_STATE_LIVE
	s, ctx := facingSites(t, new(fakeSite), &fakeSite{desktops: since}, nil)
	_, err := s.revokeAt(ctx, fakeSites, &apiv1.RevokeTokensRequest{User: "ann", Seen: seen})
	require.ErrorIs(t, err, ledger.ErrOvertaken)
}

func TestARevisionPrecedesTheLaterTokensOfDesktopsThatItCovers(t *testing.T) {
	whole, partial := &revision.Revision{At: time.Unix(5, 0)}, &revision.Revision{Counts: map[string]uint64{revision.SilentSites: 1, "seen": 1}, At: time.Unix(5, 0)}
	token := func(issued int64, desktops ...string) *apiv1.Token {
		return &apiv1.Token{Issued: timestamppb.New(time.Unix(issued, 0)), Desktops: desktops}
	}
	require.False(t, whole.Precedes(token(5, "seen")))
	require.True(t, whole.Precedes(token(6, "new")))
	require.True(t, partial.Precedes(token(6, "seen")))
	require.False(t, partial.Precedes(token(6, "seen", "unseen")))
	require.False(t, partial.Precedes(token(6)))
}
