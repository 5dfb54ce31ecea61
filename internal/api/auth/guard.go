// Package auth says who a call is from, and whether they may make it.
// A [Guard] stands before every handler, which then learns of the [Caller] from its context.
package auth

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/lobby"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// Config says what a guard works with.
type Config struct {
	RosterCheck
	Identity *pki.Identity

	// MaxMessage is the most bytes in a message of an operator's.
	MaxMessage int64

	// Forming says why a site can do nothing yet, if that is so.
	Forming func(cluster.Site) error

	// AwaitTurn holds a call that needs the ledger until its turn, and then says why this node cannot take it, if it cannot.
	AwaitTurn func(ctx context.Context, evenIfOutdated bool) error
}

// A Guard checks the calls to one node.
type Guard struct {
	Config
	self      cluster.Node
	freshness pki.Freshness
}

// NewGuard returns the guard of the node that has the identity.
func NewGuard(cfg Config) *Guard {
	return &Guard{Config: cfg, self: cfg.Identity.Node(), freshness: pki.NewFreshness()}
}

// Handler refuses a call, before any of its body is read, unless its token allows it and this node is fit to answer.
// A user's token can be checked only against the desktop that the body names, which [Guard.Users] does.
func (g *Guard) Handler(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, err := admit(g.Identity.Trust(), r)
		if err = cmp.Or(err, c.checkSignature(r, g.self, g.Members.View(), g.freshness), g.unrevoked(c), g.unexpired(c)); err == nil && c.Role != "" {
			err = lobby.Prove(r.Context(), c.ID)
		}
		if err == nil && !rights[r.URL.Path].anytime {
			if err = g.Forming(g.self.Site()); err == nil {
				if err = g.AwaitTurn(r.Context(), rights[r.URL.Path].outdated); err != nil {
					w.Header().Set(client.TryAnotherHeader, "1")
				}
			}
		}
		if err == nil && !c.IsUser() {
			if err = g.confirm(r.Context(), c.ID, rights[r.URL.Path]); err != nil {
				w.Header().Set(client.TryAnotherHeader, "1")
			}
			err = cmp.Or(g.unrevoked(c), err)
		}
		if err == nil && r.URL.Path != MetricsPath { // which must not wait for the site's loop
			err = g.unbarred(c)
		}
		if err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		g.TellRemovals(w, r)
		ctx := r.Context()
		if c.Role == "" {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(lobby.ProveWithin)) // both protocols support it
			r.Body = http.MaxBytesReader(w, r.Body, maxUserRequest)
		} else {
			if !rights[r.URL.Path].uploads { // or a message that is too long would be read to its end before it was refused
				r.Body = http.MaxBytesReader(w, r.Body, 2*g.MaxMessage)
			}
			var stop func()
			ctx, stop = g.untilEnded(ctx, c, rights[r.URL.Path], r.Body)
			defer stop()
		}
		next.ServeHTTP(w, r.WithContext(WithCaller(ctx, c)))
	})
}

// TellRemovals lets a client learn which nodes' keys it must no longer call.
func (g *Guard) TellRemovals(w http.ResponseWriter, r *http.Request) {
	known, err := strconv.Atoi(r.Header.Get(client.RemovalsHeader))
	if view := g.Members.View(); err == nil && known < len(view.Removals) {
		for _, signed := range view.ProofsOfRemoval() {
			w.Header().Add(client.RemovalsHeader, base64.StdEncoding.EncodeToString(signed))
		}
	}
}
