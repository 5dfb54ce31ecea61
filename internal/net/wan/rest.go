package wan

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// restingKeepAlive costs a link about 20 bytes a second, where keepAlive costs 200. The kernel ends a connection that fails it.
var restingKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 12 * time.Second, Interval: 2 * time.Second, Count: 3}

var errEndedAtRest = errors.New("the connection ended while it was not in use")

// Rest is for a connection that is kept for later use. It is then probed seldom, so a dead path is noticed late.
// The other end need not rest too, since the kernel answers its keepalives.
func (c *Conn) Rest() error {
	c.resting.Store(true)
	return c.explain(c.tcp.SetKeepAliveConfig(restingKeepAlive))
}

// Wake undoes Rest. If the path has died meanwhile, the connection breaks in half of the usual time.
func (c *Conn) Wake() error {
	c.resting.Store(false)
	info, err := c.info()
	if err != nil {
		return err
	}
	if info.State != unix.BPF_TCP_ESTABLISHED || c.astray() {
		return errEndedAtRest
	}
	return c.explain(c.tcp.SetKeepAliveConfig(keepAlive))
}
