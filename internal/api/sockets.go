package api

import (
	"context"
	"net"
	"net/http"
	"net/netip"

	"github.com/coder/websocket"

	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/websock"
)

// sockets takes users' WebSockets, and leaves all else to next. Each keeps a stranger's seat until a token inside it proves good.
func (s *server) sockets(inner *innerListener, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case websock.GatewayPath:
			s.upgrade(w, r, s.serveGateway)
		case websock.APIPath:
			s.upgrade(w, r, inner.serve)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func (s *server) upgrade(w http.ResponseWriter, r *http.Request, serve func(context.Context, netip.AddrPort, net.Conn)) {
	_, nested := r.Context().Value(http.LocalAddrContextKey).(innerAddress)
	if origin := r.Header.Get("Origin"); nested || origin != "" && origin != s.pageAddress() {
		http.Error(w, "only the users' page and 'driftdesk connect' may open this socket", http.StatusForbidden)
		return
	}
	if socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}); err == nil { // its check of the origin is looser
		from, _ := netip.ParseAddrPort(r.RemoteAddr) // all that do not parse count as one
		serve(r.Context(), from, websock.Stream(socket))
	}
}

func (s *server) serveGateway(ctx context.Context, from netip.AddrPort, stream net.Conn) {
	s.Gateway.Serve(ctx, gateway.Socket{Conn: websock.Datagrams(stream), From: from, Proved: func(id pki.TokenID) error { return prove(ctx, id) }})
}

// An innerListener accepts the connections to the API that come inside WebSockets.
type innerListener struct {
	conns  chan net.Conn
	closed <-chan struct{}
	close  context.CancelFunc
}

func newInnerListener() *innerListener {
	open, cancel := context.WithCancel(context.Background())
	return &innerListener{make(chan net.Conn), open.Done(), cancel}
}

// serve returns once the connection has been closed.
func (l *innerListener) serve(ctx context.Context, from netip.AddrPort, stream net.Conn) {
	defer stream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case l.conns <- &innerConn{Conn: stream, from: net.TCPAddrFromAddrPort(from), seats: seatsOf(ctx), close: cancel}:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (l *innerListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *innerListener) Close() error   { l.close(); return nil }
func (l *innerListener) Addr() net.Addr { return innerAddress{} }

// An innerConn has the address and the seats of its WebSocket.
type innerConn struct {
	net.Conn
	pings
	from  net.Addr
	seats []*seat
	close context.CancelFunc
}

func (c *innerConn) Read(p []byte) (int, error) { return c.readFrom(c.Conn, p) }

func (c *innerConn) LocalAddr() net.Addr  { return innerAddress{} }
func (c *innerConn) RemoteAddr() net.Addr { return c.from }
func (c *innerConn) Close() error         { c.close(); return nil }

type innerAddress struct{}

func (innerAddress) Network() string { return "websocket" }
func (innerAddress) String() string  { return websock.APIPath }
