package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func (f fixture) recorded(id pki.TokenID) Standing {
	return (&Access{Tokens: f.Users["ann"]}).Standing(id)
}

func TestATokenFromBeforeVersion4OutlivesItsDesktop(t *testing.T) {
	for name, c := range map[string]Command{"given away": SetUser{Name: "ann", User: "bob"}, "deleted": Trash{Name: "ann"}, "erased": Delete{Name: "ann"}} {
		t.Run(name, func(t *testing.T) {
			f := annsFixture(t)
			f.Version = GuardedSince
			id := f.issue(0)
			require.Nil(t, f.Users)
			require.NoError(t, f.upgraded().at(0, c))
			require.Equal(t, Welcome, f.recorded(id))
			require.Contains(t, f.OwedUsers["b"], "ann")
		})
	}
}

func TestAUsersRecordFollowsRevocationsAndExpiry(t *testing.T) {
	f := annsFixture(t).upgraded()
	id := f.issue(0)
	news := LearnUsers{From: "b", Users: Users{"ann": f.Users["ann"]}}
	require.NoError(t, f.at(0, Revoke{Revocations: []Revocation{{Token: id}}}))
	require.NoError(t, f.at(0, news))
	require.Equal(t, Banned, f.recorded(id))
	require.NoError(t, f.at(25*time.Hour, CountTime{f.Revoked.Counted.Index, 25 * time.Hour}))
	require.NoError(t, f.at(25*time.Hour, Revoke{}))
	require.NoError(t, f.tryAt(noon.Add(25*time.Hour), "a/2", Revoke{}))
	require.Nil(t, f.Users)
}

func TestARecordIsOwedUntilItsLatestTokenIsConfirmed(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.issue(0)
	late := UsersDelivered{Site: "b", Users: []string{"ann"}, Index: f.Index}
	f.issue(0)
	f.do(late)
	require.Contains(t, f.OwedUsers["b"], "ann")
	f.do(UsersDelivered{Site: "b", Users: []string{"ann"}, Index: f.Index})
	require.Nil(t, f.OwedUsers)
	f.do(RetellUsers{Site: "b"})
	require.Contains(t, f.OwedUsers["b"], "ann")
}

func TestNoTokenIsTakenFromASiteThatIsOwedASweep(t *testing.T) {
	f := annsFixture(t).upgraded()
	_, id := pki.NewUserToken(noon.Add(time.Hour))
	sweep := []Revocation{{Sweep: Sweep{ID: 1, User: "ann"}, Before: noon}}
	news := LearnUsers{From: "b", Users: Users{"ann": {{ID: id, Issued: noon}}}}
	require.NoError(t, f.at(0, Revoke{Revocations: sweep, Tell: []cluster.Site{"b"}}))
	require.ErrorIs(t, f.at(0, news), ErrBusy)
	f.do(Delivered{Site: "b", Revocations: sweep})
	require.NoError(t, f.at(0, news))
	require.Equal(t, Welcome, f.recorded(id))
}

func TestOneClockThatIsAheadForgetsNoTokenAndNoRevocation(t *testing.T) {
	f := annsFixture(t).upgraded()
	kept, ended := f.issue(0), f.issue(0)
	require.NoError(t, f.at(0, Revoke{Revocations: []Revocation{{Token: ended}}}))
	require.NoError(t, f.at(2*pki.MaxUserTokenLife, Revoke{}))
	require.Equal(t, Welcome, f.recorded(kept))
	require.True(t, f.Revoked.Tokens[ended])
}
