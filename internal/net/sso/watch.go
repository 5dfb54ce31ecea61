package sso

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// lookAgainAfter spaces the probes that ID tokens of unknown keys set off.
	lookAgainAfter = 2 * time.Second

	maxKeySet = 1 << 20
)

// Why Verify cannot pass a sign-in, besides its being false.
var (
	ErrOff    = errors.New("the cluster has no single sign-on")
	ErrLapsed = errors.New("the provider has not confirmed the sign-in lately")
	ErrNoKeys = errors.New("the node cannot reach the sign-in provider, and lacks the key of this sign-in")
)

// Config is what a Watch needs.
type Config struct {
	// Provider returns the present settings, which are nil without single sign-on, and a channel that is closed when they may have changed.
	Provider func() (*Provider, <-chan struct{})

	Trust *pki.Trust
	Path  string // of a file, by which a node that restarts during the provider's outage still knows its keys
	Log   *slog.Logger
}

// A Watch is what one node knows of the provider. It is safe for concurrent use.
type Watch struct {
	cfg     Config
	probing singleflight.Group

	mu     sync.Mutex // guards what follows
	known  knowledge
	probed time.Time
}

// knowledge is kept in Config.Path, as JSON.
type knowledge struct {
	Issuer   string
	TokenURL string
	Keys     []jose.JSONWebKey
	Uptime   uptime
}

// NewWatch returns one that knows what the node's last daemon did.
func NewWatch(cfg Config) *Watch {
	w := &Watch{cfg: cfg}
	if kept, err := os.ReadFile(cfg.Path); err == nil && json.Unmarshal(kept, &w.known) != nil {
		w.known = knowledge{} // the next probe mends it
	}
	return w
}

// Run probes the provider until ctx ends, which is no error.
func (w *Watch) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		var due <-chan time.Time
		p, changed := w.cfg.Provider()
		if p != nil {
			due = time.After(p.ProbeEvery())
			w.probe(ctx, p)
		}
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *Watch) probe(ctx context.Context, p *Provider) {
	_, _, _ = w.probing.Do(p.Issuer, func() (any, error) {
		var keys []jose.JSONWebKey
		e, err := p.Discover(ctx)
		if err == nil {
			keys, err = p.probe(ctx, e)
		}
		if ctx.Err() == nil {
			if failure := vfs.WriteFile(vfs.OS, w.cfg.Path, w.note(p, e, keys, err)); failure != nil {
				w.cfg.Log.Warn("cannot store the sign-in provider's keys", "error", failure)
			}
		}
		return nil, err
	})
}

// note takes the outcome of a probe, and returns what to store.
func (w *Watch) note(p *Provider, e Endpoints, keys []jose.JSONWebKey, err error) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.known.Issuer != p.Issuer {
		w.known = knowledge{Issuer: p.Issuer}
	}
	switch down := w.known.Uptime.Down; {
	case err != nil && !down:
		w.cfg.Log.Warn("cannot reach the sign-in provider, so sign-ins go on unconfirmed", "error", err)
	case err == nil && down:
		w.cfg.Log.Info("the sign-in provider answers again")
	}
	if w.probed = time.Now(); err == nil {
		w.known.TokenURL, w.known.Keys = e.Token, keys
	}
	w.known.Uptime.note(w.probed.Round(0), err == nil, p.Recheck)
	text, _ := json.Marshal(w.known) // its keys came from JSON
	return text
}

// probe returns the provider's keys, if it could also renew a sign-in. Its static files may outlast the rest of it.
func (p *Provider) probe(ctx context.Context, e Endpoints) (keys []jose.JSONWebKey, err error) {
	if _, err := p.fetch(ctx, http.MethodPost, e.Token); err != nil {
		return nil, err
	}
	body, err := p.fetch(ctx, http.MethodGet, e.Keys)
	if err != nil {
		return nil, err
	}
	var set struct{ Keys []json.RawMessage }
	_ = json.Unmarshal(body, &set) // what is malformed has no keys
	for _, text := range set.Keys {
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, *key)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s lists no key for signatures", e.Keys)
	}
	return keys, nil
}

// fetch takes a refusal for an answer.
func (p *Provider) fetch(ctx context.Context, method, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := p.client().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError {
		return nil, fmt.Errorf("%s answers %s", address, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxKeySet))
}

var origin = regexp.MustCompile(`^https://[a-zA-Z0-9.:-]+`)

// Origins returns those that a page must be allowed to call for a sign-in, as in a content policy.
func (w *Watch) Origins() []string {
	p, _ := w.cfg.Provider()
	if p == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return append(origin.FindAllString(p.Issuer, 1), origin.FindAllString(w.known.TokenURL, 1)...)
}

// Unreachable reports whether the last probe failed.
func (w *Watch) Unreachable() bool {
	p, _ := w.cfg.Provider()
	w.mu.Lock()
	defer w.mu.Unlock()
	return p != nil && w.known.Uptime.Down
}

// Lapsed reports whether a sign-in that was last confirmed at this time has had its chance to be confirmed again. It does not wait.
func (w *Watch) Lapsed(confirmed time.Time) bool {
	p, _ := w.cfg.Provider()
	w.mu.Lock()
	defer w.mu.Unlock()
	return p == nil || w.known.Uptime.lapsed(p, confirmed, time.Now())
}

// Verify returns who holds a key, by the Identity that came with its signature.
func (w *Watch) Verify(ctx context.Context, identity string, by pki.Signatory) (Person, error) {
	p, _ := w.cfg.Provider()
	if p == nil {
		return Person{}, ErrOff
	}
	if by.ID.Expired(time.Now()) {
		return Person{}, by.ID.ExpiredError()
	}
	nonce := Nonce(w.cfg.Trust, by.Key, by.ID.Expires())
	keys, fresh := w.keys(p)
	who, err := p.person(ctx, keys, identity, nonce, by.ID.Expires())
	if errors.Is(err, errUnverified) && clock.Sleep(ctx, fresh) == nil { // the provider may have a new key
		if _, again := w.keys(p); again <= 0 {
			w.probe(context.WithoutCancel(ctx), p)
		}
		keys, _ = w.keys(p)
		who, err = p.person(ctx, keys, identity, nonce, by.ID.Expires())
	}
	switch {
	case errors.Is(err, errUnverified) && w.Unreachable():
		return Person{}, ErrNoKeys
	case err != nil:
		return Person{}, err
	case w.Lapsed(who.Confirmed):
		return Person{}, ErrLapsed
	}
	return who, nil
}

// keys also returns for how long they need not be fetched again.
func (w *Watch) keys(p *Provider) (keys []crypto.PublicKey, fresh time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.known.Issuer != p.Issuer {
		return nil, 0
	}
	for _, key := range w.known.Keys {
		keys = append(keys, key.Key)
	}
	return keys, lookAgainAfter - time.Since(w.probed)
}
