// Package client calls a cluster's API, through whichever of its nodes can be reached.
//
// Errors carry Connect's codes. A node that cannot be reached, or that dies during a call,
// gives connect.CodeUnavailable.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// DefaultPatience outlasts an election and the restart of a daemon.
const DefaultPatience = 20 * time.Second

// maxResponse leaves room for a list of 100,000 desktops.
const maxResponse = 512 << 20

// A Client is safe for concurrent use. Its unary calls, and the methods that it adds to the
// generated ones, are repeated while they fail with UNAVAILABLE, until its patience runs out.
// It binds each [Order] before it first sends that.
type Client struct {
	apiv1.DriftdeskServiceClient
	route     route
	patience  time.Duration
	onSilence func(error) bool  // may be nil
	via       map[string]string // for the client files that it makes
}

type options struct {
	dialer    Dialer
	patience  time.Duration
	onSilence func(error) bool
}

// An Option changes what New makes.
type Option func(*options)

// WithDialer replaces the system's dialer.
func WithDialer(d Dialer) Option { return func(o *options) { o.dialer = d } }

// WithPatience replaces DefaultPatience. With zero, no call is repeated.
func WithPatience(d time.Duration) Option { return func(o *options) { o.patience = d } }

// OnSilentSite has f told of each failure that is due to a whole site's silence. Unless it returns true, the call is not repeated.
func OnSilentSite(f func(error) (repeat bool)) Option { return func(o *options) { o.onSilence = f } }

// New returns a Client with a Transport of its own. It connects on its first call.
func New(c config.Client, opts ...Option) *Client {
	o := options{dialer: c.Dial, patience: DefaultPatience}
	for _, opt := range opts {
		opt(&o)
	}
	made := newClient(route{NewTransport(c.Authority, o.dialer).shunRemoved(c.API), c.Token, c.API}, o.patience)
	made.via, made.onSilence = c.Via, o.onSilence
	return made
}

// Client returns a Client for passing one caller's calls on to a node. It shows the token to no other that answers at the address.
// It repeats no call, and needs no Close.
func (t *Transport) Client(token string, node cluster.Node, address string) *Client {
	key := passage{token, node, address}
	c, ok := t.clients.Get(key)
	if !ok {
		c = newClient(route{t.only(node), token, []string{address}}, 0)
		t.clients.Add(key, c)
	}
	return c
}

func newClient(r route, patience time.Duration) *Client {
	c := &Client{route: r, patience: patience}
	c.DriftdeskServiceClient = apiv1.NewDriftdeskServiceClient(r, "https://driftdesk",
		connect.WithReadMaxBytes(maxResponse),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.bindUnary), connect.UnaryInterceptorFunc(c.repeatUnary), streamRanker{r.transport}, subjects{r.transport}),
	)
	return c
}

// through returns a Client like this one, with other addresses.
func (c *Client) through(r route) *Client {
	other := newClient(r, c.patience)
	other.via, other.onSilence = c.via, c.onSilence
	return other
}

// RoundTrip sends any request to a node, once, in the name of the Client's token. A call must be in JSON. The request's own host is ignored.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.WithContext(request.Context())
	request.Body = cmp.Or[io.ReadCloser](request.Body, http.NoBody)
	request, err := withSubject(request)
	if err != nil {
		return nil, err
	}
	response, err := c.route.Do(request)
	if err == nil && request.URL.Path == apiv1.DriftdeskServiceWatchSitesProcedure {
		c.leaveIfUnready(response)
	}
	return response, err
}

// Close closes the Client's Transport.
func (c *Client) Close() { c.route.transport.Close() }

// Refused reports whether err is the cluster's decision, rather than a fault on the way to one, so that its call has changed nothing.
func Refused(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodeFailedPrecondition,
		connect.CodeResourceExhausted, connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeUnimplemented:
		return !Doubted(err)
	default:
		return false
	}
}

// Recoverable reports whether a desktop was not found because it is lost, so that an operator may yet bring it back.
func Recoverable(err error) bool {
	_, ok := detail[*apiv1.LostDesktop](err)
	return ok
}

// Message returns an error's text without its code.
func Message(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Code() == connect.CodeUnimplemented && strings.HasPrefix(e.Message(), "404 ") {
		return "a node that this needs does not know the call: upgrade it to this release"
	} else if ok {
		return e.Message()
	}
	return err.Error()
}

// detail returns the first of an error's details that has the given type.
func detail[Detail any](err error) (found Detail, ok bool) {
	if e, isAnswer := errors.AsType[*connect.Error](err); isAnswer {
		for _, d := range e.Details() {
			value, _ := d.Value() // nil for a detail of an unknown type
			if found, ok = value.(Detail); ok {
				break
			}
		}
	}
	return found, ok
}

// NewID returns a random ID for a request, by which the cluster knows its repeats.
func NewID() string { return strings.ToLower(rand.Text()[:16]) }

// RepeatHeader marks a call of which an earlier try has failed, and may have taken effect.
const RepeatHeader = "Driftdesk-Repeat"

func (c *Client) repeatUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		acted := false
		err = c.repeat(ctx, func(func()) error {
			response, err = next(ctx, request)
			request.Header().Set(RepeatHeader, "1")
			acted = acted || MayHaveActed(err)
			return err
		})
		if acted && Refused(err) && changes(request) {
			err = doubt(err)
		}
		return response, err
	}
}

// repeat calls attempt until it returns anything but UNAVAILABLE, or has failed for as long as
// the Client's patience. An attempt that calls progressed starts that time again.
func (c *Client) repeat(ctx context.Context, attempt func(progressed func()) error) error {
	const minDelay, maxDelay = 10 * time.Millisecond, 500 * time.Millisecond
	var failingSince time.Time
	for {
		err := attempt(func() { failingSince = time.Time{} })
		if connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		failing := time.Since(failingSince)
		if failing >= c.patience || KeptOut(err) && ctx.Value(onlyAsking{}) != nil {
			return err
		}
		if _, silent := detail[*apiv1.SiteSilent](err); silent && c.onSilence != nil && !c.onSilence(err) {
			return err
		}
		if clock.Sleep(ctx, min(max(failing/2, minDelay), maxDelay)) != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
