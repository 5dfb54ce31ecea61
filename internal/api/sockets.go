package api

import (
	"context"
	"net"
	"net/http"
	"net/netip"

	"github.com/coder/websocket"

	"github.com/driftdesk/driftdesk/internal/api/lobby"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/websock"
)

// sockets takes users' WebSockets, and leaves all else to next. Each keeps a stranger's seat until a token inside it proves good.
func (s *server) sockets(inner *lobby.Inner, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case websock.GatewayPath:
			s.upgrade(w, r, s.serveGateway)
		case websock.APIPath:
			s.upgrade(w, r, inner.Serve)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func (s *server) upgrade(w http.ResponseWriter, r *http.Request, serve func(context.Context, netip.AddrPort, net.Conn)) {
	if origin := r.Header.Get("Origin"); lobby.Nested(r) || origin != "" && origin != s.pageAddress() {
		http.Error(w, "only the users' page and 'driftdesk connect' may open this socket", http.StatusForbidden)
		return
	}
	if socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}); err == nil { // its check of the origin is looser
		from, _ := netip.ParseAddrPort(r.RemoteAddr) // all that do not parse count as one
		serve(r.Context(), from, websock.Stream(socket))
	}
}

func (s *server) serveGateway(ctx context.Context, from netip.AddrPort, stream net.Conn) {
	s.Gateway.Serve(ctx, gateway.Socket{Conn: websock.Datagrams(stream), From: from, Proved: func(id pki.TokenID) error { return lobby.Prove(ctx, id) }})
}
