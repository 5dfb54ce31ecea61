package lobby

import (
	"context"
	"net"
	"net/http"
	"net/netip"

	"github.com/driftdesk/driftdesk/internal/net/users/websock"
)

// An Inner accepts the connections to the API that come inside WebSockets.
type Inner struct {
	conns  chan net.Conn
	closed <-chan struct{}
	close  context.CancelFunc
}

// NewInner returns a listener that has no connections until Serve brings them.
func NewInner() *Inner {
	open, cancel := context.WithCancel(context.Background())
	return &Inner{make(chan net.Conn), open.Done(), cancel}
}

// Serve returns once the connection has been closed or ctx ends, which it must once the listener is closed.
func (l *Inner) Serve(ctx context.Context, from netip.AddrPort, stream net.Conn) {
	defer stream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case l.conns <- &innerConn{Conn: stream, from: net.TCPAddrFromAddrPort(from), seats: seatsOf(ctx), close: cancel}:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

// Accept implements [net.Listener].
func (l *Inner) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener].
func (l *Inner) Close() error { l.close(); return nil }

// Addr implements [net.Listener].
func (l *Inner) Addr() net.Addr { return innerAddress{} }

// Nested reports whether a request has come inside a WebSocket.
func Nested(r *http.Request) bool {
	_, is := r.Context().Value(http.LocalAddrContextKey).(innerAddress)
	return is
}

// An innerConn has the address and the seats of its WebSocket.
type innerConn struct {
	net.Conn
	pings
	from  net.Addr
	seats []*seat
	close context.CancelFunc
}

func (c *innerConn) Read(p []byte) (int, error) { return c.readFrom(c.Conn, p) }

func (c *innerConn) LocalAddr() net.Addr { return innerAddress{} }

func (c *innerConn) RemoteAddr() net.Addr { return c.from }

func (c *innerConn) Close() error { c.close(); return nil }

type innerAddress struct{}

func (innerAddress) Network() string { return "websocket" }

func (innerAddress) String() string { return websock.APIPath }
