package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/oauth2"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

// confirmWithin is how long a desktop that is out of reach may hold up the others.
const confirmWithin = 5 * time.Second

// ErrSignedOut means that only signing in again can help.
var ErrSignedOut = errors.New("you are not signed in")

// State is a sign-in. It is secret, and may be kept as JSON. The zero State is nobody's.
type State struct {
	User     string
	Role     pki.Role // when they signed in; empty for one who is no operator
	Desktops []string // likewise
	Silent   []string `json:",omitempty"` // the sites that did not then say whether they had any
	Token    string   // a user's, like any other

	Provider      sso.Provider
	TokenURL      string
	First, Latest string // ID tokens
	Refresh       string
	Due           time.Time // when to ask the provider again
}

func (s *State) take(granted *oauth2.Token) error {
	latest, _ := granted.Extra("id_token").(string)
	if latest == "" || granted.RefreshToken == "" {
		return signedOut("the provider must give this client refresh tokens, and an ID token at each refresh")
	}
	s.Latest, s.Refresh, s.Due = latest, granted.RefreshToken, time.Now().Round(0).Add(s.Provider.RenewEvery())
	return nil
}

// Expires returns when the person must sign in again.
func (s *State) Expires() time.Time {
	id, _ := pki.IdentifyUserToken(s.Token) // nobody's has long expired
	return id.Expires()
}

func signedOut(why string) error {
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("%w: %s", ErrSignedOut, why))
}

// A Store keeps a State. A refresh token may work only once, so all who share a sign-in take turns.
type Store interface {
	// Update keeps what change has made of the State, unless that fails.
	Update(ctx context.Context, change func(*State) error) error
}

// A Session is a sign-in that is in use. It is safe for concurrent use.
type Session struct {
	cfg       Config
	client    func() *client.Client // always the same, which so remembers the nodes that are silent
	state     atomic.Pointer[State]
	confirmed sync.Map // by desktop, the latest ID token that it has been shown
}

func newSession(cfg Config) *Session {
	s := &Session{cfg: cfg}
	s.client = sync.OnceValue(func() *client.Client { return client.New(s.WithRole(), cfg.Options...) })
	return s
}

// Resume returns the stored sign-in, which it renews if that is due.
func Resume(ctx context.Context, cfg Config) (*Session, error) {
	s := newSession(cfg)
	renewed, err := s.renew(ctx)
	if err != nil {
		return nil, err
	}
	if renewed {
		s.confirm(ctx)
	}
	return s, nil
}

// State returns the present one, which must not be changed.
func (s *Session) State() *State { return s.state.Load() }

// AsUser returns the settings that open the person's own desktops.
func (s *Session) AsUser() config.Client {
	settings := s.cfg.Settings
	settings.Token = s.State().Token
	return settings
}

// WithRole returns the settings for calls in which the person has any role that their groups give.
func (s *Session) WithRole() config.Client {
	settings := s.AsUser()
	settings.Identity = func() string { return sso.Identity(s.State().First, s.State().Latest) }
	return settings
}

// Open has a desktop list the sign-in, even if the person has been given that since, and has Keep confirm it there.
func (s *Session) Open(ctx context.Context, desktop string) error {
	api, latest := s.client(), s.State().Latest
	defer api.Close()
	_, err := api.SignIn(ctx, &apiv1.SignInRequest{Name: desktop})
	if err == nil || client.Refused(err) {
		s.confirmed.Store(desktop, latest)
	}
	return err
}

// Keep renews the sign-in until ctx ends, which is no error. It goes on while the provider or the cluster is out of reach.
func (s *Session) Keep(ctx context.Context) error {
	const wakeEvery = 2 * time.Second // since timers stand still while a laptop sleeps
	for clock.Sleep(ctx, min(wakeEvery, s.State().Provider.ProbeEvery())) == nil {
		if s.State().due() {
			if _, err := s.renew(ctx); errors.Is(err, ErrSignedOut) {
				return err
			}
		}
		s.confirm(ctx)
	}
	return nil
}

// due allows for a clock that has been set back.
func (s *State) due() bool {
	left := time.Until(s.Due)
	return left <= 0 || left > s.Provider.RenewEvery()
}

// renew takes the stored State, and gets a new ID token if nobody else has lately.
func (s *Session) renew(ctx context.Context) (renewed bool, err error) {
	err = s.cfg.Store.Update(ctx, func(kept *State) error {
		switch own := s.State(); {
		case kept.Token == "":
			return connect.NewError(connect.CodeUnauthenticated, ErrSignedOut)
		case own != nil && own.User != kept.User:
			return signedOut("somebody else has signed in here")
		case time.Now().After(cmp.Or(own, kept).Expires()):
			return signedOut("your sign-in has expired")
		}
		if kept.due() {
			settings := oauth2.Config{ClientID: kept.Provider.ClientID, Endpoint: oauth2.Endpoint{TokenURL: kept.TokenURL, AuthStyle: oauth2.AuthStyleInParams}}
			asking := kept.Provider.Context(context.WithoutCancel(ctx)) // an answer that is not waited for loses the next refresh token
			granted, err := settings.TokenSource(asking, &oauth2.Token{RefreshToken: kept.Refresh}).Token()
			if renewed = err == nil; renewed {
				err = kept.take(granted)
			} else {
				kept.Due, err = time.Now().Round(0).Add(kept.Provider.ProbeEvery()), providerTrouble(err)
			}
			if errors.Is(err, ErrSignedOut) {
				return err
			}
		}
		next := *kept
		if own := s.State(); own != nil { // if the person has signed in again, the new sign-in's ID tokens confirm this one too
			next.Token, next.First = own.Token, own.First
		}
		s.state.Store(&next)
		return nil
	})
	return renewed, err
}

// confirm shows the latest ID token to each desktop that lacks it. A desktop's own connection tells of any trouble.
func (s *Session) confirm(ctx context.Context) {
	for _, desktop := range s.State().Desktops {
		s.confirmed.LoadOrStore(desktop, "")
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for desktop, shown := range s.confirmed.Range {
		if shown != s.State().Latest {
			calls.Go(func() { _ = s.Open(ctx, desktop.(string)) })
		}
	}
}
