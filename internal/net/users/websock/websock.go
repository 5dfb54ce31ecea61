// Package websock carries a user's traffic in WebSockets, for a browser and for a network that lets no UDP through.
//
// A WebSocket is taken as a stream of bytes, in binary messages of any length. At GatewayPath that stream holds the
// datagrams of package access, each after two bytes of length. At APIPath it is a connection to the API, with its TLS.
// Either way the client checks the node by the cluster's own keys, whichever certificate the WebSocket came under.
package websock

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/coder/websocket"
)

// The paths at which a node takes WebSockets, on its API's port.
const (
	GatewayPath = "/socket/gateway"
	APIPath     = "/socket/api"
)

// piece is the most that is copied at once. A node holds two for each stranger's socket.
const piece = 8 << 10

// Stream returns a WebSocket's bytes. Unlike with websocket.NetConn, a deadline that passes does not end the connection, and Close does not wait for the peer.
func Stream(socket *websocket.Conn) net.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	remote := websocket.NetConn(ctx, socket, websocket.MessageBinary)
	near, far := net.Pipe()
	sent := make(chan struct{})
	go func() {
		_, _ = io.CopyBuffer(far, remote, make([]byte, piece)) // whatever the cause, the stream is over
		far.Close()
	}()
	go func() {
		_, _ = io.CopyBuffer(remote, far, make([]byte, piece)) // likewise
		far.Close()
		close(sent)
		_ = socket.CloseNow() // the peer may have done so
	}()
	return stream{near, sent, cancel}
}

type stream struct {
	net.Conn
	sent      <-chan struct{}
	interrupt context.CancelFunc // both copies
}

func (s stream) Close() error {
	defer s.interrupt()
	defer linger(s.sent)
	return s.Conn.Close()
}

// linger gives what was written last, which may be a farewell, a moment to reach the socket.
func linger(sent <-chan struct{}) {
	select {
	case <-sent:
	case <-time.After(100 * time.Millisecond):
	}
}
