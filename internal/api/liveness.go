package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// clientGoneAfter is how long a client may neither send nor take a byte. It is pinged after half of that.
const clientGoneAfter = 30 * time.Second

// judgeByBytes has a server that listens at a seatingListener drop HTTP/2 clients that have gone.
// A ping's answer cannot show that, since on a slow link it waits behind data.
func judgeByBytes(web *http.Server) {
	web.HTTP2 = &http.HTTP2Config{SendPingTimeout: clientGoneAfter / 2, PingTimeout: time.Hour}
	web.ConnState = func(conn net.Conn, state http.ConnState) {
		if secure := conn.(*tls.Conn); state == http.StateActive && secure.ConnectionState().NegotiatedProtocol == "h2" {
			secure.NetConn().(*seatedConn).pinged.Store(true)
		}
	}
}
