package pki

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAUserTokensIDTellsItsExpiryAndNotItsSecret(t *testing.T) {
	expires := time.Unix(2_000_000_000, 0)
	token, id := NewBearerToken(expires)
	other, otherID := NewBearerToken(expires)
	require.NotEqual(t, token, other)
	require.NotEqual(t, id, otherID)
	require.True(t, IsUserToken(token))
	require.False(t, id.IsOperator())
	require.NotContains(t, token, id.String()[:8])

	identified, err := IdentifyUserToken(token)
	require.NoError(t, err)
	require.Equal(t, id, identified)
	require.False(t, id.Expired(expires.Add(-time.Nanosecond)))
	require.True(t, id.Expired(expires))
	require.ErrorIs(t, id.ExpiredError(), ErrExpired)
}

func TestALongerLifeIsAnotherToken(t *testing.T) {
	token, id := NewBearerToken(time.Unix(2_000_000_000, 0))
	body := decodeExactly(strings.TrimPrefix(token, userTokenPrefix), secretSize+expirySize)
	longer, err := IdentifyUserToken(userTokenPrefix + letters.EncodeToString(appendExpiry(body[:secretSize], id.Expires().Add(time.Hour))))
	require.NoError(t, err)
	require.NotEqual(t, id[:digestSize], longer[:digestSize])
}

func TestAnOperatorsIDCannotBeNamed(t *testing.T) {
	id := Operator{Expires: time.Date(2500, 1, 1, 0, 0, 0, 0, time.UTC)}.TokenID()
	require.True(t, id.IsOperator())
	require.False(t, id.Expired(time.Now()))
	_, err := ParseTokenID(id.String())
	require.Error(t, err)
}

func FuzzUserToken(f *testing.F) {
	token, id := NewBearerToken(time.Now())
	for _, seed := range []string{token, token[:20], token + "a", token[:20] + "\n" + token[21:], id.String(), strings.ToUpper(id.String()), ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := IdentifyUserToken(text); err == nil {
			require.Len(t, text, len(token))
			require.False(t, id.IsOperator())
		}
		if id, err := ParseTokenID(text); err == nil {
			require.Equal(t, text, id.String())
		}
	})
}
