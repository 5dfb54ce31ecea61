package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestALateListOfTokensOpensOnlyWhatItShould(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	f.do(SetUser{Name: "ann", User: "lee", Unasked: []cluster.Site{"b", "c"}})
	good, revoked := pki.TokenID{1}, pki.TokenID{2}
	f.Revoked.Tokens[revoked] = true
	answer := Inherit{Name: "ann", User: "max", Epoch: f.Desktop("ann").Epoch, From: "b", Tokens: []Token{{ID: good}, {ID: revoked}}}
	require.ErrorIs(t, f.try(answer), ErrStale, "it is for another user")

	answer.User = "lee"
	f.do(answer)
	d := f.Desktop("ann")
	require.Equal(t, []Standing{Welcome, Banned}, []Standing{d.Standing(good), d.Standing(revoked)})
	require.Equal(t, []cluster.Site{"c"}, f.ToAsk(d))

	f.do(Trash{Name: "ann", For: time.Hour})
	f.do(Undelete{Name: "ann"})
	require.Empty(t, f.ToAsk(f.Desktop("ann")))
	require.ErrorIs(t, f.try(answer), ErrStale, "a deletion ends all tokens")
}

func TestATokenThatWasIssuedAfterASweepWasHeardNeedsNoAge(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	f.do(SetUser{Name: "ann", User: "lee"})
	before, after := pki.TokenID{1}, pki.TokenID{2}
	first, second := Sweep{ID: 1, User: "lee"}, Sweep{ID: 2, User: "lee"}
	f.do(AddToken{Name: "ann", User: "lee", ID: before})
	f.do(Revoke{Revocations: []Revocation{{Sweep: first}}, Tell: []cluster.Site{"c"}})
	for _, id := range []pki.TokenID{before, after} { // the first is a repeat
		f.do(AddToken{Name: "ann", User: "lee", ID: id})
	}
	require.Equal(t, []pki.TokenID{before}, f.Suspects(first).IDs())
	require.Equal(t, []pki.TokenID{before, after}, f.Suspects(second).IDs())
}
