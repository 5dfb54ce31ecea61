// Package api serves a node's API. Any node answers any call: it passes the call on, with the
// caller's signature or bearer token, to the desktop's host or to a node of the site concerned.
//
// The server keeps no state of its own. Each call can be repeated, on any node, with no further
// effect, and fails with UNAVAILABLE exactly when repeating it may help.
package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/console"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/lobby"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/cork"
	"github.com/driftdesk/driftdesk/internal/base/lifetime"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/move/dryrun"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/send"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	maxMessage = 2 << 20  // the largest is an image's extent of 1 MiB, which JSON makes a third longer
	maxHeaders = 32 << 10 // two ID tokens, with 200 groups each

	leastCompressed = 2 << 10 // a compressor takes a megabyte
)

// Config says what the server works with. Its functions are called off the site's loop, from many goroutines.
type Config struct {
	Site       *site.Handle
	Roster     *cluster.Roster
	Members    *roster.Keeper
	Identity   *pki.Identity
	Depot      *depot.Depot
	Maintainer *depot.Maintainer
	Guests     map[string]guest.Driver
	Gateway    *gateway.Gateway
	Log        *slog.Logger

	// Dial connects to another node's API.
	Dial client.Dialer

	// Speaks returns the protocol version that a node was last heard to speak, or zero.
	Speaks func(cluster.Node) int

	Notes local.Notes

	// Page, unless it is nil, has the node serve the users' page.
	Page *config.Page

	// RunDir and KeysDoubted are as in [auth.RosterCheck].
	KeysDoubted func(suspected bool) bool
	RunDir      string

	// DueWithin returns how soon after its request a move must arrive to be on time.
	DueWithin func() time.Duration

	// Scale speeds up the user's day, in the lab.
	Scale policy.Scale

	// Monitor is called once, and returns what serves the node's metrics and health.
	Monitor func(alarms func(context.Context) []alarm.Alarm) http.Handler

	// Progress describes the move of a desktop that this node is sending.
	Progress func(desktop string) (send.Progress, bool)

	// FullHash is send.Mover's.
	FullHash func(ctx context.Context, desktop, moveID string) (root *page.Hash, pending bool)

	// Immobile returns a warning if this node's cores are too few to move a desktop with so much memory.
	Immobile func(memory int64) string

	// DryRun forecasts a move of a desktop that this node hosts.
	DryRun func(ctx context.Context, desktop string, site cluster.Site, node cluster.Node) (dryrun.Estimate, error)

	// Lags returns how far behind the standbys are of a desktop that this node hosts.
	Lags func(desktop string) map[cluster.Site]send.Lag

	// Holding returns what this node holds of a standby that it keeps, and why it could not run the desktop, if it could not.
	Holding func(context.Context, *ledger.Desktop) (protocol.Holding, error)

	// UnsafeCopies returns how many copies of desktops' memory the site might lose if this node stopped now.
	UnsafeCopies func() int

	// Advance is send.Mover's.
	Advance func(desktop string) (_ policy.Prospect, stays error)

	// Exchange knows guests' outward flows.
	Exchange *outbound.Exchange

	// Usage returns what a desktop that this node hosts asks of the link.
	Usage func(desktop string) send.Usage

	// Load returns what the uplink carries, if this node schedules it.
	Load func() (out, in policy.Load, ok bool)

	// Uplink returns the policy in force for this site's uplink.
	Uplink func() policy.Uplink

	// AttachDisk serves NBD on conn until it ends. It is called only on the desktop's host.
	// The caller dials again after any error but a *connect.Error that refuses it.
	AttachDisk func(ctx context.Context, desktop string, seen *ledger.Seen, conn net.Conn, saw func(ledger.Bookmark)) error
}

// Serve answers calls until ctx ends, which is no error. It closes the listener, and returns once every call has.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	s := newServer(ctx, cfg)
	defer s.fleet.Peers.Close()
	s.Notes.Resume()
	var chores sync.WaitGroup
	defer chores.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	chores.Go(func() { s.images.EndUploads(serving) })
	chores.Go(func() { s.members.RetireKeys(serving) })
	listKeys, endListing := s.members.ListKeys(ctx)
	defer endListing()
	_, handler := apiv1.NewDriftdeskServiceHandler(s.service(), connect.WithReadMaxBytes(maxMessage), strictJSON(), connect.WithCompressMinBytes(leastCompressed),
		connect.WithCompression("gzip", func() connect.Decompressor { return new(gzip.Reader) }, func() connect.Compressor { return gzip.NewWriter(nil) }),
		connect.WithInterceptors(fault.Interceptor{}, auth.Signatures(), strictScopes(s.upgraded), connect.UnaryInterceptorFunc(rememberAnswerers),
			connect.UnaryInterceptorFunc(s.deflect), s.guard.Users(), connect.UnaryInterceptorFunc(s.bindUnary)))
	handler = s.monitored(console.Handler(s.guard.Handler(listKeys(tunnel.Handler(handler)))))
	settings, inner := cfg.Identity.APIServerTLS(), lobby.NewInner()
	handler = lobby.Handler(s.sockets(inner, s.withPage(settings, handler)))

	web := &http.Server{
		Handler:           handler,
		TLSConfig:         settings.Clone(),
		MaxHeaderBytes:    maxHeaders,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	lobby.Configure(web)
	return serveCalls(ctx, web, func() error {
		go web.Serve(tls.NewListener(inner, settings)) //nolint:errcheck // it ends only as web is closed
		return web.ServeTLS(lobby.Listener(cork.Listener{Listener: listener}), "", "")
	})
}

// serveCalls runs accept, which serves with web, until ctx ends. It returns once every call has, also one that took its connection over.
// Calls are ended only after their connections are closed, so that a caller tries another node and is told no false refusal.
func serveCalls(ctx context.Context, web *http.Server, accept func() error) error {
	life, endCalls := context.WithCancel(context.Background())
	var calls sync.RWMutex // read-held by each call, and held for good at the end
	handler := web.Handler
	web.BaseContext = func(net.Listener) context.Context { return lifetime.Begin(life) }
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !calls.TryRLock() {
			panic(http.ErrAbortHandler)
		}
		defer calls.RUnlock()
		handler.ServeHTTP(w, r)
	})
	defer calls.Lock()
	defer endCalls()
	defer web.Close()
	defer context.AfterFunc(ctx, func() { web.Close() })()
	if err := accept(); ctx.Err() == nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}

func rememberAnswerers(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		return next(fleet.WithAnswerers(ctx), request)
	}
}
