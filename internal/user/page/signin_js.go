package page

import (
	"context"
	"encoding/json"
	"net/url"
	"sync"
	"syscall/js"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/user/signin"
)

// A tabStore has the page keep a sign-in for its next load. No other tab uses that.
type tabStore struct {
	page *port

	mu    sync.Mutex // guards state, also while the provider is asked
	state signin.State
}

func (t *tabStore) Update(_ context.Context, change func(*signin.State) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.state
	if err := change(&next); err != nil {
		return err
	}
	text, err := json.Marshal(next)
	t.state = next
	t.page.post(message{"state": string(text)})
	return err
}

func (w *worker) signInConfig(store signin.Store) signin.Config {
	settings := w.settings
	settings.Token = "" // of a link that was tried first
	return signin.Config{Settings: settings, Options: []client.Option{client.WithDialer(dialAPI)}, Store: store}
}

func (w *worker) goToProvider(ctx context.Context, redirect string) (any, error) {
	address, pending, err := signin.Begin(ctx, w.signInConfig(nil), redirect)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(pending)
	return message{"address": address, "pending": string(text)}, err
}

// takeSignIn finishes a sign-in or resumes one, and keeps it good until it tells the page that it has ended.
func (w *worker) takeSignIn(ctx context.Context, request js.Value) error {
	store := &tabStore{page: listen(request.Get("port"))}
	session, err := w.openSignIn(ctx, store, []byte(request.Get("kept").String()), request.Get("query").String())
	if err != nil {
		return err
	}
	w.settings = session.AsUser()
	w.api = client.New(w.settings, client.WithDialer(dialAPI))
	go func() { store.page.post(message{"ended": failure(session.Keep(ctx))}) }()
	return nil
}

func (w *worker) openSignIn(ctx context.Context, store *tabStore, kept []byte, answer string) (*signin.Session, error) {
	if answer != "" {
		pending := new(signin.Pending)
		if err := json.Unmarshal(kept, pending); err != nil {
			return nil, err
		}
		query, _ := url.ParseQuery(answer) // Finish misses what is malformed
		return signin.Finish(ctx, w.signInConfig(store), pending, query)
	}
	if err := json.Unmarshal(kept, &store.state); err != nil {
		return nil, err
	}
	session, err := signin.Resume(ctx, w.signInConfig(store))
	if err == nil {
		_ = session.Find(ctx) // the page's own list tells of any trouble
	}
	return session, err
}
