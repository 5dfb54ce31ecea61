package wan

import (
	"net"
	"sync"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/nonblock"
)

// An eagerConn lies beneath TLS, which cannot take back a record that the kernel has no room for.
// It lets a caller who must not wait write one all the same.
type eagerConn struct {
	net.Conn
	raw syscall.RawConn

	// quiet has reads go by package nonblock. It is for a reader that does little with what it gets, and belongs to that reader.
	quiet bool

	mu    sync.Mutex
	eager bool
	left  []byte // what the kernel did not take, which goes before anything else
}

func newEagerConn(tcp *net.TCPConn) *eagerConn {
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	return &eagerConn{Conn: tcp, raw: raw}
}

func (c *eagerConn) Read(p []byte) (int, error) {
	if c.quiet {
		return nonblock.Read(c.raw, p)
	}
	return c.Conn.Read(p)
}

// eagerly makes the writes of f without waiting, and reports whether all have gone. If not, flush must follow.
// No other write may be under way.
func (c *eagerConn) eagerly(f func()) bool {
	c.setEager(true)
	f()
	return c.setEager(false)
}

func (c *eagerConn) setEager(on bool) (flushed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.eager = on
	return len(c.left) == 0
}

func (c *eagerConn) Write(p []byte) (int, error) {
	if c.takeEagerly(p) {
		return len(p), nil
	}
	if err := c.flush(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *eagerConn) takeEagerly(p []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.eager {
		return false
	}
	var n int
	if len(c.left) == 0 {
		_ = c.raw.Control(func(fd uintptr) { n, _ = nonblock.WriteNow(fd, p) }) // flush meets a lasting failure again
	}
	c.left = append(c.left, p[n:]...)
	return true
}

func (c *eagerConn) flush() (err error) {
	c.mu.Lock()
	left := c.left
	c.left = nil
	c.mu.Unlock()
	if len(left) > 0 {
		_, err = c.Conn.Write(left)
	}
	return err
}
