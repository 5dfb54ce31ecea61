package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/cork"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A node that is dead, paused or cut off is given up on within five seconds.
const (
	dialTimeout = 3 * time.Second // for TCP and TLS together
	pingAfter   = time.Second     // which gives a watched connection something to hear
	silentAfter = 5 * time.Second
)

// pingTimeout is long, because on a slow link a ping and its answer wait behind data.
const pingTimeout = 10 * time.Minute

// nextAfter spaces the dials to other nodes, once one has been silent.
const nextAfter = 150 * time.Millisecond

// keepIdle is short because an idle connection is pinged too, and a call about the whole cluster leaves one to every site.
const keepIdle = 10 * time.Second

// maxFrame is HTTP/2's. Each frame costs a server several wake-ups, and the default is 16 KiB.
const maxFrame = 1 << 20

// A Dialer makes TCP connections, like net.Dialer's DialContext.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// A Transport holds HTTP/2 connections to a cluster's nodes, and remembers which of them
// failed last. Clients with different tokens can share one.
type Transport struct {
	authority *pki.Trust
	http      *http.Transport
	tls       *tls.Config
	dialer    Dialer
	removals  *removals                       // nil in a node, which has the roster
	clients   *lru.Cache[passage, *Client]    // each takes longer to make than a call does
	nonces    *lru.Cache[pki.Nonce, struct{}] // of the nodes whose clocks differ from this one
	scouts    sync.Map                        // by address, a channel that is closed when some call has a connection to it, or has failed
	narrowed  sync.Map                        // by node, the Transport that talks to it alone

	mu     sync.Mutex // guards failed
	failed map[string]time.Time
}

// keptClients bounds the Clients that a Transport keeps for passing calls on.
const keptClients = 128

type passage struct {
	token   string
	node    cluster.Node
	address string
}

// TryAnotherHeader marks an answer of UNAVAILABLE that is due to the node that gave it, and that another node may not give.
const TryAnotherHeader = "Driftdesk-Try-Another"

// NewTransport returns a Transport that talks only to nodes that the authority certified.
func NewTransport(authority *pki.Trust, dialer Dialer) *Transport {
	t := &Transport{authority: authority, tls: authority.APIClientTLS(), dialer: dialer, failed: map[string]time.Time{}}
	t.clients, _ = lru.New[passage, *Client](keptClients) // fails only for a size below one
	t.nonces, _ = lru.New[pki.Nonce, struct{}](keptNonces)
	t.tls.NextProtos = []string{"h2"}
	t.http = &http.Transport{
		DialTLSContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return t.dial(ctx, address) },
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		IdleConnTimeout:    keepIdle,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout, MaxReadFrameSize: maxFrame},
	}
	return t
}

// As makes a new Transport a node's, from which other nodes take the calls that were signed for it.
func (t *Transport) As(node *pki.Identity) *Transport {
	node.Introduce(t.tls)
	return t
}

// Close ends the connections that no call is using.
func (t *Transport) Close() {
	t.http.CloseIdleConnections()
	for _, narrow := range t.narrowed.Range {
		narrow.(*Transport).Close()
	}
}

// shunRemoved makes the Transport learn which nodes have been removed, and refuse them. Before it uses a connection, it asks at another of the addresses.
func (t *Transport) shunRemoved(addresses []string) *Transport {
	t.removals = loadRemovals(t.authority)
	t.tls.VerifyConnection = func(state tls.ConnectionState) error { return t.removals.refuse(pki.Peer(state)) }
	w := newWitnesses(t, addresses)
	t.http.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := t.dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if err := w.check(ctx, address, pki.Peer(conn.ConnectionState())); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	return t
}

// only returns a Transport with connections of its own, to nothing but the holder of one node's keys.
func (t *Transport) only(node cluster.Node) *Transport {
	narrow, ok := t.narrowed.Load(node)
	if !ok {
		made := NewTransport(t.authority, t.dialer)
		made.tls = t.tls.Clone()
		made.tls.VerifyConnection = func(state tls.ConnectionState) error {
			if found := pki.Peer(state); found != node {
				return fmt.Errorf("the node there is %s, and not %s", found, node)
			}
			return nil
		}
		narrow, _ = t.narrowed.LoadOrStore(node, made)
	}
	return narrow.(*Transport)
}

func (t *Transport) dial(ctx context.Context, address string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := t.dialer(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	preferBBR(raw)
	conn := tls.Client(cork.Wrap(watched{raw}), t.tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return conn, nil
}

// ranked puts addresses that have never failed first, as given, and the latest to fail last.
func (t *Transport) ranked(addresses []string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b string) int { return t.failed[a].Compare(t.failed[b]) })
}

