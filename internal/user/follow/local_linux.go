package follow

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

func armUnix(socket *net.UnixConn) armed {
	c := &armedUnix{UnixConn: socket}
	c.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0) })
	return c
}

// An armedUnix only peeks at the client's latest byte, since Linux resets a unix socket only if that is closed with input unread.
// So it can do nothing for a client that has sent nothing, or whose last write fills a small send buffer.
type armedUnix struct {
	*net.UnixConn

	mu    sync.Mutex // guards the rest
	held  int        // bytes that Read has returned, and that are still in the socket
	burst int        // bytes since there was last nothing to read
	whole bool
}

// control does nothing once the socket is closed.
func (c *armedUnix) control(f func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

func (c *armedUnix) Read(p []byte) (n int, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	var failure error
	err = raw.Read(func(fd uintptr) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if n, _, failure = unix.Recvfrom(int(fd), p, unix.MSG_PEEK); n > 0 {
			c.held, c.burst = c.held+n, c.burst+n
			c.drop(int(fd), c.whole)
		} else if errors.Is(failure, unix.EAGAIN) {
			c.drop(int(fd), c.whole || c.holdsUp(int(fd)))
			c.burst = 0
		}
		return !errors.Is(failure, unix.EAGAIN)
	})
	if err = cmp.Or(err, failure); err != nil && !errors.Is(err, unix.ECONNRESET) { // which is a close with some of the answer unread
		return 0, &net.OpError{Op: "read", Net: "unix", Err: err}
	} else if n <= 0 {
		return 0, io.EOF
	}
	return n, nil
}

// holdsUp reports whether the byte that is held may keep the client from writing. All the write that it came in counts against the client's buffer.
func (c *armedUnix) holdsUp(fd int) bool {
	const harmless = 128 // with the smallest buffer
	if c.burst <= harmless {
		return false
	}
	full, err := hangup.PeerIsFull(fd)
	return full || err != nil
}

// drop takes from the socket what Read has returned: all, or all but the last byte.
func (c *armedUnix) drop(fd int, all bool) {
	surplus := c.held
	if !all {
		surplus--
	}
	if surplus > 0 {
		n, _ := unix.Read(fd, make([]byte, surplus)) // they are there, and any that stay go the next time
		c.held -= max(n, 0)
	}
}

func (c *armedUnix) complete() {
	c.control(func(fd int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.whole = true
		c.drop(fd, true)
	})
	closeWrite(c.UnixConn)
}

func (c *armedUnix) gone() bool { return hangup.Seen(c.UnixConn) }

func (c *armedUnix) readable() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return hangup.Unread(c.UnixConn) > c.held || hangup.Ended(c.UnixConn)
}

func (c *armedUnix) socket() net.Conn { return c.UnixConn }

// rearm has nothing to do: the client's next write fails.
func (*armedUnix) rearm() {}
