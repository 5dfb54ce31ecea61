package wan

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

const (
	handshakeTimeout = 10 * time.Second
	streamRedial     = 300 * time.Millisecond

	// unsentLimit keeps a stream's backlog in the program, where it can still be replaced or called off.
	unsentLimit = 32 << 10
)

// A handler serves an accepted connection. Serials rise in the order of accepting.
type handler func(from *peer, conn *Conn, serial uint64)

const streamPurpose = "stream/"

// Handle serves the streams that other nodes dial to a service, each in its own goroutine.
// The stream is closed when serve returns. Its context ends once the stream is closed, as it is when Run stops.
func (t *Transport) Handle(service string, serve func(ctx context.Context, from cluster.Node, conn *Conn)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handlers[streamPurpose+service] = func(from *peer, conn *Conn, _ uint64) {
		if err := conn.LimitUnsent(0); err != nil {
			t.warn("cannot set up a stream", "from", from.Node, "error", err)
			return
		}
		serve(conn.ctx, from.Node, conn)
	}
}

// Dial opens a stream to a service of another node, in two round trips. ctx bounds only the dialling.
// TLS 1.3 has the server check the client last, so a node that refuses this one fails the first Read, not Dial.
func (t *Transport) Dial(ctx context.Context, to cluster.Node, service string) (*Conn, error) {
	p, err := t.peer(to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := t.dial(ctx, p, streamPurpose+service, streamRedial)
	if err != nil {
		return nil, err
	}
	if err := conn.LimitUnsent(0); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// LimitUnsent sets how many bytes the kernel may hold that it has not begun to send. Zero gives the little that a stream begins with.
func (c *Conn) LimitUnsent(bytes int) error {
	return c.setOption(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, max(bytes, unsentLimit))
}

func (t *Transport) dial(ctx context.Context, to *peer, purpose string, redial time.Duration) (*Conn, error) {
	p, err := t.reach(ctx, to, detour.PeerPort, redial)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to.Node, err)
	}
	return t.greet(ctx, p, to.Contact, purpose)
}

// dialDirectly takes no detour. It takes any node that has not been removed if the contact names none.
func (t *Transport) dialDirectly(ctx context.Context, to cluster.Contact, purpose string, redial time.Duration) (*Conn, error) {
	var w *width
	if known, err := t.peer(to.Node); err == nil {
		w = known.width
	}
	p, err := t.openPipe(ctx, to.Address, w, redial)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to.Node, err)
	}
	return t.greet(ctx, p, to, purpose)
}

// greet is the dialling end of the handshake.
func (t *Transport) greet(ctx context.Context, p pipe, to cluster.Contact, purpose string) (*Conn, error) {
	if to.Node.Site() == t.self.Site() {
		shortenTimeouts(p.tcp)
	}
	config := t.config.Identity.PeerTLS(func(node cluster.Node) error {
		if to.Node == "" && t.config.Roster.Removed(node) {
			return removedError(node)
		} else if to.Node != "" && node != to.Node {
			return fmt.Errorf("the node at %s is %s", to.Address, node)
		}
		return nil
	})
	config.NextProtos = t.protocols(purpose)
	defer time.AfterFunc(slowDial, p.width.suspect).Stop()
	conn, state, err := t.adopt(ctx, p, tls.Client, config)
	if err == nil {
		_, err = t.agree(ctx, conn, state)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %s for %s: %w", to.Node, purpose, err)
	}
	return conn, nil
}

// maxStrangers bounds the connections that have yet to prove which node they come from.
const maxStrangers = 1024

// accept runs until the listener is closed. It outlasts other errors, such as running out of descriptors.
func (t *Transport) accept() error {
	for serial := uint64(1); ; serial++ {
		tcp, err := accept.Next(t.ctx, t.tcp.AcceptTCP, func(err error) { t.warn("cannot accept a connection", "error", err) })
		if err != nil {
			return nil //nolint:nilerr // the transport is closing
		}
		if !t.spawn(func() { t.serve(tcp, serial) }) {
			tcp.Close()
		}
	}
}

func (t *Transport) serve(tcp *net.TCPConn, serial uint64) {
	t.mu.Lock()
	handlers := maps.Clone(t.handlers)
	t.mu.Unlock()

	var from *peer
	config := t.config.Identity.PeerTLS(func(node cluster.Node) (err error) {
		if from, err = t.peer(node); node.Site() == t.self.Site() {
			shortenTimeouts(tcp)
		}
		return err
	})
	config.NextProtos = t.protocols(slices.Sorted(maps.Keys(handlers))...)
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	leave, _ := t.strangers.Take(places.Neighbourhood(tcp.RemoteAddr().String()), cancel)
	conn, state, err := t.adopt(ctx, pipe{Conn: tcp, tcp: tcp}, tls.Server, config)
	leave()
	var purpose string
	if err == nil {
		purpose, err = t.agree(ctx, conn, state)
	}
	cancel()
	if err != nil {
		if !errors.Is(err, io.EOF) { // as from connect's spare attempts
			t.warn("refused a connection", "from", tcp.RemoteAddr(), "error", err)
		}
		return
	}
	defer conn.Close()
	if purpose != echoPurpose {
		conn.crosses(from.width)
	}
	if handle, ok := handlers[purpose]; ok {
		handle(from, conn, serial)
	}
}
