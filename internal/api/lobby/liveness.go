package lobby

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cork"
)

// clientGoneAfter is how long a client may neither send nor take a byte. It is pinged after half of that.
const clientGoneAfter = 30 * time.Second

// pings is part of each connection that a server accepts.
type pings struct{ sent atomic.Bool } // so it is silent only if its client has gone

func (p *pings) notePings() { p.sent.Store(true) }

func (p *pings) readFrom(conn net.Conn, into []byte) (int, error) {
	if p.sent.Load() {
		return client.ReadUnlessSilent(cork.Unwrap(conn), into, clientGoneAfter)
	}
	return conn.Read(into)
}

// judgeByBytes has a server that listens at a seatingListener or an Inner drop HTTP/2 clients that have gone.
// A ping's answer cannot show that, since on a slow link it waits behind data.
func judgeByBytes(web *http.Server) {
	web.HTTP2 = &http.HTTP2Config{SendPingTimeout: clientGoneAfter / 2, PingTimeout: time.Hour}
	web.ConnState = func(conn net.Conn, state http.ConnState) {
		if secure := conn.(*tls.Conn); state == http.StateActive && secure.ConnectionState().NegotiatedProtocol == "h2" {
			secure.NetConn().(interface{ notePings() }).notePings()
		}
	}
}
