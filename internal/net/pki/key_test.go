package pki

import (
	"bytes"
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASignedCallNamesItsTokenAndHoldsNoSecret(t *testing.T) {
	authority := sure(NewAuthority())
	user, id := NewUserToken(time.Now().Add(time.Hour))
	admin := sure(authority.NewOperatorToken(Operator{Name: "ana", Role: Admin, Expires: time.Now().Add(time.Hour)}))
	require.True(t, id.IsKey())
	for token, id := range map[string]TokenID{user: id, admin: sure(authority.Trust().VerifyToken(admin)).TokenID()} {
		key := sure(ParseKey(token))
		signed := key.SignCall(Call{Node: "a/1", Procedure: "/Status"})
		call, by, err := authority.Trust().OpenCall(signed)
		require.NoError(t, err)
		require.Equal(t, id, by.ID)
		require.EqualValues(t, "a/1", call.Node)

		raw := sure(base64.RawURLEncoding.DecodeString(signed))
		require.False(t, bytes.Contains(raw, key.private.Seed()))
		for i := range raw {
			changed := bytes.Clone(raw)
			changed[i] ^= 1
			_, _, err := authority.Trust().OpenCall(base64.RawURLEncoding.EncodeToString(changed))
			require.Error(t, err, "byte %d", i)
		}
	}
}

func TestWhatANodeSeesOfAKeyIsNoCredential(t *testing.T) {
	authority, now := sure(NewAuthority()), time.Now()
	ana := sure(ParseKey(sure(authority.NewOperatorToken(Operator{Name: "ana", Role: Admin, Expires: now.Add(time.Hour)}))))
	_, ann := NewUserToken(now.Add(time.Hour))
	other := NewKey()

	for _, token := range []string{ana.certificate, other.OperatorToken(ana.certificate)} {
		_, err := authority.Trust().VerifyToken(token)
		require.Error(t, err)
	}
	other.id, other.certificate = ana.id, ana.certificate
	_, _, err := authority.Trust().OpenCall(other.SignCall(Call{}))
	require.ErrorIs(t, err, errForged)

	other.id, other.certificate = ann, ""
	_, by, err := authority.Trust().OpenCall(other.SignCall(Call{}))
	require.NoError(t, err)
	require.NotEqual(t, ann, by.ID)
	_, err = OpenTicket(other.SignTicket("d", "a/1", 1, 1, now), "d", "a/1")
	require.ErrorIs(t, err, errForged)
}

func TestAKeyWithALongerLifeIsAnotherToken(t *testing.T) {
	key := NewKey()
	_, short := key.UserToken(time.Unix(1000, 0))
	_, long := key.UserToken(time.Unix(2000, 0))
	require.NotEqual(t, short[:digestSize], long[:digestSize])
}

func TestATicketIsForOneDesktopAndOneGateway(t *testing.T) {
	now := time.Now()
	token, id := NewUserToken(now.Add(time.Hour))
	ticket := sure(ParseKey(token)).SignTicket("d", "a/1", 7, 9, now)
	require.Equal(t, id, sure(OpenTicket(ticket, "d", "a/1")).ID)
	_, err := OpenTicket(ticket, "e", "a/1")
	require.ErrorIs(t, err, errForged)
	_, err = OpenTicket(ticket, "d", "a/2")
	require.ErrorIs(t, err, errForged)
}

func TestASignatureIsFreshByItsDateOrByTheNodesOwnNonce(t *testing.T) {
	node, other := NewFreshness(), NewFreshness()
	now := time.Now()
	require.True(t, node.Fresh(now.Add(SignatureLasts), now))
	require.False(t, node.Fresh(now.Add(SignatureLasts+time.Second), now))
	for _, wrong := range []time.Time{now.AddDate(0, -1, 0), now.AddDate(0, 1, 0)} {
		require.False(t, node.Fresh(now, wrong, 0, other.Challenge(now)))
		require.True(t, node.Fresh(now.Add(SignatureLasts/2), wrong, node.Challenge(now)))
		require.False(t, node.Fresh(now.Add(SignatureLasts), wrong, node.Challenge(now)))
	}
}

func FuzzKeysCallsAndTickets(f *testing.F) {
	authority, now := sure(NewAuthority()), time.Now()
	user, _ := NewUserToken(now)
	admin := sure(sure(NewAuthority()).NewOperatorToken(Operator{Name: "eve", Role: Admin, Expires: now.Add(time.Hour)}))
	for _, token := range []string{user, admin} {
		f.Add(token)
		f.Add(sure(ParseKey(token)).SignCall(Call{}))
		f.Add(string(sure(ParseKey(token)).SignTicket("d", "a/1", 1, 1, now)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseKey(text); err == nil {
			require.Equal(t, IsUserToken(text), key.ID().IsKey())
		}
		_, by, _ := authority.Trust().OpenCall(text)
		require.Empty(t, by.Role)
		_, err := OpenTicket([]byte(text), "another", "a/1")
		require.Error(t, err)
	})
}

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func BenchmarkSignedCalls(b *testing.B) {
	authority := sure(NewAuthority())
	key := sure(ParseKey(sure(authority.NewOperatorToken(Operator{Name: "ana", Role: Admin, Expires: time.Now().Add(time.Hour)}))))
	call := Call{Node: "downtown/1", Procedure: "/driftdesk.v1.DriftdeskService/GetDesktop", At: time.Now(), Digest: make([]byte, 32)}
	signed := key.SignCall(call)
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			key.SignCall(call)
		}
		b.ReportMetric(float64(len(signed)), "B/header")
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			_, _, err := authority.Trust().OpenCall(signed)
			require.NoError(b, err)
		}
	})
}
