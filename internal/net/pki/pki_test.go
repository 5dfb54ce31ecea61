package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func newCluster(t testing.TB) (*Authority, *Identity) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	identity, err := authority.Issue("a/1")
	require.NoError(t, err)
	return authority, identity
}

// installed returns the folder of a node whose certificate was made at the given time.
func installed(t *testing.T, authority *Authority, at time.Time) string {
	dir := filepath.Join(t.TempDir(), "keys")
	keys, err := OpenKeys(dir)
	require.NoError(t, err)
	again, err := OpenKeys(dir)
	require.NoError(t, err)
	certificate, err := authority.Certify("a/1", keys.TLSKey(), at)
	require.NoError(t, err)
	require.NoError(t, again.Install(authority.Trust(), certificate))
	return dir
}

func TestSaveAndLoad(t *testing.T) {
	authority, identity := newCluster(t)
	dir := filepath.Join(t.TempDir(), "authority")
	require.NoError(t, authority.Save(dir))
	require.ErrorIs(t, authority.Save(dir), fs.ErrExist)
	restored, err := LoadAuthority(dir)
	require.NoError(t, err)
	other, err := restored.Issue("a/2")
	require.NoError(t, err)
	require.Equal(t, identity.Trust(), other.Trust())

	dir = installed(t, authority, time.Now())
	loaded, err := LoadIdentity(dir)
	require.NoError(t, err)
	require.EqualValues(t, "a/1", loaded.Node())
	ours, err := loaded.SharedSecret(other.DatagramKey())
	require.NoError(t, err)
	theirs, err := other.SharedSecret(loaded.DatagramKey())
	require.NoError(t, err)
	require.Equal(t, ours, theirs)

	_, err = LoadAuthority(dir)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestMixedUpFilesAreRefused(t *testing.T) {
	authority, _ := newCluster(t)
	foreign, _ := newCluster(t)
	foreignDir := installed(t, foreign, time.Now())
	for _, c := range []struct{ from, to, want string }{
		{authorityCertFile, authorityCertFile, "unknown authority"},
		{nodeKeyFile, nodeKeyFile, "node.key is not the key of node.crt"},
		{nodeKeyFile, datagramKeyFile, "datagram.key: the key is of type"},
		{nodeKeyFile, nodeCertFile, "node.crt: expected a PEM block"},
	} {
		dir := installed(t, authority, time.Now())
		require.NoError(t, os.WriteFile(filepath.Join(dir, c.to), mustRead(t, foreignDir, c.from), 0o600))
		_, err := LoadIdentity(dir)
		require.ErrorContains(t, err, c.want)
	}
	require.ErrorContains(t, new(Trust).UnmarshalText(mustRead(t, foreignDir, nodeCertFile)), "not an authority's")
}

func mustRead(t *testing.T, dir, name string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	return data
}

func TestAPIClientAcceptsOnlyItsClustersNodes(t *testing.T) {
	authority, identity := newCluster(t)
	_, foreign := newCluster(t)
	get := func(config *tls.Config) error {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS, server.EnableHTTP2 = config, true
		server.StartTLS()
		defer server.Close()
		client := http.Client{Transport: &http.Transport{TLSClientConfig: authority.Trust().APIClientTLS(), ForceAttemptHTTP2: true}}
		response, err := client.Get(server.URL)
		if err != nil {
			return err
		}
		require.Equal(t, 2, response.ProtoMajor)
		return response.Body.Close()
	}
	require.NoError(t, get(identity.APIServerTLS()))
	require.ErrorContains(t, get(foreign.APIServerTLS()), "unknown authority")

	minted, err := sign(&x509.Certificate{Subject: pkix.Name{CommonName: "a/2"}, DNSNames: []string{ServerName}}, time.Now(), time.Hour, foreign.key.Public(), identity.cert.Load(), identity.key)
	require.NoError(t, err)
	chain := tls.Certificate{Certificate: [][]byte{minted.Raw, identity.cert.Load().Raw}, PrivateKey: foreign.key}
	require.ErrorContains(t, get(&tls.Config{Certificates: []tls.Certificate{chain}}), "cannot sign this kind of certificate", "a node's key must not certify another")
	require.Error(t, authority.Trust().certified(minted))
}

func TestTokens(t *testing.T) {
	authority, identity := newCluster(t)
	foreign, _ := newCluster(t)
	ana := Operator{Name: "ana", Role: Helpdesk, Expires: time.Unix(time.Now().Unix()+3600, 0), Secret: "hers"}
	must := func(token string, err error) string {
		require.NoError(t, err)
		return token
	}
	good := must(authority.Token(ana))
	got, err := identity.Trust().VerifyToken(good)
	require.NoError(t, err)
	require.Equal(t, ana, got)

	admin := jwt.MapClaims{"sub": "eve", "role": "admin", "aud": tokenAudience, "exp": ana.Expires.Unix()}
	signed := func(method jwt.SigningMethod, key any) string {
		return must(jwt.NewWithClaims(method, admin).SignedString(key))
	}
	for name, token := range map[string]string{
		"empty":             "",
		"expired":           must(authority.Token(Operator{Name: "ana", Role: Admin, Expires: time.Now().Add(-time.Minute)})),
		"another cluster's": must(foreign.Token(ana)),
		"signed by a node":  signed(jwt.SigningMethodES256, identity.key),
		"unsigned":          signed(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType),
		"public key as MAC": signed(jwt.SigningMethodHS256, []byte(authority.key.Public().(ed25519.PublicKey))),
		"promoted":          must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, admin).SigningString()) + good[strings.LastIndex(good, "."):],
	} {
		_, err := identity.Trust().VerifyToken(token)
		require.Error(t, err, name)
	}
	_, err = authority.Token(Operator{Name: "ana", Role: "root"})
	require.ErrorContains(t, err, `role "root" is not one of`)
}

func TestRoles(t *testing.T) {
	require.True(t, Admin.Allows(Viewer))
	require.True(t, Helpdesk.Allows(Helpdesk))
	require.False(t, Helpdesk.Allows(Admin))
	require.False(t, Role("").Allows(Viewer))
	require.False(t, Admin.Allows(""))
}

func FuzzCredentials(f *testing.F) {
	authority, _ := newCluster(f)
	foreign, _ := newCluster(f)
	token, err := foreign.Token(Operator{Name: "eve", Role: Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(f, err)
	f.Add([]byte(token))
	f.Add(encodeCertificate(authority.trust.cert))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, err := authority.Trust().VerifyToken(string(text))
		require.Error(t, err)
		_, notKey := parseKey[*ecdsa.PrivateKey](text)
		require.Error(t, errors.Join(notKey, new(Trust).UnmarshalText(text)), "text is never both a key and a certificate")
	})
}
