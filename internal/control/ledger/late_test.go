package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestALateTokenIsRefusedAfterItsUsersTokensWereRevoked(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	f.create("ann")
	f.do(SetUser{Name: "ann", User: "bob"})
	issue := AddToken{Name: "ann", User: "bob", ID: pki.TokenID{1}}
	revoke := Revoke{Revocations: []Revocation{{User: "bob", Before: time.Now()}}}
	late, stop := f.look(issue), f.look(SetPower{Name: "ann"})
	f.do(revoke)
	require.ErrorIs(t, f.give(late), ErrOvertaken)
	require.NoError(t, f.give(stop), "other orders do not depend on tokens")

	fresh := f.look(issue)
	f.do(revoke) // as another site repeats it
	require.NoError(t, f.give(fresh))
}
