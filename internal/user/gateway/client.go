// Package gateway is a user's end of the connections to one desktop.
//
// They go through one gateway at a time. When that falls silent, cannot reach the desktop, forgets the client or sees it
// at a new address, the Client makes a channel with another of the same site, or failing that of the desktop's, and the connections notice only a delay.
// At the desktop's own site it prefers the desktop's own node, which saves a hop each way.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// linger bounds how long Close waits for what has been written.
	linger = 2 * time.Second

	maxDeferred = 64
)

// Why a connection fails, or cannot be made.
var (
	ErrRebooted  = session.ErrRebooted
	ErrForgotten = session.ErrForgotten
	ErrNoService = session.ErrNoService
	ErrFull      = session.ErrFull

	// ErrRevoked comes with pki.ErrExpired or pki.ErrRevoked, if either is the cause.
	ErrRevoked = errors.New("the gateway refuses the token")

	// ErrNoGateway means that Open has been neither let in nor refused.
	ErrNoGateway = errors.New("no gateway leads to the desktop")
)

// Config says which desktop a Client reaches, and how.
type Config struct {
	Desktop string
	API     apiv1.DriftdeskServiceClient // lists the gateways
	Token   string                       // the one that API bears

	// Site is where to enter at first. If it is empty, that is the site that answers first.
	Site cluster.Site

	// Fallback, unless it is empty, is where to enter if that fails. The desktop's own site needs no link to another.
	Fallback cluster.Site

	// Trails, unless it is empty, is a folder by which this machine's Clients free the places of those that have crashed. Each cluster needs its own.
	Trails string
	Trail  Trail // unless it is nil, in place of that folder

	// Dial opens UDP sockets. If it is nil, resolve.System does.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// WebSocket, unless it is nil, opens a node's stream at websock.GatewayPath. That is used where UDP gets no answer, or with NoUDP always.
	WebSocket func(ctx context.Context, address string) (net.Conn, error)
	NoUDP     bool
}

// A Place is where a desktop runs.
type Place struct {
	Site    cluster.Site
	Epoch   cluster.Epoch
	Reboots int // that this Client has seen
}

// A Route is how a Client reaches its desktop.
type Route struct {
	Gateway cluster.Node
	TCP     bool  // the datagrams go in a WebSocket
	Failure error // of the gateway before, which it names; nil if that was left for a better one
}

// A Client carries any number of connections to one desktop. It is safe for concurrent use.
type Client struct {
	cfg      Config
	gateways atomic.Pointer[directory]
	life     context.Context
	end      context.CancelCauseFunc
	workers  sync.WaitGroup
	timer    *time.Timer
	waiting  atomic.Int32 // calls of do
	byTCP    atomic.Bool  // as in route
	idle     idleLines

	opensWithin atomic.Int64 // the patience for a WebSocket, going by the last that opened

	mu       sync.Mutex // guards the rest, and the pipes of the connections
	session  *session.Client
	trail    Trail
	channel  *gatewayChannel
	former   *gatewayChannel // the one before, or nil
	wakeAt   clock.Time      // of the timer
	deferred int             // calls of do since the last that sent
	spare    *spare          // or nil
	mending  *attempt        // to replace the channel, or nil
	host     cluster.Node
	tryHost  clock.Time // when the host's own gateway may next be tried
	place    Place
	moved    chan struct{}
	route    Route
	rerouted chan struct{}
	flushed  chan struct{} // made by Close
	watchers watchers
	trouble  trouble
}

// Open returns once a gateway has accepted the token. The desktop need not be running. ctx bounds only the call.
func Open(ctx context.Context, cfg Config) (*Client, error) {
	if len(cfg.Token) > access.MaxToken {
		return nil, fmt.Errorf("the token is %d bytes long, and a gateway takes at most %d", len(cfg.Token), access.MaxToken)
	}
	if cfg.Dial == nil {
		cfg.Dial = resolve.System.Dial
	}
	c := &Client{
		cfg: cfg, timer: time.NewTimer(0),
		session: session.NewClient(clock.Now(), rand.Uint64()), moved: make(chan struct{}), rerouted: make(chan struct{}), watchers: watchers{},
	}
	c.gateways.Store(&directory{})
	err := c.list(ctx)
	if err != nil {
		return nil, err
	}
	if c.trail = cfg.Trail; c.trail == nil {
		c.trail = openTrail(cfg.Trails, cfg.Desktop)
	}
	c.life, c.end = context.WithCancelCause(context.WithoutCancel(ctx))
	site := cfg.Site
	if site == "" {
		site, err = c.nearest(ctx)
	}
	if err == nil {
		err = c.Use(ctx, site)
	}
	if err != nil && !errors.Is(err, ErrRevoked) && cfg.Fallback != "" && site != "" && site != cfg.Fallback {
		err = c.Use(ctx, cfg.Fallback)
	}
	if err != nil {
		c.trail.Close()
		if c.end(err); !errors.Is(err, ErrRevoked) {
			err = fmt.Errorf("%w: %w", ErrNoGateway, err)
		}
		return nil, err
	}
	c.do(c.buryDead)
	c.workers.Go(c.keepTime)
	c.workers.Go(c.keepListed)
	if len(cfg.carriers()) > 1 {
		c.workers.Go(c.preferUDP)
	}
	return c, nil
}

