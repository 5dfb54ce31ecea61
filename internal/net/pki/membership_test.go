package pki

import (
	"bytes"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnInvitationIsGoodOnlyAsItsSignerMadeIt(t *testing.T) {
	authority, _ := newCluster(t)
	foreign, _ := newCluster(t)
	want := Invitation{authority.Trust().Fingerprint(), "b/1", "ana", "[::1]:7401", time.Unix(2e9, 0), "hers"}
	token := authority.Invite("a/1", want)
	got, err := authority.CheckInvitation("a/1", token)
	require.NoError(t, err)
	require.Equal(t, want, got)

	_, err = authority.CheckInvitation("a/2", token)
	require.ErrorContains(t, err, "was not made by a/2")
	_, err = foreign.CheckInvitation("a/1", token)
	require.ErrorContains(t, err, "was not made by a/1")
	for i := range token {
		_, err := authority.CheckInvitation("a/1", token[:i])
		require.Error(t, err)
		_, err = authority.CheckInvitation("a/1", token[:i]+string(token[i]^1)+token[i+1:])
		require.Error(t, err)
	}
}

func TestAJoinerKnowsItsClusterFromTheToken(t *testing.T) {
	authority, identity := newCluster(t)
	foreign, _ := newCluster(t)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = identity.APIServerTLS()
	server.StartTLS()
	defer server.Close()
	address := server.Listener.Addr().String()

	trust, err := Invitation{Cluster: authority.Trust().Fingerprint(), Address: address}.FetchTrust(t.Context())
	require.NoError(t, err)
	require.Equal(t, authority.Trust(), trust)
	_, err = Invitation{Cluster: foreign.Trust().Fingerprint(), Address: address}.FetchTrust(t.Context())
	require.ErrorIs(t, err, ErrOtherCluster)
}

func TestACertificateFromAClockThatWasAheadIsGoodAtOnceAndIsReplaced(t *testing.T) {
	authority, _ := newCluster(t)
	id, err := LoadIdentity(installed(t, authority, time.Now().Add(NodeLifetime/3)))
	require.NoError(t, err)
	_, err = id.cert.Load().Verify(x509.VerifyOptions{Roots: id.trust.pool(), DNSName: ServerName})
	require.NoError(t, err)

	require.True(t, id.Postdated())
	right, err := authority.Certify("a/1", id.TLSKey(), time.Now())
	require.NoError(t, err)
	require.NoError(t, id.Renew(right))
	require.False(t, id.Postdated())
}

func TestAnExpiredCertificateLoadsAndIsRenewed(t *testing.T) {
	authority, other := newCluster(t)
	foreign, _ := newCluster(t)
	dir := installed(t, authority, time.Now().Add(-2*NodeLifetime))
	id, err := LoadIdentity(dir)
	require.NoError(t, err)
	require.True(t, id.Expires().Before(time.Now()))

	must := func(der []byte, err error) []byte {
		require.NoError(t, err)
		return der
	}
	for want, certificate := range map[string][]byte{
		"unknown authority": must(foreign.Certify("a/1", id.TLSKey(), time.Now())),
		"is not the key of": must(authority.Certify("a/1", other.TLSKey(), time.Now())),
		"another name":      must(authority.Certify("a/2", id.TLSKey(), time.Now())),
		"expires before":    must(authority.Certify("a/1", id.TLSKey(), time.Now().Add(-3*NodeLifetime))),
		"read the new":      []byte("nonsense"),
	} {
		require.ErrorContains(t, id.Renew(certificate), want)
	}
	serving := id.APIServerTLS()
	require.NoError(t, id.Renew(must(authority.Certify("a/1", id.TLSKey(), time.Now()))))
	shown, err := serving.GetCertificate(nil)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(NodeLifetime), shown.Leaf.NotAfter, time.Hour)
	loaded, err := LoadIdentity(dir)
	require.NoError(t, err)
	require.Equal(t, id.Expires(), loaded.Expires())
}

func TestBackupAndRestore(t *testing.T) {
	const passphrase = "correct horse battery"
	authority, _ := newCluster(t)
	var backup bytes.Buffer
	require.ErrorContains(t, authority.Backup(&backup, "short"), "at least 12")
	require.NoError(t, authority.Backup(&backup, passphrase))
	require.NotContains(t, backup.String(), keyBlock)

	restored, err := RestoreAuthority(bytes.NewReader(backup.Bytes()), passphrase)
	require.NoError(t, err)
	require.Equal(t, authority, restored)
	_, err = RestoreAuthority(bytes.NewReader(backup.Bytes()), "another passphrase")
	require.ErrorContains(t, err, "the passphrase is wrong")
	_, err = RestoreAuthority(bytes.NewReader(backup.Bytes()[:50]), passphrase)
	require.ErrorContains(t, err, "damaged")
}

func FuzzInvitation(f *testing.F) {
	authority, _ := newCluster(f)
	foreign, _ := newCluster(f)
	f.Add(foreign.Invite("a/1", Invitation{Node: "b/1", By: "ana", Address: "host:1"}))
	f.Add(string(foreign.Sign([]byte("statement"))))
	f.Fuzz(func(t *testing.T, text string) {
		_, err := authority.CheckInvitation("a/1", text)
		require.Error(t, err)
		_, err = authority.Trust().Open([]byte(text))
		require.Error(t, err)
	})
}
