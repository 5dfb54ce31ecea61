package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func signInAt(after time.Duration) SignIn {
	_, id := pki.NewUserToken(noon.Add(12 * time.Hour))
	return SignIn{Name: "ann", User: "Ann", ID: id, Began: noon.Add(after), Confirmed: noon.Add(after)}
}

func TestASignInOpensOnlyTheDesktopsThatConfirmIt(t *testing.T) {
	f, c := annsFixture(t).upgraded(), signInAt(0)
	require.NoError(t, f.at(0, c))
	require.NoError(t, f.check(c.ID))
	require.Empty(t, f.TokensOf("ann", noon))

	later := c
	later.Confirmed = noon.Add(time.Minute)
	require.NoError(t, f.at(time.Minute, later))
	require.NoError(t, f.at(time.Minute, c))
	require.True(t, f.Desktop("ann").Confirmed(c.ID).Equal(later.Confirmed), "a late repeat undoes nothing")

	require.NoError(t, f.at(time.Minute, SetUser{Name: "ann", User: "bob"}))
	require.Nil(t, f.Users)
	require.ErrorIs(t, f.at(time.Minute, later), ErrOtherUser)
}

func TestRevokingAUserEndsASignInThatNoDesktopHadListed(t *testing.T) {
	f, c := annsFixture(t).upgraded(), signInAt(0)
	require.NoError(t, f.at(time.Minute, Revoke{Revocations: []Revocation{{User: "ann", Before: noon.Add(time.Minute)}}}))
	c.Confirmed = noon.Add(time.Hour)
	require.ErrorIs(t, f.at(time.Hour, c), pki.ErrRevoked)
	require.NoError(t, f.at(time.Hour, signInAt(time.Hour)))
}

func TestTheStalestSignInGivesWayAndNoIssuedTokenDoes(t *testing.T) {
	f := annsFixture(t).upgraded()
	issued, busy := f.issue(0), signInAt(0)
	for i := range time.Duration(3 * MaxTokens) {
		busy.Confirmed = noon.Add(i * time.Minute)
		require.NoError(t, f.at(i*time.Minute, busy))
		require.NoError(t, f.at(i*time.Minute, signInAt(i*time.Minute)))
		require.Equal(t, Welcome, f.Desktop("ann").Standing(busy.ID))
	}
	f.issue(time.Hour)
	require.Equal(t, Welcome, f.Desktop("ann").Standing(issued))
}