// buryDead frees the sessions that this machine's earlier Clients have left at the desktop, with the lock held.
func (c *Client) buryDead() {
	for _, id := range c.trail.Dead() {
		c.channel.carry(clock.Now(), session.FarewellOf(id))
	}
}

func (c *Client) keepTime() {
	for {
		select {
		case <-c.timer.C:
			c.do(func() { c.wakeAt = 0 })
		case <-c.life.Done():
			return
		}
	}
}

// do calls f with the lock held, and then sends whatever is due. While other calls are
// waiting it leaves that to them, up to a point, so that busy connections share packets.
func (c *Client) do(f func()) {
	c.waiting.Add(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	if c.deferred++; c.waiting.Add(-1) > 0 && c.deferred < maxDeferred || c.life.Err() != nil {
		return
	}
	c.deferred = 0
	now := clock.Now()
	c.session.Step(now, func(packet []byte) { c.channel.carry(now, packet) })
	c.trail.Note(c.session.ID())
	c.review(now)
	if deadline := min(c.session.Deadline(), c.channel.deadline(now)); c.wakeAt == 0 || deadline < c.wakeAt {
		c.wakeAt = deadline
		c.timer.Reset(deadline.Sub(now))
	}
	if c.flushed != nil && c.session.Flushed() {
		notify(c.flushed)
	}
}

// notify leaves a token in a channel that has room for one.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// hear acts on a message that came by l, with the lock held.
func (c *Client) hear(l *gatewayChannel, m access.Message) {
	l.heardGateway()
	switch err := m.Err(); {
	case err != nil:
		c.stop(fmt.Errorf("%w: %w", ErrRevoked, err))
	case m.Verb == access.Challenge && l.signer != nil:
		l.signer.Challenged(m.Body)
		l.renew()
	case m.Verb == access.Leaving:
		c.expect(cluster.Node(m.Name))
	case m.Verb == access.Watched:
		c.watchers.note(string(m.Body), clock.Now())
	case m.Verb == access.Troubled:
		c.trouble = trouble{string(m.Body), clock.Now()}
	case m.Verb == access.Carry:
		if m.Name != "" { // the host's; the gateway's own advice has none
			l.heardDesktop()
		}
		if c.session.Receive(clock.Now(), m.Body); c.session.Epoch() > c.place.Epoch || c.session.Epoch() != 0 && c.session.Reboots() > c.place.Reboots {
			close(c.moved)
			c.host, c.tryHost = cluster.Node(m.Name), 0
			c.place, c.moved = Place{c.host.Site(), c.session.Epoch(), c.session.Reboots()}, make(chan struct{})
		}
	}
}

// stop ends the Client, with the lock held.
func (c *Client) stop(err error) {
	if c.life.Err() == nil {
		c.end(err)
		c.session.Fail(err)
		c.channel.socket.Close()
		c.closeFormer()
		c.trail.Close()
	}
}

// Gateway returns the node that the connections go through.
func (c *Client) Gateway() cluster.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.channel.node
}

// Route returns the present one, and a channel that is closed when that changes.
func (c *Client) Route() (Route, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route, c.rerouted
}

// Place returns where the desktop was last heard from, which is zero at first, and a channel that is closed when that changes.
func (c *Client) Place() (Place, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.place, c.moved
}

// WentBack says that the desktop has been found to run in an earlier epoch than that of a Place, and not for having been asked too early.
// Unless it has been heard elsewhere since, its connections fail.
func (c *Client) WentBack(from Place) {
	c.do(func() {
		if c.place == from && c.session.Epoch() == from.Epoch {
			c.session.Rewind(clock.Now())
		}
	})
}

// RoundTrip returns the smoothed round trip to the desktop, or zero if the path is new.
func (c *Client) RoundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.RoundTrip()
}

// Watchers names the operators who are connected to the desktop, if the Client is a user's.
func (c *Client) Watchers() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.watchers.at(c.session.Heard()) // silence does not say that they have left
}

// Silence returns how long ago the desktop last answered. A running one does so every second.
func (c *Client) Silence() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return clock.Now().Sub(c.session.Answered())
}

// Done is closed when the Client has been closed, or its token refused.
func (c *Client) Done() <-chan struct{} { return c.life.Done() }

// Err says why Done is closed: net.ErrClosed or ErrRevoked. It is nil until then.
func (c *Client) Err() error { return context.Cause(c.life) }

// Close waits briefly for what has been written to arrive, and then ends every connection.
func (c *Client) Close() error {
	flushed := make(chan struct{}, 1)
	c.do(func() { c.flushed = flushed })
	select {
	case <-flushed:
	case <-c.life.Done():
	case <-time.After(linger):
	}
	c.do(func() {
		c.channel.carry(clock.Now(), c.session.Farewell())
		c.stop(net.ErrClosed)
	})
	c.workers.Wait()
	return nil
}
