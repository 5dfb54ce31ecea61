package access

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func keys(t testing.TB) (secret, public []byte) {
	key, err := ecdh.X25519().GenerateKey(nil)
	require.NoError(t, err)
	return key.Bytes(), key.PublicKey().Bytes()
}

func connected(t testing.TB) (client, gateway *Channel) {
	secret, public := keys(t)
	greeting, err := Greet(public)
	require.NoError(t, err)
	gateway, welcome, err := Answer(secret, public, 7, greeting.Hello)
	require.NoError(t, err)
	require.Len(t, welcome, len(greeting.Hello))
	client, err = greeting.Finish(welcome)
	require.NoError(t, err)
	require.Equal(t, gateway.ID, client.ID)
	return client, gateway
}

func TestALinkOpensEachMessageOnceAndOnlyAsSealed(t *testing.T) {
	client, gateway := connected(t)
	sent := Message{Login, "alice", []byte("a secret")}
	datagram := client.Seal(sent)
	require.NotContains(t, string(datagram), "secret")
	for i := range datagram {
		damaged := bytes.Clone(datagram)
		damaged[i] ^= 1
		_, err := gateway.Open(damaged)
		require.Error(t, err)
	}
	_, err := client.Open(bytes.Clone(datagram))
	require.Error(t, err, "reflected")
	got, err := gateway.Open(bytes.Clone(datagram))
	require.NoError(t, err)
	require.Equal(t, sent, got)
	_, err = gateway.Open(datagram)
	require.Error(t, err, "repeated")
}

func TestOnlyTheGatewayWithTheKeyCanAnswer(t *testing.T) {
	_, public := keys(t)
	other, _ := keys(t)
	greeting, err := Greet(public)
	require.NoError(t, err)
	_, _, err = Answer(other, public, 7, greeting.Hello)
	require.Error(t, err)
}

func TestTheLongestMessagesFit(t *testing.T) {
	client, _ := connected(t)
	for _, size := range []int{MaxToken, session.MaxPacket} {
		kind, _ := Peek(client.Seal(Message{Carry, strings.Repeat("n", MaxName), make([]byte, size)}))
		require.Equal(t, Sealed, kind)
	}
}

func TestARefusalKeepsItsCause(t *testing.T) {
	for _, cause := range []error{pki.ErrExpired, pki.ErrRevoked, errors.New("who?")} {
		sent := fmt.Errorf("no: %w", cause)
		got := Refusal(sent).Err()
		require.EqualError(t, got, sent.Error())
		require.Equal(t, errors.Is(sent, pki.ErrExpired), errors.Is(got, pki.ErrExpired))
		require.Equal(t, errors.Is(sent, pki.ErrRevoked), errors.Is(got, pki.ErrRevoked))
	}
	require.NoError(t, Message{Verb: Granted}.Err())
}

func FuzzDatagram(f *testing.F) {
	secret, public := keys(f)
	client, gateway := connected(f)
	f.Add(Note(Probe, 1))
	f.Add(append([]byte{version, byte(Hello)}, make([]byte, shakeSize-headSize)...))
	f.Add(append([]byte{version, byte(Welcome)}, make([]byte, shakeSize-headSize)...))
	f.Add(gateway.Seal(Message{Verb: Granted}))
	f.Add(Message{Login, "alice", []byte("token")}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMessage(data); err == nil {
			got, err := gateway.Open(client.Seal(m))
			require.NoError(t, err)
			require.Equal(t, m, got)
		}
		var err error
		switch kind, _ := Peek(data); kind {
		case Hello:
			_, _, err = Answer(secret, public, 7, data)
		case Welcome:
			greeting, _ := Greet(public)
			_, err = greeting.Finish(data)
		case Sealed:
			_, err = gateway.Open(bytes.Clone(data))
		default:
			return
		}
		require.Error(t, err)
	})
}
