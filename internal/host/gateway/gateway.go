// Package gateway carries users' packets between their clients and their desktops.
//
// Every node plays two parts. As a gateway, it lets clients in and passes their packets to the node that
// runs their desktop. As a host, it passes packets in and out of its own guests. It reads only their headers, and
// repeats none: the connection is between the two ends, in package session. So all that a node keeps here
// may be lost at any time.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/udp"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

const (
	// checkEvery is how often a token in use is checked again, at its gateway and at its desktop's host.
	checkEvery = 500 * time.Millisecond

	socketBuffer = 4 << 20

	// wireOverhead is what IP, UDP and package wan add to a message.
	wireOverhead = 84
)

// ErrUndecided is how Config.Admit says that the token could not be checked. The client tries again.
var ErrUndecided = errors.New("the token cannot be checked now")

// Config is what a Gateway needs. Every field is required, and every function is called from many goroutines.
type Config struct {
	Identity *pki.Identity
	Socket   *net.UDPConn // for clients
	Log      *slog.Logger

	// Send passes a message to another node's Receive, or drops it. It does not wait.
	Send func(to cluster.Node, payload []byte)

	// Uplink reports whether a message for a desktop or its user, of this size on the wire, may go to another site.
	// Now and then it also advises a rate for them, in bytes a second.
	Uplink func(desktop string, to cluster.Node, size int) (admitted bool, advice int64)

	// Identify returns the ID of a token that a client has handed over.
	Identify func(token string) (pki.TokenID, error)

	// Roster returns the node's latest view, which has the admins' keys.
	Roster func() *roster.View

	// Admit says why a token does not open a desktop, in words for its bearer, if it does not.
	// It also returns what Find would, if it has learned that on the way.
	Admit func(ctx context.Context, token pki.TokenID, desktop string) (cluster.Node, error)

	// Check says why a token that was admitted has ended, if this node knows that it has. It does not wait for others,
	// and returns ErrUnsure if the node may have missed a revocation. The asker is the channel or session that has the token.
	Check func(desktop string, token pki.TokenID, asker uint64) error

	// Visited records that an operator has begun to use one of this node's desktops. It does not wait.
	Visited func(desktop string, credential pki.TokenID, gateway cluster.Node)
	// Heard is told of the sessions of this node's desktops, each twice a second at most, and of their farewells. It does not wait.
	Heard func(time.Time, presence.Sign)

	// Find returns the node that runs a desktop.
	Find func(ctx context.Context, desktop string) (cluster.Node, error)
}

// A Gateway is one node's part. Its methods are safe for concurrent use.
type Gateway struct {
	cfg      Config
	self     cluster.Node
	tasks    sync.WaitGroup                           // started only by the readers of sockets
	readers  chan func(context.Context, chan<- hello) // of clients' own sockets, for Run to start
	host     host
	budget   budget
	grants   grants
	visits   visits
	watchers watchers

	mu        sync.Mutex // guards channels, and the fields of each that say so
	channels  map[access.ID]*clientChannel
	opened    map[pass][]*clientChannel // those that are open, and any that have ended since the last sweep
	awaiters  map[uint64]awaiter        // by session
	newest    [maxUnproven]access.ID    // the latest channels to be made, in a ring
	made      int
	entered   int // channels whose token is being checked
	enteredBy map[netip.Addr]int
}

// Listen opens a socket for Config.
func Listen(address string) (*net.UDPConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.UDPConn)
	if err := errors.Join(udp.ReportLocal(socket), socket.SetReadBuffer(socketBuffer), socket.SetWriteBuffer(socketBuffer)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// New returns a Gateway, which serves as a host at once and takes clients while it runs.
func New(cfg Config) *Gateway {
	return &Gateway{
		cfg: cfg, self: cfg.Identity.Node(), channels: map[access.ID]*clientChannel{}, opened: map[pass][]*clientChannel{}, enteredBy: map[netip.Addr]int{}, host: newHost(),
		readers: make(chan func(context.Context, chan<- hello)), watchers: newWatchers(), awaiters: map[uint64]awaiter{}, budget: budget{share: pace.ScreensShare, streams: map[string]*streamer{}},
		grants: grants{freshness: pki.NewFreshness(), all: map[way]*grant{}},
	}
}

// Run takes clients until ctx ends, which is no error. It closes the socket.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.tasks.Wait()
	group, ctx := errgroup.WithContext(ctx)
	hellos := make(chan hello, maxHellos)
	group.Go(func() error { return g.read(ctx, hellos) })
	group.Go(func() error {
		g.welcome(ctx, hellos)
		return nil
	})
	for ctx.Err() == nil {
		select {
		case <-time.After(clock.UntilBeat(checkEvery)):
			g.host.forget()
			g.budget.sweep(time.Now())
			g.grants.sweep(time.Now())
			g.visits.sweep(time.Now())
			g.watchers.sweep(time.Now())
			g.sweep()
			g.dismiss()
		case read := <-g.readers:
			group.Go(func() error {
				read(ctx, hellos)
				return nil
			})
		case <-ctx.Done():
		}
	}
	return errors.Join(g.cfg.Socket.Close(), group.Wait())
}

// Receive acts on a message from another node's Gateway.
func (g *Gateway) Receive(from cluster.Node, payload []byte) {
	if m, err := decodeRelay(payload); err == nil {
		g.dispatch(from, m)
	}
}

func (g *Gateway) dispatch(from cluster.Node, m relay) {
	switch m.kind {
	case input:
		m.gateway = from
		g.deliver(m)
	case copied:
		if g.host.inherits(m.desktop, from) {
			g.deliver(m)
		}
	case output:
		g.passOut(from, m)
	case leaving:
		g.announceHeir(from, m)
	case unvouched:
		g.challenge(m)
	case watched:
		g.passWord(from, m, access.Watched)
	case troubled:
		g.passWord(from, m, access.Troubled)
	case refused:
		g.cut(m.channel, m.desktop, access.Message{Verb: m.verb, Body: m.body})
	}
}

// send must be called with no lock held. It returns a rate for the message's author to keep to, or zero.
func (g *Gateway) send(to cluster.Node, m relay) (advice int64) {
	if advice = g.pass(to, m); m.kind == output {
		return g.budget.advise(time.Now(), m.desktop, len(m.body), advice)
	}
	return advice
}

// pass is send with only the uplink's advice.
func (g *Gateway) pass(to cluster.Node, m relay) (advice int64) {
	if to == g.self {
		g.dispatch(to, m)
		return 0
	}
	if m.kind == output {
		g.shortcut(m)
	}
	payload, admitted := m.encode(), true
	if to.Site() != g.self.Site() {
		admitted, advice = g.cfg.Uplink(m.desktop, to, len(payload)+wireOverhead)
	}
	if admitted {
		g.cfg.Send(to, payload)
	}
	return advice
}
