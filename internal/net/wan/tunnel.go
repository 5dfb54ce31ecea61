package wan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// A connection that takes a detour runs inside a stream to the third node, which cannot read it. That stream begins with
//
//	port:1  recipient's tag:8
//
// and the third node answers with one byte once it has connected. It connects only to what the roster lists, and only directly.
const (
	tunnelPurpose = "tunnel"

	// tunnelBuffer bounds what waits at the third node, out of sight of the sender's pacing, for a link that is slower than the LAN.
	tunnelBuffer = 128 << 10

	// slowDial is when a dial has its way probed, although its caller still waits.
	slowDial = 200 * time.Millisecond
)

func addressOf(c cluster.Contact, port detour.Port) string {
	if port == detour.APIPort {
		return c.API
	}
	return c.Address
}

// A pipe carries a connection's bytes.
type pipe struct {
	net.Conn
	tcp *net.TCPConn // its first hop

	width  *width // of that hop, if its other end is known
	narrow bool   // it was dialled with short segments

	// These are nil if no way was chosen for it.
	way *way
	leg *leg
}

// openPipe connects directly, in packets that suit the path.
func (t *Transport) openPipe(ctx context.Context, address string, w *width, redial time.Duration) (pipe, error) {
	narrow := w.isNarrow()
	tcp, err := t.connect(ctx, address, narrow, redial)
	return pipe{Conn: tcp, tcp: tcp, width: w, narrow: narrow}, err
}

// reach connects to one of a node's ports by the way to it, and begins again if that changes meanwhile.
func (t *Transport) reach(ctx context.Context, p *peer, at detour.Port, redial time.Duration) (pipe, error) {
	for {
		leg := p.way.tell((*detour.Finder).Dial)
		slow := time.AfterFunc(slowDial, func() { p.way.suspect(at) })
		conn, err := t.reachBy(ctx, p, leg, at, redial)
		if slow.Stop(); err == nil {
			return conn, nil
		}
		if p.way.suspect(at); errors.Is(err, syscall.ECONNREFUSED) {
			return conn, err // most likely the daemon is down, and the caller has another node to try
		}
		select { // a missing route fails at once, before a detour has been found
		case <-leg.ctx.Done():
		case <-time.After(detour.FoundWithin):
			return conn, err
		case <-ctx.Done():
			return conn, err
		}
	}
}

func (t *Transport) reachBy(ctx context.Context, p *peer, leg *leg, at detour.Port, redial time.Duration) (pipe, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leg.ctx, cancel)()
	if leg.via == nil {
		direct, err := t.openPipe(ctx, addressOf(p.Contact, at), p.width, redial)
		direct.way, direct.leg = p.way, leg
		return direct, err
	}
	outer, err := t.dialDirectly(ctx, leg.via.Contact, tunnelPurpose, redial)
	if err != nil {
		return pipe{}, err
	}
	tag, keep := p.Tag(), context.AfterFunc(ctx, func() { outer.Close() })
	if _, err = outer.Write(append([]byte{byte(at)}, tag[:]...)); err == nil {
		_, err = io.ReadFull(outer, make([]byte, 1))
	}
	if !keep() || err != nil {
		outer.Close()
		return pipe{}, fmt.Errorf("%s did not pass the connection on: %w", leg.via.Node, errors.Join(ctx.Err(), err))
	}
	return pipe{Conn: outer, tcp: outer.tcp, width: leg.via.width, narrow: outer.narrow, way: p.way, leg: leg}, nil
}

// DialAPI is a net.Dialer's DialContext, that reaches a node's API by the way to that node.
func (t *Transport) DialAPI(ctx context.Context, network, address string) (net.Conn, error) {
	for _, site := range t.config.Roster.Sites() {
		for _, node := range t.config.Roster.Nodes(site) {
			if contact, _ := t.config.Roster.Contact(node); contact.API != address || node == t.self {
				continue
			}
			p, err := t.peer(node)
			if err != nil {
				return nil, err
			}
			conn, err := t.reach(ctx, p, detour.APIPort, streamRedial)
			if err != nil {
				return nil, err
			}
			watched, err := t.watched(conn, conn.Conn)
			if err != nil {
				return nil, err
			}
			return watched, nil
		}
	}
	return t.names.Dial(ctx, network, address)
}

// passOn is the third node's part.
func (t *Transport) passOn(from *peer, outer *Conn, _ uint64) {
	onward, err := t.connectOnward(outer)
	if err != nil {
		t.warn("cannot pass a connection on", "from", from.Node, "error", err)
		return
	}
	defer onward.Close()
	if from.Node.Site() == t.self.Site() {
		_ = outer.tcp.SetReadBuffer(tunnelBuffer) // these fail only on a closed socket, as the copies will
	}
	_, _ = outer.LimitUnsent(0), onward.LimitUnsent(0)
	_, _ = outer.Write([]byte{0})
	pass := func(to, from *Conn) {
		if _, err := io.Copy(to, from); err != nil && from.ctx.Err() == nil || errors.Is(err, ErrSilent) {
			to.abort(err) // so that a break does not look like an end
		}
		to.Close()
	}
	var back sync.WaitGroup
	back.Go(func() { pass(outer, onward) })
	pass(onward, outer)
	back.Wait()
}

func (t *Transport) connectOnward(outer *Conn) (*Conn, error) {
	ctx, cancel := context.WithTimeout(outer.ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { outer.Close() })()
	request := make([]byte, 1+tagSize)
	if _, err := io.ReadFull(outer, request); err != nil {
		return nil, err
	}
	to, err := t.taggedPeer(cluster.Tag(request[1:]))
	if err != nil || t.config.Roster.Removed(to.Node) {
		return nil, errors.New("its recipient is not in the roster")
	}
	p, err := t.openPipe(ctx, addressOf(to.Contact, detour.Port(request[0])), to.width, streamRedial)
	if err != nil {
		return nil, err
	}
	if to.Node.Site() == t.self.Site() {
		shortenTimeouts(p.tcp)
	}
	onward, err := t.watched(p, p.tcp)
	if err == nil {
		onward.peer.Store(&to.Node)
	}
	return onward, err
}
