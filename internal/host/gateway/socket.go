package gateway

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/udp"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// socketTimeout is the silence after which a client's own socket is closed. It outlasts the wait of one that is kept for probes.
const socketTimeout = 30 * time.Second

// A Socket carries the datagrams of one client that does not come by UDP.
type Socket struct {
	net.Conn // whose Write does not wait
	From     netip.AddrPort

	// Proved is told of each token that is let in by the socket. An error closes it.
	Proved func(pki.TokenID) error
}

// A path is the way by which a client's datagrams come, and its answers go.
type path struct {
	udp.Path
	socket *Socket // nil for UDP
}

// Serve takes a client's datagrams until the socket fails or falls silent, or ctx ends, which it must once Run has. It closes the socket.
func (g *Gateway) Serve(ctx context.Context, socket Socket) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	done := make(chan struct{})
	select {
	case g.readers <- func(ctx context.Context, hellos chan<- hello) {
		defer close(done)
		g.readSocket(ctx, &socket, hellos)
	}:
		<-done
	case <-ctx.Done():
	}
}

func (g *Gateway) readSocket(ctx context.Context, socket *Socket, hellos chan<- hello) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	buffer, from := make([]byte, access.MaxDatagram), path{udp.Path{Remote: socket.From}, socket}
	for socket.SetReadDeadline(time.Now().Add(socketTimeout)) == nil {
		n, err := socket.Read(buffer)
		if err != nil {
			return
		}
		g.take(ctx, buffer[:n], from, hellos)
	}
}

func (p path) prove(id pki.TokenID) {
	if p.socket != nil && p.socket.Proved(id) != nil {
		p.socket.Close()
	}
}