// justFailed reports whether a call has given up on an address within the time that it takes to try the others.
func (t *Transport) justFailed(address string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.failed[address]) < silentAfter
}

// skipSilent returns the addresses from the first that takes a connection, or else only the last.
// Where one node is silent its whole site may be, so they are dialled side by side and not waited for in turn.
func (t *Transport) skipSilent(ctx context.Context, addresses []string) []string {
	if len(addresses) < 2 {
		return addresses
	}
	race := parallel.Race[string, string]{Stagger: nextAfter, Discard: func(string) {}, Try: func(ctx context.Context, address string, _ func()) (string, error) {
		return address, t.identify(ctx, address).err
	}}
	first, err := race.Run(ctx, addresses)
	skipped := len(addresses) - 1
	if err == nil {
		skipped = slices.Index(addresses, first)
	}
	t.rankLast(addresses[:skipped]...)
	return addresses[skipped:]
}

func (t *Transport) rankLast(addresses ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, address := range addresses {
		t.failed[address] = time.Now()
	}
}

// blame turns a failure to talk to address into UNAVAILABLE, unless the caller had given up.
func (t *Transport) blame(ctx context.Context, address string, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	t.rankLast(address)
	// Connect takes any error that wraps io.EOF for a clean end, so only the text is kept.
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("lost the connection to %s: %s", address, err.Error()))
}

// unreachable is the error of a call that reached no node, from one error for each address.
func unreachable(errs []error) error {
	if len(errs) == 0 {
		return connect.NewError(connect.CodeUnavailable, errors.New("no node's address is known"))
	}
	i := slices.IndexFunc(errs, func(err error) bool { return !errors.As(err, new(*tls.CertificateVerificationError)) })
	if i < 0 {
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("no node has a certificate from this client's authority: %w", errs[0]))
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w (%d tried): %s", errUnreached, len(errs), errs[i].Error()))
}

// longLists are the only answers that are compressed. They come to megabytes of the same few words, and a disk's blocks would only be slowed.
var longLists = []string{
	apiv1.DriftdeskServiceListDesktopsProcedure, apiv1.DriftdeskServiceSearchDesktopsProcedure, apiv1.DriftdeskServiceListMovesProcedure,
}

// A route sends one token's requests to the first of its addresses that takes a connection.
type route struct {
	transport *Transport
	token     string
	addresses []string
}

// Do sends a request at most once: it tries another address only if nothing was sent.
func (r route) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	var errs []error
	for left := r.transport.ranked(r.addresses); len(left) > 0; {
		address := left[0]
		body := &heldBody{ReadCloser: request.Body}
		attempt := request.Clone(ctx)
		if !slices.Contains(longLists, attempt.URL.Path) {
			attempt.Header.Del("Accept-Encoding")
			attempt.Header.Del("Connect-Accept-Encoding")
		}
		sign, err := r.authorize(attempt)
		if err != nil {
			request.Body.Close()
			return nil, err
		}
		attempt = attempt.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			sign(got.Conn)
			body.connected.Store(true)
		}}))
		if attempt.URL.Host, attempt.Host = address, address; request.Body != http.NoBody { // which, wrapped, would have an unknown length
			attempt.Body = body
		}
		removals := r.transport.removals
		if removals != nil {
			removals.ask(attempt.Header)
		}
		response, err := r.transport.roundTrip(attempt)
		if err == nil {
			if removals != nil && removals.hear(response.Header) {
				r.transport.Close()
			}
			if response.Header.Get(TryAnotherHeader) != "" {
				r.transport.rankLast(address)
			}
			response.Header.Set(addressHeader, address)
			response.Body = &blamedBody{response.Body, func(err error) error { return r.transport.blame(ctx, address, err) }}
			return response, nil
		}
		if blamed := r.transport.blame(ctx, address, err); body.connected.Load() || ctx.Err() != nil {
			request.Body.Close()
			return nil, blamed
		}
		if errs, left = append(errs, err), left[1:]; errors.Is(err, context.DeadlineExceeded) {
			left = r.transport.skipSilent(ctx, left)
		}
	}
	request.Body.Close()
	return nil, unreachable(errs)
}

// A heldBody stays open for the next address until a connection has been made.
type heldBody struct {
	io.ReadCloser
	connected atomic.Bool
}

func (b *heldBody) Close() error {
	if !b.connected.Load() {
		return nil
	}
	return b.ReadCloser.Close()
}

// A blamedBody reports a broken response as UNAVAILABLE. Connect would call it malformed.
type blamedBody struct {
	io.ReadCloser
	blame func(error) error
}

func (b *blamedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.blame(err)
	}
	return n, err
}
