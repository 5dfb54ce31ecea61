package sso

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// lifeSlack allows for the clocks of a provider and of the node that told a client the time.
const lifeSlack = 10 * time.Minute

var (
	algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

	errUnverified = errors.New("the sign-in's ID token is not the provider's")
)

// Nonce binds a sign-in to one cluster, one key and its expiry.
func Nonce(trust *pki.Trust, key pki.PublicKey, expires time.Time) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "driftdesk sign-in %v %v %d", trust.Fingerprint(), key, expires.Unix()))
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

// Identity joins the ID token that has the nonce and the latest one, as a client sends them.
func Identity(first, latest string) string { return first + " " + latest }

// A Person is someone who has signed in.
type Person struct {
	Name      string
	Role      pki.Role // empty if they are no operator
	User      bool     // they may open their own desktops
	Began     time.Time
	Confirmed time.Time // when the provider last vouched for them
}

func (p *Provider) person(ctx context.Context, keys []crypto.PublicKey, identity, nonce string, expires time.Time) (Person, error) {
	// An ID token's own expiry is for the moment of signing in. Ours are the key's, and Watch.Lapsed.
	verifier := oidc.NewVerifier(p.Issuer, &oidc.StaticKeySet{PublicKeys: keys}, &oidc.Config{ClientID: p.ClientID, SupportedSigningAlgs: algorithms, SkipExpiryCheck: true})
	a, b, _ := strings.Cut(identity, " ")
	first, err := verifier.Verify(ctx, a)
	latest, other := verifier.Verify(ctx, b)
	var claims map[string]any
	switch err = cmp.Or(err, other); {
	case err != nil:
		return Person{}, fmt.Errorf("%w: %.200w", errUnverified, err)
	case first.Nonce != nonce || first.Subject == "" || first.Subject != latest.Subject:
		return Person{}, errors.New("the sign-in's ID tokens were given for another key or person")
	case expires.After(first.IssuedAt.Add(p.Life + lifeSlack)):
		return Person{}, fmt.Errorf("the sign-in would last longer than %v", p.Life)
	}
	if err := latest.Claims(&claims); err != nil {
		return Person{}, err
	}
	who, err := p.read(claims)
	who.Began, who.Confirmed = first.IssuedAt, latest.IssuedAt
	return who, err
}

func (p *Provider) read(claims map[string]any) (who Person, err error) {
	switch who.Name, _ = claims[p.UserClaim].(string); {
	case who.Name == "":
		return Person{}, fmt.Errorf("the provider's ID token has no claim %q to name the person by", p.UserClaim)
	case p.UserClaim == "email" && fmt.Sprint(claims["email_verified"]) != "true": // some providers let anyone type in any address
		return Person{}, fmt.Errorf("the provider has not verified the mail address %.140q", who.Name)
	}
	if err := cluster.CheckUser(who.Name); err != nil {
		return Person{}, fmt.Errorf("in the provider's claim %q, %w", p.UserClaim, err)
	}
	own, isList := claims[p.GroupsClaim].([]any)
	if !isList {
		own = []any{claims[p.GroupsClaim]}
	}
	in := func(groups []string) bool {
		return slices.ContainsFunc(groups, func(group string) bool { return slices.Contains(own, any(group)) })
	}
	switch who.User = len(p.Users) == 0 || in(p.Users); {
	case in(p.Admins):
		who.Role = pki.Admin
	case in(p.Helpdesk):
		who.Role = pki.Helpdesk
	case in(p.Viewers):
		who.Role = pki.Viewer
	case !who.User:
		return Person{}, fmt.Errorf("%s is in none of the groups that may use this cluster, by the provider's claim %q", who.Name, p.GroupsClaim)
	}
	return who, nil
}
