// Package sso checks sign-ins at an OpenID Connect provider.
//
// A client draws a key, and has the provider put that key's hash into an ID token, as its nonce. The token is then
// a certificate for the key: any node can check it, and none can use it. The client alone holds the refresh token,
// and with it gets later ID tokens, which show that the provider still knows the person.
package sso

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/driftdesk/driftdesk/internal/net/proxy"
)

// The bounds of a Provider's times.
const (
	MinRecheck = 3 * time.Second
	MaxLife    = 7 * 24 * time.Hour
)

// answerWithin is how long a provider has for each request.
const answerWithin = 5 * time.Second

// A Provider is a cluster's settings for single sign-on. They hold no secret.
type Provider struct {
	Issuer   string
	ClientID string
	CA       string   `cbor:",omitempty"` // in PEM, in place of the system's authorities
	Scopes   []string `cbor:",omitempty"` // besides the usual ones

	UserClaim   string
	GroupsClaim string

	// The groups that give each role. With no Users, everyone whom the provider lets in may open their own desktops.
	Users, Viewers, Helpdesk, Admins []string `cbor:",omitempty"`

	Recheck time.Duration // within which someone whom the provider has removed loses access
	Life    time.Duration // of a sign-in
}

// Check says why the settings cannot work, if they cannot.
func (p *Provider) Check() error {
	switch {
	case !secure(p.Issuer):
		return fmt.Errorf("the issuer %.200q must be an https address", p.Issuer)
	case p.ClientID == "" || p.UserClaim == "" || p.GroupsClaim == "":
		return errors.New("the client's ID and the names of the claims must not be empty")
	case slices.Contains(slices.Concat(p.Users, p.Viewers, p.Helpdesk, p.Admins), ""):
		return errors.New("a group's name is empty")
	case p.CA != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(p.CA)):
		return errors.New("the provider's authority is not a certificate in PEM")
	case p.Recheck < MinRecheck || p.Recheck > p.Life || p.Life > MaxLife:
		return fmt.Errorf("a sign-in may last up to a week, and be rechecked from every %v to once in that time", MinRecheck)
	}
	return nil
}

func secure(address string) bool {
	u, err := url.Parse(address)
	return err == nil && u.Scheme == "https" && u.Host != ""
}

// RenewEvery is how often a client has its sign-in confirmed.
func (p *Provider) RenewEvery() time.Duration { return p.Recheck / 3 }

// ProbeEvery is how often a node asks whether the provider is there, and a client tries again.
func (p *Provider) ProbeEvery() time.Duration { return p.Recheck / 15 }

func (p *Provider) client() *http.Client {
	transport := &http.Transport{DisableKeepAlives: true}
	if runtime.GOOS != "js" { // where a dialer would take the place of the browser's fetch
		transport.DialContext = proxy.Dial
	}
	if p.CA != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(p.CA))
	}
	return &http.Client{Transport: transport, Timeout: answerWithin}
}

// Context returns one with which packages oidc and oauth2 reach the provider.
func (p *Provider) Context(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, p.client())
}

// Endpoints are what a provider says of itself.
type Endpoints struct {
	Authorization string   `json:"authorization_endpoint"`
	Token         string   `json:"token_endpoint"`
	Keys          string   `json:"jwks_uri"`
	Scopes        []string `json:"scopes_supported"`
}

// Discover asks the provider for its Endpoints.
func (p *Provider) Discover(ctx context.Context) (e Endpoints, err error) {
	found, err := oidc.NewProvider(p.Context(ctx), p.Issuer)
	if err == nil {
		err = found.Claims(&e)
	}
	if err == nil && (!secure(e.Authorization) || !secure(e.Token) || !secure(e.Keys)) {
		err = errors.New("its endpoints must be https addresses")
	}
	if err != nil {
		return Endpoints{}, fmt.Errorf("ask the sign-in provider %s for its settings: %.300w", p.Issuer, err)
	}
	return e, nil
}
