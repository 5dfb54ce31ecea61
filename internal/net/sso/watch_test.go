package sso

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A fake is a provider that signs whatever a test wants, for one client's key.
type fake struct {
	testing.TB
	Config
	settings *Provider
	by       pki.Signatory
	key      atomic.Value // an ed25519.PrivateKey
	broken   atomic.Bool  // its token endpoint
}

func newFake(t testing.TB) *fake {
	f := &fake{TB: t, settings: &Provider{
		ClientID: "desk", UserClaim: "email", GroupsClaim: "groups", Recheck: 15 * time.Minute, Life: 12 * time.Hour,
		Users: []string{"staff"}, Viewers: []string{"audit"}, Admins: []string{"it"},
	}}
	f.rotate()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/token" && f.broken.Load() {
			w.WriteHeader(http.StatusBadGateway)
		}
		self := "https://" + r.Host
		_ = json.NewEncoder(w).Encode(map[string]any{
			"issuer": self, "authorization_endpoint": self, "token_endpoint": self + "/token", "jwks_uri": self,
			"keys": []any{map[string]string{"kty": "unheard of"}, jose.JSONWebKey{Key: f.key.Load().(ed25519.PrivateKey).Public()}},
		})
	}))
	t.Cleanup(server.Close)
	f.settings.Issuer, f.settings.CA = server.URL, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	require.NoError(t, f.settings.Check())
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	f.Config = Config{func() (*Provider, <-chan struct{}) { return f.settings, nil }, authority.Trust(), filepath.Join(t.TempDir(), "known"), slog.New(slog.DiscardHandler)}
	key := pki.NewKey()
	_, f.by.ID = key.UserToken(time.Now().Add(time.Hour))
	f.by.Key = key.Public()
	return f
}

func (f *fake) rotate() {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(f, err)
	f.key.Store(key)
}

func (f *fake) sign(changes jwt.MapClaims) string {
	claims := jwt.MapClaims{
		"iss": f.settings.Issuer, "aud": "desk", "sub": "1", "iat": time.Now().Unix(), "nonce": Nonce(f.Trust, f.by.Key, f.by.ID.Expires()),
		"email": "ann@example.com", "email_verified": true, "groups": []string{"staff"},
	}
	maps.Copy(claims, changes)
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(f.key.Load())
	require.NoError(f, err)
	return token
}

func (f *fake) verify(w *Watch, identity string) (Person, error) {
	w.probed = time.Time{} // or it would wait before it looks for new keys
	return w.Verify(f.Context(), identity, f.by)
}

func ago(age time.Duration) jwt.MapClaims { return jwt.MapClaims{"iat": time.Now().Add(-age).Unix()} }

func TestWhatASignInMustShow(t *testing.T) {
	f := newFake(t)
	w := NewWatch(f.Config)
	for _, c := range []struct {
		first, latest jwt.MapClaims
		role          pki.Role
		refusal       string
	}{
		{first: ago(10 * time.Hour), latest: jwt.MapClaims{"nonce": ""}},
		{latest: jwt.MapClaims{"groups": []any{"audit", map[string]int{}, "it"}}, role: pki.Admin},
		{latest: jwt.MapClaims{"groups": "audit"}, role: pki.Viewer},
		{first: jwt.MapClaims{"groups": "it"}},
		{latest: jwt.MapClaims{"groups": nil}, refusal: "none of the groups"},
		{first: jwt.MapClaims{"nonce": Nonce(f.Trust, pki.NewKey().Public(), f.by.ID.Expires())}, refusal: "another key"},
		{first: jwt.MapClaims{"nonce": Nonce(f.Trust, f.by.Key, time.Now())}, refusal: "another key"},
		{latest: jwt.MapClaims{"sub": "2"}, refusal: "another key or person"},
		{first: ago(12 * time.Hour), refusal: "longer than"},
		{latest: ago(16 * time.Minute), refusal: "not confirmed"},
		{latest: jwt.MapClaims{"aud": "mail"}, refusal: "audience"},
		{first: jwt.MapClaims{"iss": "https://other.example"}, refusal: "different provider"},
		{latest: jwt.MapClaims{"email_verified": nil}, refusal: "has not verified"},
		{latest: jwt.MapClaims{"email": nil}, refusal: "no claim"},
		{latest: jwt.MapClaims{"email": "\u212aim@example.com"}, refusal: "letters, digits"},
	} {
		who, err := f.verify(w, Identity(f.sign(c.first), f.sign(c.latest)))
		if require.Equal(t, c.role, who.Role, c); c.refusal == "" {
			require.NoError(t, err, c)
		} else {
			require.ErrorContains(t, err, c.refusal)
		}
	}
}

func TestANodeFollowsTheProvidersKeysAndKeepsThemThroughAnOutage(t *testing.T) {
	f := newFake(t)
	w, old := NewWatch(f.Config), Identity(f.sign(nil), f.sign(nil))
	_, err := f.verify(w, old)
	require.NoError(t, err)
	f.rotate()
	current := Identity(f.sign(nil), f.sign(nil))
	_, err = f.verify(w, current)
	require.NoError(t, err)
	_, err = f.verify(w, old)
	require.ErrorIs(t, err, errUnverified)

	f.broken.Store(true)
	w = NewWatch(f.Config)
	_, err = f.verify(w, old)
	require.ErrorIs(t, err, ErrNoKeys)
	_, err = f.verify(w, current)
	require.NoError(t, err)

	f.settings = nil
	require.True(t, w.Lapsed(time.Now()))
}
