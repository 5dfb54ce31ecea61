package survey

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

const aDay = 24 * time.Hour

func TestATokenRaisesAnAlarmBeforeItEndsUnlessItHasASuccessor(t *testing.T) {
	now := time.Now()
	token := func(age, left time.Duration) ledger.Token {
		_, id := pki.NewUserToken(now.Add(left))
		return ledger.Token{ID: id, Issued: now.Add(-age)}
	}
	ends := func(tokens ...ledger.Token) bool {
		d := resident()
		d.Tokens = tokens
		return lastTokenEnds(d, now)
	}
	old, fresh := token(24*aDay, 6*aDay), token(0, 30*aDay)
	require.True(t, ends(old))
	require.False(t, ends(token(22*aDay, 8*aDay)))
	require.False(t, ends(old, fresh) || ends(fresh, old))
	fresh.Revoked = true
	require.True(t, ends(old, fresh))
	require.False(t, ends(token(time.Hour, aDay)), "which was meant to be brief")
	require.True(t, ends(token(aDay, time.Hour)))
	require.False(t, ends() || ends(token(31*aDay, -aDay)), "there is nothing left to warn of")
}

func TestACredentialRaisesAnAlarmBeforeItEndsUnlessItHasASuccessor(t *testing.T) {
	now := time.Now()
	view := &roster.View{Credentials: map[pki.CredentialID]roster.Credential{}, Revoked: map[pki.CredentialID]bool{}}
	ending := func(id pki.CredentialID, operator string, role pki.Role, left time.Duration) (ids []string) {
		view.Credentials[id] = roster.Credential{Stamp: roster.Stamp{At: now.Add(left - 90*aDay)}, ID: id, Operator: operator, Role: role, Expires: now.Add(left)}
		var found alarm.List
		credentialAlarms("a", view, now, &found)
		for _, a := range found.All() {
			require.NotContains(t, a.Text, "ada")
			ids = append(ids, a.Subjects...)
		}
		return ids
	}
	require.Empty(t, ending("expired", "ada", pki.Admin, -aDay))
	require.Equal(t, []string{"old"}, ending("old", "ada", pki.Admin, 6*aDay))
	require.NotEmpty(t, ending("another's", "bob", pki.Admin, 90*aDay))
	require.NotEmpty(t, ending("lesser", "ada", pki.Viewer, 90*aDay))
	view.Revoked["revoked"] = true
	require.NotEmpty(t, ending("revoked", "ada", pki.Admin, 90*aDay))
	require.Empty(t, ending("new", "ada", pki.Admin, 90*aDay))
}
