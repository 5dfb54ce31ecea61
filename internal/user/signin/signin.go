// Package signin is a client's part in single sign-on, for commands and for the users' page. Package sso has the design.
//
// [Begin] gives the address at which the person signs in, and [Finish] takes what the provider sends back.
// The [Session] then gives the settings for other packages' clients, and [Session.Keep] keeps them good.
package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

// Config says how to reach a cluster, and where to keep the sign-in.
type Config struct {
	Settings config.Client // which need no token
	Options  []client.Option
	Store    Store
}

// ErrOtherSignIn refuses an answer that is not to the sign-in which is pending.
var ErrOtherSignIn = errors.New("the provider's answer is to another sign-in")

// Pending is a sign-in that has begun. It is secret, and may be kept as JSON.
type Pending struct {
	Provider sso.Provider
	OAuth    oauth2.Config
	Token    string // the key that the provider is to vouch for
	State    string
	Verifier string
}

// Begin returns the address to open in a browser. The provider sends that on to redirect, with the query for Finish.
func Begin(ctx context.Context, cfg Config, redirect string) (address string, _ *Pending, _ error) {
	api := client.New(cfg.Settings, cfg.Options...)
	defer api.Close()
	provider, now, err := api.Provider(ctx)
	if err != nil {
		return "", nil, err
	}
	e, err := provider.Discover(ctx)
	if err != nil {
		return "", nil, connect.NewError(connect.CodeUnavailable, err)
	}
	scopes := slices.DeleteFunc([]string{"email", "profile", "groups", oidc.ScopeOfflineAccess}, func(scope string) bool { return !slices.Contains(e.Scopes, scope) })
	key := pki.NewKey()
	token, id := key.UserToken(now.Add(provider.Life))
	p := &Pending{Provider: *provider, Token: token, State: rand.Text(), Verifier: oauth2.GenerateVerifier(), OAuth: oauth2.Config{
		ClientID: provider.ClientID, RedirectURL: redirect, Scopes: slices.Concat([]string{oidc.ScopeOpenID}, scopes, provider.Scopes),
		Endpoint: oauth2.Endpoint{AuthURL: e.Authorization, TokenURL: e.Token, AuthStyle: oauth2.AuthStyleInParams},
	}}
	nonce := sso.Nonce(cfg.Settings.Authority, key.Public(), id.Expires())
	return p.OAuth.AuthCodeURL(p.State, oidc.Nonce(nonce), oauth2.S256ChallengeOption(p.Verifier)), p, nil
}

// Finish completes a sign-in, calls Find, and stores it.
func Finish(ctx context.Context, cfg Config, p *Pending, query url.Values) (*Session, error) {
	if query.Get("state") != p.State {
		return nil, ErrOtherSignIn
	}
	if code := query.Get("error"); code != "" {
		return nil, refusal(code, query.Get("error_description"))
	}
	granted, err := p.OAuth.Exchange(p.Provider.Context(ctx), query.Get("code"), oauth2.VerifierOption(p.Verifier))
	if err != nil {
		return nil, providerTrouble(err)
	}
	state := State{Provider: p.Provider, TokenURL: p.OAuth.Endpoint.TokenURL, Token: p.Token}
	if err := state.take(granted); err != nil {
		return nil, err
	}
	state.First = state.Latest
	s := newSession(cfg)
	s.state.Store(new(state))
	if err := s.Find(ctx); err != nil {
		return nil, err
	}
	return s, cfg.Store.Update(ctx, func(kept *State) error {
		*kept = *s.State()
		return nil
	})
}

// Find asks the cluster who the person is, and has each of their desktops that can be reached list the sign-in. It comes before Keep.
func (s *Session) Find(ctx context.Context) error {
	api, state := s.client(), *s.State()
	defer api.Close()
	who, err := api.SignIn(ctx, new(apiv1.SignInRequest))
	if err != nil {
		return err
	}
	state.User, state.Role, state.Desktops, state.Silent = who.GetUser(), pki.Role(who.GetRole()), nil, who.GetUnreachableSites()
	for _, d := range who.GetDesktops() {
		state.Desktops = append(state.Desktops, d.GetName())
	}
	s.state.Store(&state)
	s.confirm(ctx)
	return nil
}

func refusal(code, description string) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("%w: the provider says %.200q", ErrSignedOut, cmp.Or(description, code)))
}

// providerTrouble tells the provider's verdict on a sign-in from its being out of order.
func providerTrouble(err error) error {
	if e, ok := errors.AsType[*oauth2.RetrieveError](err); ok && e.ErrorCode != "" && e.ErrorCode != "temporarily_unavailable" && e.Response.StatusCode <= http.StatusForbidden {
		return refusal(e.ErrorCode, e.ErrorDescription)
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("cannot reach the sign-in provider: %.300w", err))
}
