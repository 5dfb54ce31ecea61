package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// witnessWithin is how long silent nodes may hold up a call to one that answers, which may be the last of its site.
	witnessWithin = time.Second

	// witnessedFor is how long a node is called before another is asked about it again.
	witnessedFor = time.Minute
)

// witnesses are the nodes that a client asks, with no token, which have been removed. A node that has will not say so itself.
type witnesses struct {
	transport *Transport
	addresses []string
	http      *http.Transport

	mu    sync.Mutex // held while they are asked; guards asked
	asked map[cluster.Node]time.Time
}

func newWitnesses(t *Transport, addresses []string) *witnesses {
	w := &witnesses{transport: t, addresses: addresses, http: t.http.Clone(), asked: map[cluster.Node]time.Time{}}
	w.http.DisableKeepAlives = true
	return w
}

// check returns an error if the node at an address has been removed, as far as the first other node that answers knows.
func (w *witnesses) check(ctx context.Context, address string, node cluster.Node) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	others := slices.DeleteFunc(w.transport.ranked(w.addresses), func(a string) bool { return a == address || w.transport.justFailed(a) })
	if time.Since(w.asked[node]) > witnessedFor {
		w.transport.removals.reload()
		// The call's context has its trace, which would take a witness's connection for the call's own.
		brief, cancel := context.WithTimeout(context.Background(), witnessWithin)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		race := parallel.Race[string, struct{}]{Stagger: nextAfter / 2, Discard: func(struct{}) {}, Try: func(ctx context.Context, other string, _ func()) (struct{}, error) {
			return struct{}{}, w.ask(ctx, other, node)
		}}
		if _, _ = race.Run(brief, others); ctx.Err() != nil { // with no witness, the node is given the benefit of the doubt
			return ctx.Err()
		}
		w.asked[node] = time.Now()
	}
	return w.transport.removals.refuse(node)
}

func (w *witnesses) ask(ctx context.Context, address string, about cluster.Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+LivePath, http.NoBody)
	if err != nil {
		return err
	}
	removals := w.transport.removals
	removals.ask(request.Header)
	response, err := w.http.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if removals.hear(response.Header); pki.Peer(*response.TLS) == about {
		return errors.New("a node is no witness for itself")
	}
	return nil
}
