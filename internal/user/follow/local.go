package follow

import (
	"net"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// An armed connection gives its local client an error when it is closed, even by the death of this process.
type armed interface {
	net.Conn

	// complete tells the client that it has the whole answer, and makes a close a plain one.
	complete()

	// rearm undoes the latter.
	rearm()

	// gone reports whether the client is known to have closed its socket, and not just its own half.
	gone() bool

	// readable reports whether Read would return at once.
	readable() bool

	socket() net.Conn
}

func arm(conn net.Conn) armed {
	if socket, ok := conn.(*net.UnixConn); ok {
		return armUnix(socket)
	}
	c := armedTCP{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok {
		c.Conn = &hangup.TCP{TCPConn: tcp}
	}
	c.rearm()
	return c
}

type armedTCP struct{ net.Conn }

func (c armedTCP) linger(seconds int) {
	if tcp, ok := c.Conn.(*hangup.TCP); ok {
		_ = tcp.SetLinger(seconds) // fails only if it is closed already
	}
}

func (c armedTCP) rearm() { c.linger(0) }

// gone relies on keep-alives, which the client's kernel answers with a reset about a minute after a close.
func (c armedTCP) gone() bool { return hangup.Seen(c.Conn) }

func (c armedTCP) readable() bool { return hangup.Unread(c.Conn) > 0 || hangup.Ended(c.Conn) }

func (c armedTCP) socket() net.Conn { return c.Conn }

func (c armedTCP) complete() {
	c.linger(-1)
	closeWrite(c.Conn)
}
