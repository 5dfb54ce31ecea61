package api

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestWhoIsMeantByAUsersName(t *testing.T) {
	record := func(state apiv1.TokenState) []*apiv1.Token {
		return []*apiv1.Token{{Id: "first", UserGeneration: 1, State: state}, {Id: "second", UserGeneration: 2, State: state}}
	}
	live, revoked := record(apiv1.TokenState_TOKEN_STATE_LIVE), record(apiv1.TokenState_TOKEN_STATE_REVOKED)
	takenFrom := func(generation uint64) ledger.Access {
		return ledger.Access{Tenancy: ledger.Tenancy{Predecessor: ledger.Tenant{User: "sam", Generation: generation}}}
	}
	for name, c := range map[string]struct {
		found      namesakes
		access     ledger.Access
		same       bool
		generation uint64
		tokens     []string
	}{
		"a name that is new":            {generation: 1},
		"one that has no desktop":       {found: namesakes{recorded: live}, generation: 3},
		"the same user, by order":       {found: namesakes{recorded: live}, same: true, generation: 2, tokens: []string{"second"}},
		"one that has a desktop":        {found: namesakes{recorded: live, desktops: []*apiv1.Desktop{{Name: "other", UserGeneration: 2}}}, generation: 2, tokens: []string{"second"}},
		"one that has a deleted one":    {found: namesakes{desktops: []*apiv1.Desktop{{Name: "other", UserGeneration: 2, Deletion: new(apiv1.Deletion)}}}, generation: 3},
		"a newcomer, assigned again":    {found: namesakes{recorded: live}, access: ledger.Access{User: "sam", Tenancy: ledger.Tenancy{Generation: 3}}, generation: 3},
		"or said to be no newcomer":     {found: namesakes{recorded: live, desktops: []*apiv1.Desktop{{Name: "desk", UserGeneration: 3}}}, same: true, generation: 2, tokens: []string{"second"}},
		"whom it was taken from":        {found: namesakes{recorded: live}, access: takenFrom(2), generation: 2, tokens: []string{"second"}},
		"unless they were removed":      {found: namesakes{recorded: revoked}, access: takenFrom(2), generation: 3},
		"or have left no other trace":   {access: takenFrom(1), generation: 2},
		"or have had a successor":       {found: namesakes{recorded: live}, access: takenFrom(1), generation: 3},
		"while a site is silent":        {found: namesakes{silent: []string{"west"}}, generation: 1000},
		"that has none of theirs":       {found: namesakes{recorded: live, silent: []string{"west"}}, generation: 1000},
		"that has their desktop":        {found: namesakes{recorded: live, silent: []string{"west"}, unseen: true}, generation: 2, tokens: []string{"second"}},
		"or a removed user's":           {found: namesakes{recorded: revoked, bereaved: true, unseen: true}, generation: 1000},
		"one that lost another desktop": {found: namesakes{former: 4}, generation: 5},
	} {
		t.Run(name, func(t *testing.T) {
			c.found.user = "sam"
			generation := c.found.generationFor(&ledger.Desktop{Name: "desk", History: ledger.History{Access: c.access}}, c.same, time.Unix(1000, 0))
			require.Equal(t, c.generation, generation)
			require.ElementsMatch(t, c.tokens, each(c.found.liveTokens(generation), (*apiv1.Token).GetId))
		})
	}
}

func TestATokenThatHasLapsedOpensNoFurtherDesktop(t *testing.T) {
	token := func(id string, issued int64) *apiv1.Token {
		return &apiv1.Token{Id: id, Issued: &timestamppb.Timestamp{Seconds: issued}, State: apiv1.TokenState_TOKEN_STATE_LIVE}
	}
	given := func(desktops ...*apiv1.Desktop) []string {
		found := namesakes{desktops: desktops, recorded: []*apiv1.Token{token("leaver's", 1), token("listed", 2), token("missed", 3)}}
		return each(found.withoutLapsed().liveTokens(0), (*apiv1.Token).GetId)
	}
	require.Empty(t, given(&apiv1.Desktop{Name: "restored"}))
	require.Equal(t, []string{"listed", "missed"}, given(&apiv1.Desktop{Name: "visitor", Tokens: []*apiv1.Token{token("listed", 2)}}))
	require.Len(t, given(), 3, "to a user who is given back their only desktop")
}

func TestANewcomersDeletedDesktopKeepsTheName(t *testing.T) {
	found := namesakes{desktops: []*apiv1.Desktop{{Name: "other", UserGeneration: 2, Deletion: new(apiv1.Deletion)}}}
	for generation, want := range map[uint64]bool{1: true, 2: false, 3: false} {
		d := &ledger.Desktop{Name: "desk"}
		d.Generation = generation
		require.Equal(t, want, found.succeeded(d), generation)
	}
}

func TestAUserWithNoTokenOutlastsAnOutage(t *testing.T) {
	own := &ledger.Desktop{Name: "own"}
	own.Generation = 1
	found := namesakes{user: "sam", silent: []string{"west"}, unseen: true}
	found.desktops = []*apiv1.Desktop{{Name: "lent", UserGeneration: found.generationFor(&ledger.Desktop{Name: "lent"}, false, time.Unix(1000, 0))}}
	openbug.Shows(t, "outage-splits-tokenless-user", func(t openbug.T) { require.False(t, found.succeeded(own)) })
}

func TestANameIsHeldInOneLetterCaseAtATime(t *testing.T) {
	var h holds
	take := func(kind, name string) func() {
		release, err := h.take(&apiv1.HoldNameRequest{Kind: kind, Name: name})
		require.NoError(t, err)
		return release
	}
	take("user", "Desk")
	for _, release := range []func(){take("desktop", "desk"), take("desktop", "desk")} {
		_, err := h.take(&apiv1.HoldNameRequest{Kind: "desktop", Name: "Desk"})
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		release()
	}
	take("desktop", "Desk")
}
